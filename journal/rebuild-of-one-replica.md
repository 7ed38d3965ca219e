# Two damaged nodes blocked each other's rebuild

## Problem

An independent model tester flipped a bit in a different shard on each of two nodes, and a backup found both. `status` advised emptying each disk once
`check-restart` approved, which it never did. No metric showed the damage.

## Fix

The refusal is right: the emptied node would copy the other damaged replica from its leader, which would then exit. So `rebuild-replica` deletes only the damaged
replica, which recovers like that of an empty disk. It needs a majority of ready replicas without damage. The gauge `damaged_replicas` has an alert.

## What remains

An independent model tester then damaged two replicas of one shard, and both commands that `status` named were refused. The refusal stays: the leadership returns to the
preferred replica, so the other damaged one could supply the snapshot, exit, and leave a single copy. That needs a way to keep the undamaged replica leading. `status` now
names only a rebuild that is possible (`status_names_only_a_rebuild_that_leaves_an_undamaged_majority`).

A restart forgets the finding until the next backup. Deleting keys from a damaged table of the store still ends the node, and resets its disk.

## Test

`damaged_replica_is_rebuilt_alone`.
