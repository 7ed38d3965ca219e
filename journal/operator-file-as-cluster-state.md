# The operator's file counted as cluster state

## Problem

An independent model tester found three faults with one cause, on real processes:

- After a full restore, `set-retention 30d` succeeded without effect, and acknowledged envelopes expired after the backup's 5 s.
- After a full restore, `status` reported a shard that no longer existed, and `backup` and `check-restart` failed for good.
- With no node answering, `check-restart` approved stopping every replica of six shards.

`ruvo admin` applied the nodes' deltas on top of `cluster.toml`, and used that file alone if no node answered. A merge never drops a
row, and the file's `retention_version` outranked the restored cluster's.

## Fix

- The map is built from the answers alone. A node now includes the rows that have not changed since bootstrap. For older nodes the
  file's rows stand in, with version 0, unless an epoch of the controller has changed every row.
- A command that changes the map, or waits for it, needs a leader of the controller that a majority confirms.
- `check-restart` needs an answer from each node to stop, or from that leader.

The first design ignored the file's version entirely. By reading, one emptied node with the first map would then have made `status`
forget the later nodes that were down, and advise a forced recovery. So answers that do not continue the file count only if their
controller confirms them, and `status` lists the members that only the file has.

A second tester then showed that `backup` omitted a new shard without a warning, if a node that was cut off answered 250 ms before the
others. A late voter of the controller now gets the whole timeout, until a majority of them has answered.

## Tests

`operator_map` in the cluster tests. The tests fail with the previous executable.

## Cost

Each request for the map transfers all of it. A command whose result already holds now times out without a controller. The
commands' durations were not measured again.
