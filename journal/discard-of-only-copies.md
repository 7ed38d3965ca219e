# `discard-history` moved a shard's only copies aside

## Problem

A model's review on real processes restored the first nodes of a grown cluster from an earlier backup. The advised `discard-history` quarantines whole
disks, including shards that no other node had. Those then waited for a salvage, beside a directory that the manual says to delete once the node is ready.

## Fix

The command names the shards of which, by every node's status, no other copy exists. The node records them with its quarantine directory. Once it has the
kept history's map and an empty replica of such a shard, it restarts and salvages exactly those, as for [a backup's omitted shards](restore-after-moves.md).

Salvaging at the first restart would be wrong. The node's `cluster.toml` may not refute the discarded map, and the salvage would then bring the conflict back.

## Cost

One more restart of those nodes.

## Test

`salvaged_fork_from_before_a_split_waits_for_the_operator`, which no longer runs the salvage itself.
