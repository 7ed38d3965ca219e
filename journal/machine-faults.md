# Faults on separate machines

Killing a process keeps the page cache, so only a machine that loses power tests `fdatasync`.

## Method

Six 2-core virtual machines in three zones ran one node each, from `ruvo admin init`. A seventh ran
`ruvo bench --relay` with `failover.toml`'s traffic at 2,000 operations/s, 8,000 accounts and 12,000 connections, for
300 s. In the second run an eighth ran `promise-check --relay` on the same cluster. A power loss killed the node without
closing its connections and dropped its unsynced writes. The sync counter was deleted before the restart, except where
stated.

| Fault, in order | Outcome in the second run (commit 61e2c49) |
|---|---|
| Power loss on one node | Its disk opened as rebooted. No second had fewer than 1,500 acknowledgements |
| Power loss on two zones, so on a majority of every shard, for 4 s | Four whole seconds without acknowledgements; same epoch |
| Power loss on all nodes, for 3 s | Four whole seconds without acknowledgements; same epoch |
| One zone cut off from nodes and devices for 10 s | One second with 876 acknowledgements |
| One zone's packets to the other nodes lost for 10 s | One second with 593 |
| One disk limited to 20 operations/s for 15 s | No second below 1,500 |
| Power loss on all nodes, keeping the sync counters | Every disk opened as current, so no counted write was lost |
| One machine destroyed, and replaced by an empty one at its address | Whole again 5 s after its start |

| Run | Checker | Checked | Violations |
|---|---|---|---|
| 1: before the value log; the kept counter on one node only | `ruvo bench` | 4,956,749 envelopes | 0 |
| 2 | `ruvo bench` | 4,956,749 envelopes | 0 |
| 2 | `promise-check` | 66,944 acknowledged sends, 371,297 envelopes | 0 |

## What it found

Nothing was lost, but the first run delivered some envelopes 239 s late. Power loss closes no connection, and an idle
device pinged only every 4 minutes. No test on one machine had shown it, because a killed process resets its connections.
With a ping every 55 s, the longest delivery took 55.6 s.

Devices stay on the replica that they fell back to. At the end of the first run, the nodes had between 195 and 4,323
connections, although each led two shards. Nothing moves them back yet.
