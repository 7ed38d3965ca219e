# The store's targets, measured

Each figure is from `ruvo bench` with a file of `workloads/storage/`, three nodes, default settings and no LTO. No run had a violation.
*Quiet* is an otherwise idle 32-core machine, and a build just before e4432c62, with checkpoints of 48 MiB. Its runs shared that machine two or three
at a time, on separate cores. *Busy* is a machine with a load average above 80, whose counts of bytes hold. Each is one run unless it has several figures.

| Measure | Target | Measured | Machine |
|---|---|---|---|
| An aged backlog of 300,000, cold, 0.5 ms per read | 1 s; 1,000 reads | 0.78 s; 398 reads. 3954f13c took 0.92 s and 400 on the busy one | Quiet |
| Ten of them, beside 1,000 operations/s | 300,000 envelopes/s; a live p99 of 50 ms | 779,000; 39 ms, also in the worst second | Quiet |
| Store writes per byte of payload | 3, with 2 M mailboxes | 1.07 with 250,000 mailboxes, 3.9 GB per node and its 58 merges; 1.8 with the WAL. **Not repeated with 2 M**, which [had 0.95 before any merge](mailbox-runs.md#measurements) | Busy, 1e388ac5 |
| Disk per live byte | 1.5 | 0.54 in that run, since an account's devices share a body | Busy |
| One send of 128 KiB to 5,000 accounts, on three nodes | 10 MB | 4.1 MB in the stores. **The WALs take 11 MB more**, with the trims of 7,500 devices | Busy, 7a03cbe7 |
| Rebuild of a wiped node with 2.1 GB | Half of the disk's speed | **Missed:** 2.39, 2.40 and 2.71 s from its start to ready, which is 36%, 35% and 56% of the 2.5, 2.5 and 1.4 GB/s that `dd` wrote before each | Quiet |
| Its writes | 1.2 times the data | Not repeated; [1.05](mailbox-runs.md#measurements) | |
| Expiry of everything | 5% | 0.4% and 3.5%, which include the last checkpoints of the preload | Quiet; busy, 7a03cbe7 |
| A deleted account's ciphertext | A stated time | [36 days](../docs/mailbox-runs.md#deleted-accounts). `ciphertext_of_a_deleted_account_leaves_every_file` searches every file, and `body_leaves_the_runs_within_1_2_retention_periods…` checks the time | |

The aging sent 75,000 batches of four envelopes, but a node made only 34,000 to 39,000 commits, since batches arrived during a checkpoint. So a
checkpoint had about nine envelopes of a backlog, and not four. The number of reads hardly depends on that: 390 with 200 envelopes per batch.

`large-node.toml` ran on the quiet machine at 3,000 operations/s. Its disk had no room for 60 GB, so **all three nodes were on tmpfs**, and the restarts were not cold.
[An earlier run](mailbox-runs.md#measurements) had 16.6 GB on a disk.

| Data per node | CPU per operation | RSS, 15 to 35 s after the warm-up | Three restarts after `SIGKILL` |
|---|---|---|---|
| 2 GB | 273 µs | 150 MiB | 0.73, 1.19 and 1.24 s |
| 20 GB | 220 µs | 207 MiB | 0.61, 0.52 and 0.72 s |

The indexes explain about 10 of the 57 MiB (computed). The rest may be what the allocator keeps of a ten times longer preload, which I did not check.

## Backlogs that return together

On 75 machines, 525 backlogs took 71 to 76 s, at a flat 14 MB/s per node. `zone-return.toml` reproduces that on one machine: 21 backlogs, a zone
that catches up, and 20 ms between zones. [Pages were spaced](backlog-drain.md) by what a commit took above 10 ms, and those commits take 30 ms without any backlog.

| Rule, on six quiet cores | Last drain | Live p99 of a second during it |
|---|---|---|
| The mean commit time above 10 ms | 49.8 s | 88 to 305 ms |
| The fastest commit of each 50 ms, against its value before the drain | 52.3 s | 88 to 301 ms |
| **The same, with each send timed from its own submission** | 5.7 s | 107 to 317 ms |

Without backlogs, that p99 is 95 ms, and about 300 in one second of five. The second row failed because the second of two sends in one commit counted as
taking no time, which a mean had hidden. On 12 machines with as many backlogs per node, the last then took 21 and 33 s, and half took 12 and 13 s.

A model of one link showed two more traps. A baseline that follows the commit time at the lowest rate learns the pages' own queue, and that then grows
without a limit. A clamped commit time hides such a queue. So the baseline rises only after 500 ms in which the delay does not shrink, and never above 200 ms.

**The cost** is on a saturated link. At 500 Mbit/s per node, six backlogs drained in 8.1 to 8.2 s with both rules, and the worst second's p99 was 116 and 136 ms, against 90 and 123.

| Other change | Why | Gain by itself |
|---|---|---|
| A shard's merges wait while a backlog drains | On 75 machines they read 50 MB/s and wrote 20 MB/s per node, of runs that were dead 20 s later | The run wrote 1.0 GB of files instead of 2.1, once each. The later build also had larger checkpoints and ran on the busy machine, where it drained in 13.7 s |
| A snapshot's rate doubles until it slows the WAL | The linear ramp took 1.5 s to reach its limit | Not isolated: the earlier build ran only on the busy machine, in 3.6 s |
| A snapshot or a backup keeps only its own shard's files | It kept every replaced run of the node, so each rewrite on a low disk took space and freed none | Shown by a test. It would explain the 0.8 GB that [nodes lost](time-budget.md#the-peak-with-its-faults-and-the-regional-outage) before they freed 2 to 3 GB at once. That is an inference: no later run had a low disk, or the stall of 38 s |

## A node that fills its own disk

A commit that waits for space blocks those that would delete data. Each writer used to take half of the free space of an earlier reading.

| Writer | Found by | Now |
|---|---|---|
| The next WAL segment, and a merge's output | Reading, after [one failure](open-relay-bugs.md#a-small-disk-reached-0-bytes-before-its-replicas-were-suspended) | They read the free space before each MiB, and leave what checkpoints need |
| Appends during the delay of a suspension | Reading | They are dropped once the WAL is in its reserve |
| The flush that a small commit causes, and a checkpoint's records | 1 of 12 runs on two busy cores with the rows above: 7.5 MB were free, and a commit needed 9.9 | The budget counts both. 30 of 30 such runs passed |
| The flush before a compaction, while another program fills the disk | One failure of `disk_without_a_free_block…`: the lack of space itself starts that compaction | None starts while the free space falls fast |

A start still prepares up to 32 MiB for the WAL before the node has set its margin.

## What stands in the way

| Subject | Evidence | Next step |
|---|---|---|
| The rebuild | In a profile, the start and the recovery took about 0.6 s, and the rate is limited to 1.6 GB/s. Each chunk passes both event loops, and the live p99 of the worst second was already 100, 112 and 498 ms | A connection of its own for snapshots |
| One backlog, whose limit is 0.5 s | A connection reads a page, and then writes it: about 2 ms for each of 398 | Read the next page during the write. Beside sends, the first pages are also 5 ms apart, which was not timed for one backlog |
| The last backlogs of a cluster | A machine's link carries about 80 MB/s, and backlogs are not spread over the replicas | Redirect a returning device to the replica with the fewest |
| 2 M mailboxes with their merges | Creating the accounts took 338 s on 16 cores, and the check exceeded the run's time limit | A longer run |
