# The oracle took a voter that refuted a fork for its follower

Relay seed 98001473 at d12afee reported a second history of shard 0.

## What happened

The shard moved from nodes 3, 4 and 2 to 3, 4 and 5 while node 4 was cut off. Nodes 2 and 3 then rebooted with disks from before the move, as did the controller's
majority, while node 5 was down. Every voter of the former configuration answered, so they resumed. That is the open bug of [old disks](old-disks.md), which the oracle
had recognized as an outdated quorum. It then still requires that the history of nodes 4 and 5 survives.

Node 5 returned and got a heartbeat of the fork's leader. A follower must name its leader to send it the last committed position. The oracle saw that name, counted
the leader among the survivors, and failed because its log was short. When the run continues, that position reaches the leader 12 ms later, the leader steps down,
and the seed passes every later check. So the product did what [replication.md](../docs/replication.md#proof-of-lost-entries) says, and the check was wrong.

## Fix

A voter whose commit index exceeds the leader's log counts as its follower only once it has an entry of that leader's term. That is the moment at which it has
given up a committed entry, and the check then fails as before. Every other follower counts as before. The rounds in between are those of a fork's leader, as they were before the voter returned.

## An attempt to prevent the fork

Node 4's log had node 5 as a learner, so the rebooted majority could have waited for it. I made such a majority wait for every node that the controller's confirmation names.
`a_dead_learner_blocks_neither_a_recovery_nor_the_next_target` and `a_dead_voter_is_replaced_and_no_longer_awaited` then timed out: one dead node stopped a shard after
a power loss, although no disk was old. It would also do nothing for disks from before the move began, so I did not keep it.

## Test

`fork_fails_only_once_an_intact_voter_gives_up_committed_entries_for_it` has the seed's case, and the two that must still fail.
