# Reclaiming expired envelopes

## Problem

`steady-state.toml` had a p99 of 338 ms and refused 0.6% of its sends (`relay-memory.md`). Every cluster reaches that state
after one retention period. Reclamation had three costs per mailbox and visit, all on the thread that writes checkpoints:

1. A seek for the mailbox, found through an index.
2. A read of each expired chunk and of one retained chunk, from the value log. Direct I/O leaves nothing in the page cache,
   so the thread waited for the disk once per chunk, only to learn the senders that `ResyncRequired` lists.
3. A read and a rewrite of the mailbox's whole list of expired senders, through a `BTreeSet` with an allocation per sender.

While that thread is behind, checkpoints do not complete, applying pauses and sends are refused.

The roofline of expiry is one deletion per chunk and 16 bytes per envelope, without a read of the disk.

## Options

| Option | Verdict |
|---|---|
| Read the value files sequentially | On paper: still reads every expired byte, and the order of files is not that of mailboxes |
| One set of senders per mailbox, kept at append time | On paper: work on every append, and senders of retained envelopes would open gaps on the device for nothing |
| A second key per chunk for its senders | On paper: twice the keys and deletions |
| The senders in the chunk's key | On paper: a trim could no longer delete a single chunk without a seek |
| **A header in the value, which the store copies beside the reference** | Built. It is part of the value's bytes, so snapshots, backups and relocations keep it without knowing of it |

With headers in the LSM tree, a **sweep** over all chunks is cheaper than the index: a scanned key costs a fraction of a
microsecond and a seek 45 to 100. The index also cost a key whenever a mailbox became non-empty, which for dormant mailboxes
is nearly every envelope, and a seek 30 days later even if the chunk had long been trimmed. It is gone, with its rebuild
after a split. The sweep's position follows the shard's clock, so each checkpoint does a share and there is no burst.

A list of expired senders is a marker with only a header, so it stays in the LSM tree. To avoid rewriting a long list in
every pass, a marker is merged into the next one only if it has at most twice its senders.

The value log's collector paused for 200 times the *elapsed* time of its scan. It runs at a low priority, so on a busy core
it ran twice in five minutes while the disk use kept growing. It now uses its CPU time.

## The sweep by itself

Half of `steady-state.toml`'s population at 6,000 operations/s for 130 s, on 3 nodes, alternately. The generators had too few
cores and lagged by seconds, so the latencies (a p99 of 22 to 78 s on both sides) say nothing. One node, until the final drain:

| Reclamation | CPU of the checkpoint thread, s | Read from the disk, MB | Peak RSS, MiB |
|---|---|---|---|
| By the index | 14.9; 14.6 | 1,291; 1,230 | 258; 264 |
| **By the sweep** | 10.2; 6.7 | 320; 145 | 288; 252 |

The collector's new pacing was not timed by itself.

## The whole workload

`steady-state.toml` with all of these changes (commit 064ba09), 6 nodes on 6 cores of the idle 32-core machine, one run:
20,006 operations/s, p50 8.7 ms, p99 31 ms, no refusal, no violation in 65 M envelopes, a peak RSS of 270 MiB. From the second
retention period on, the six nodes had 10.1 to 12.5 GiB on disk, without a trend. The 338 ms above are from half the workload
on a slower machine, so the two runs are no comparison of the changes.

One node's threads in the 495 s from second 110 of the traffic:

| Thread | CPU, s | Share of its core |
|---|---|---|
| Event loop | 275 | 56% |
| WAL | 41 | 8% |
| Checkpoints, with the sweep | 33 | 7% |
| Compaction, flushes and collection | about 22 | 4% |
| Store reads | about 9 | 2% |

The checkpoint thread takes 20 µs per operation, where it took 50, and about 15 without expiry. The median second had a p99 of
17 ms before anything expired and 20 to 29 ms afterwards. The worst second of each 20 had 38 to 108 ms, and reached 50 ms in 14
of the 30. I did not trace those seconds. Compactions and collections share the node's only core, and are my guess.
