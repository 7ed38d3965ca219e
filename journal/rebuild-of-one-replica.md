# Two damaged nodes blocked each other's rebuild

## Problem

An independent model tester flipped a bit in a different shard on each of two nodes, and a backup found both. `status` advised emptying each disk once
`check-restart` approved, which it never did. No metric showed the damage.

## Fix

The refusal is right: the emptied node would copy the other damaged replica from its leader, which would then exit. So `rebuild-replica` deletes only the damaged
replica, which recovers like that of an empty disk. It needs a majority of ready replicas without damage. The gauge `damaged_replicas` has an alert.

## What remains

Two damaged replicas of one shard needed [another fix](two-damaged-replicas.md).

Both halves of a split inherit the finding. `status` named only one rebuild per node, so its advice had to be followed twice, as a tester's script showed. It now names each
(`status_names_every_rebuild_of_a_node`).

A restart forgets the finding until the next backup. Deleting keys from a damaged table of the store still ends the node, and resets its disk.

## Test

`damaged_replica_is_rebuilt_alone`.
