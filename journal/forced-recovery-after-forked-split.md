# A forced recovery chose between two histories silently

## Problem

A model's review found two cases by reading ([forked-maps.md](forked-maps.md), [changed-tests.md](changed-tests.md)). If a shard split in
an abandoned history, its forced recovery could leave the accounts to that history's child, and the envelopes that the parent had
acknowledged for them were never delivered. And a fork's later split could pass for the parent's own by its version.

## Fix

No further rule on versions can decide this, and both sides may have acknowledged sends. So `recover-shard` refuses, and changes
nothing, if it would leave hashes to a child and either

- the parent's row lacks that split, although one report records a split in both rows, or
- a copy of the parent has another entry at the split's index.

The operator then passes `--keep parent` or `--keep child`. An ordinary restore from before a split meets neither condition.

Those rules compared only indexes and versions, and erred both ways. A fork whose log was shorter than the split's index passed for an ancestor.
An incomplete salvaged copy, whose index is above 2^42, passed for a fork, as an independent model tester's script showed.

So the command now also asks the replica with the best log for the branch position of its last entry, and looks that up in each child,
which has inherited the branches. A child that lacks it needs `--keep`, whatever the indexes and versions are. If every child has it, the copy is an
ancestor and needs none. The rules above remain for earlier releases, and for a copy older than the child's 1,024 branches.

The first version used the last applied entry. An independent model tester showed that this was a regression: a salvaged copy has applied nothing after its
checkpoint, so a fork of up to 30 s passed for an ancestor, and overrode the rule on indexes. The replica now derives the position from its unapplied entries,
by counting them and reading their branch IDs. An entry that was never committed can thus cause a needless `--keep`.

`fork_that_ends_before_the_index_of_the_split_is_no_ancestor` then failed once under load: after `--keep parent` had returned, the recipient got nothing. In the
log, the child started its epoch 0.6 s after the parent, before the controller had the parent's report, so I infer that it served that device. The command now
returns only once no node that answers has the child, and the test asserts that.

`restore_does_not_override_a_survivor_that_missed_a_split` failed the same way in the next full run, without `--keep`. Its log shows the cause: the survivor
withheld its empty replica of the child only while its parent had the lower version. The forced recovery raised that version, the replica was created within
a millisecond, and the child's two restored copies started an epoch and served the backup's state for at least 1.3 s. A parent that has a leader and a later generation now withholds
that replica too (`parent_that_has_recovered_its_former_range_keeps_its_node_from_creating_the_child`). [Another fix](superseded-child-kept-serving.md) stops a child that has all of its replicas.

## What remains

The side that is not kept is not delivered, and stays in its file. Devices are told to resync.

No design can deliver both sides within P2. Let the first history acknowledge a device's operation 1 for an offline recipient, and then be lost. The second history
acknowledges operation 2 of that device, and delivers it. In one run the first history's disks are destroyed, and in another they return later. Until then no message or record of a running
node differs, so either both runs deliver 2, or the first never does. In the second run, operation 1 can then only be omitted or arrive out of order. P4 requires the gap that the
devices show instead, and the sender's devices fill it.

That argument does not cover an envelope whose sender has sent nothing in the kept history. A new log command could append those again. It was not built: both sides have given the same
sequences, device indexes and one-time keys different meanings, and neither knows the other's blocks and revocations.

## Tests

`forced_recovery_is_refused_until_the_operator_selects_a_history`, `fork_that_ends_before_the_index_of_the_split_is_no_ancestor`,
`fork_that_only_a_salvaged_log_has_is_no_ancestor` and
`child_whose_split_the_row_of_its_parent_lacks_needs_the_operators_choice`.
