# A source lost the proof of its destination's rollback

An independent model tester found two cases on real processes, and a third by reading. In each, an offline device lacked an
acknowledged message and showed no gap.

## Cause

A source kept one position per first hash of a destination, and any answer replaced it.

- A destination that returned to the same old disks twice was in its first epoch again, and ignored the position of the second.
- A destination that split after its rollback got the proof only in its lower half.
- A late answer replaced a newer position with one that the old disks still had.

## Fix

Only the source changes, and only in what it asks its destinations to check. So there is no new feature version, and a destination of
an earlier build acts on the proof.

- When a range answers in another epoch, the source keeps the pair of the former epoch and that answer's position. No history of the
  former epoch has that position, so the existing check proves a return to it.
- Positions are stored by range. The periodic check visits each shard of the map within a range, and an answer for a part divides it.
- An answer counts only for the parts in which it completes operations. That of a backlog's page counts unless the same epoch has a later one.

Letting the destination treat every unknown epoch as lost was rejected on paper. It does not know its earlier epochs after an upgrade or a
recovery from nothing, and would start an epoch for each source that still has one of them.

## Tests

`each_return_to_the_same_checkpoint_starts_one_epoch`, `a_child_gets_the_position_of_its_parent_from_before_the_split_only` and
`a_late_answer_does_not_replace_a_newer_position`.

## Cost

9 bytes per destination in a shard's record, and about 25 for each of up to 8 former epochs, there and in the periodic check. Earlier builds
ignore the fields. If answers of two epochs arrive in reverse order, the destination may start one more epoch than it needs. A position that an
earlier build stored covers only its first hash, until the next answer.

## A source that knows only the later epoch

A model's review found that a source which first forwarded after the first rollback has no position of the epoch to which the shard
returns. But a first epoch precedes all others, and its top bit tells it from them. So a leader in a first epoch now takes any answer
from a recovered epoch as proof. It logs the existing command with a position that no history has, which earlier builds apply in the same way.
`answer_from_a_recovered_epoch_ends_a_first_epoch_only` tests it.

Two recovered epochs have no order, so a return to one needed a source with an answer from it. A shard's state now lists the last 8
recovered epochs that it has left, and each answer names them. The source pairs each with that answer's position, as if it had seen the
change. The list decides nothing in the destination's state, so it needs no feature version, and it is empty until a shard's second recovery.
`return_to_a_recovered_epoch_that_the_source_never_saw_starts_an_epoch` was an expected failure before.

## Two epochs that do not know each other

A recovery from an old backup lacks the epoch that it replaces, so its answers cannot name it. If the disks of that lost epoch return, the source's answer is from
an unknown epoch, exactly as just after that recovery. Only time separates the two. An answer in a recovered epoch now has the destination's wall time. A
leader takes it as proof if its state does not descend from that epoch, and the time is after both its generation and its last proof.

A first design remembered each handled epoch in the list of 8 instead. On paper that never ends: each new epoch evicts one, whose idle source then starts the next.
The time only grows, so each answer starts at most one epoch. A wrong clock can cause that one needlessly, or hide the return as before.

`return_to_an_epoch_that_a_recovery_has_lost_starts_one_epoch` and `source_keeps_the_time_of_an_answer_from_an_epoch_that_its_destination_has_lost` test the two sides.
It costs 6 bytes in each answer of a recovered shard.
