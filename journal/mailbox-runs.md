# Mailbox runs

## The problem

Version 0.2.0 stored a mailbox as chunks: one key per mailbox and checkpoint, with large values in a value log. The benchmarks had dense
mailboxes, which hid what production does. There, an offline mailbox gets 0.4 envelopes per checkpoint, so nearly every envelope is its own key.

| Measured on 0.2.0 | |
|---|---|
| A backlog of 300,000 envelopes from 75,000 checkpoints, cold, 0.5 ms per read | 54 s, in 74,000 serial reads. The disk needs 0.5 s |
| Store writes per byte of payload, with 2 M mailboxes | 11 |
| One send of 128 KiB to 5,000 accounts | 2 GB on three nodes |
| Expiry of everything | Wrote 130% of the data |

## Options

| Option | Aged backlog | Writes per payload byte | Verdict |
|---|---|---|---|
| Chunks, with 32 parallel reads | 74,000 reads: 25 s at 3,000 IOPS (computed) | 15 | Bound by IOPS |
| Chunks inside the LSM tree | 0.4 s | 21 | Too many writes |
| A log of bodies in time order, with pointers | 300,000 reads (computed) | 1, and the index | Needs sorting, which makes it the next one |
| **Sorted runs, merged by size and age** | 636 reads in a prototype | 2.5 in the prototype | Built |

## Decisions

**A file is the value of a key.** The store, and not the shard, owns the files. A commit gives a key a file, and a reference count in memory
removes it after the last key and snapshot. Splits, the deletion of a replica, snapshots, backups and salvage then needed almost no new
logic: they already worked on keys. The alternative, a manifest per shard, would have repeated each of those.

A snapshot of the store must list the files of exactly its commit, and the event loop takes snapshots, so it cannot wait for a commit. Keeping
the previous snapshot during a commit would have retained one more memtable. Instead a snapshot that is taken during a commit has both lists,
and reads one changed key to learn which applies.

**Checksums are in the pages of the file**, and not in the run's format. The sender of a snapshot copies byte ranges, and must not pass
damage on to a new replica. A salvage copies an unreadable page as one with a wrong checksum, so one mechanism also tells the repair what is lost.

**Expired envelopes become gaps in a run**, and not markers in the LSM tree. Expiry is then a merge like any other, and the gaps are written once.
It has one cost: a disk without a free block cannot expire a run until something else frees a few pages.

**Live bytes are sampled.** The prototype had a footer with each account's sequences, which is as large as the accounts. 128 samples per run
at even distances estimate the same within a few percent, and a wrong estimate costs only a needless or a late rewrite.

**A merge reads all stored accounts once**, in order, instead of looking each up. That is sequential on a cold disk, and does not depend on
how accounts are stored.

**A run is as long as a shard's window, up to 1 GiB.** Cutting runs into pieces by account would need less free space for a merge, but 30 times the files.

**Chunks are migrated, not left to expire.** Their markers never expire, so the old reader could otherwise never be removed. A step moves whole
accounts, so a mailbox has either all of its chunks or none.

**A deleted account's ciphertext stays until the next rewrite, at most 1.2 retention periods.** A shard of 17,000 accounts sees deletions
and revocations every day. A deadline of a day would rewrite all 30 runs daily, which is ten times all other writes. The WAL and fjall need
an [erasure](erasure.md) of their own.

**The disk's format version stays 4.** Nothing in the WAL or the manifest changed, and 0.2.0 already refuses a shard of state 7 and a map of
feature version 4. Backups with runs have version 3, since 0.2.0 would ignore the new fields.

**Format 1 suits a terabyte.** Offsets have 64 bits, a run has at most 1 GiB, and each page has its checksum. The cost that grows is the memory
of the indexes, which the format does not fix: see the last table.

## The end of the value log

After runs, only backlog pages and one-time keys were large enough for the value log, and its collector still made 92% of the reads on a cold disk.
A finalized cluster now writes nothing to it. The collector moves what remains into fjall, and stops with the last file.

| Value | Option | Verdict |
|---|---|---|
| Backlog pages | In fjall | Up to 16 GiB would pass through its compactions |
| | A file for each page | 262,000 files at that size |
| | **A file for the pages of one checkpoint**, if they have 512 KiB | Built. Pages are drained in order, so a file is freed whole |
| One-time keys | In fjall | Built. They are a few KiB, and live long |

The old layout is now the directories `chunks` of the shard and `value_log` of the storage, and the node's `chunk_checkpoints.rs` selects it.

## Wrong guesses

- One rule for all sizes, "32 runs, and 16 times the largest", wrote a production shard 3.8 times in the policy's model: 200 KB, 6 MB, 100 MB,
  and a day. Runs above 1 MiB now wait for 64 times, and a window that has ended needs twice instead of 1.33 times. That gives 3.0, with up to
  100 runs instead of 54.
- `RUVOBK02` and `RUVOBK03` differ in one bit, and the test that flips each bit of a backup found that no checksum covered it.
- A reader remembers the run at which it continues. A peek outlives the replacement of its replica by a snapshot, whose runs have other
  numbers, so that hint names its state.
- A snapshot's chunk used to have at least one whole value. With parts of runs, the simulator's limit of 256 bytes made one body take 500 round
  trips, and 3 of 1,500 seeds missed their deadline. A part now has at least 128 KiB, and none of the next 4,000 seeds did.
- The cache of open runs first took an eighth of the process's descriptors, which the limit of sockets did not leave. An independent test made a node
  with 1,101 runs exit at that limit.
- A step of the migration ended only with an account, so one account above the free space filled the disk every 3 s.
- A merge was considered only after a checkpoint. In `workloads/storage/expiry.toml`, 2.1 GB was thus still on the disk 10 s after it had expired.
  An expired period now starts one too.

## Snapshots

| Change | Why |
|---|---|
| The receiver requests the next chunk while it writes up to four | It waited for each write |
| The rate rises from 96 MiB/s to 16 times that while WAL appends take under 8 ms | A fixed cap is either too slow for this disk, or too fast for a cloud volume |
| A later transfer from the same node names the runs that have arrived | A shard of 16 GiB can outlast the retained WAL, and then started from nothing |

These were measured only together.

Replicas trim and merge at different times, so their files cannot be mixed: the runs of one and the accounts of another could lose an envelope.
After a change of leader, the former one therefore stays the source, and a transfer continues within its last file. The leader only names the lowest index
that its log can follow.

During a rebuild at 400 MB/s, the receiver's event loop was 37% busy, so the limit seemed to be latency. Up to three chunks are now sent ahead, as many as delay
live traffic by an eighth of a tick, and two threads write a file while its next pages are prepared. With a simulated round trip of 200 ms, a transfer takes
less than two thirds of the serial time. On real nodes, a gain is not shown: the only run had a saturated disk.

## Measurements

Single runs of `ruvo bench` on a machine that other builds shared, with three nodes on one disk. The figures of 0.2.0 are from earlier runs with other
tools, and were not repeated.

| Workload | 0.2.0 | Runs | Target |
|---|---|---|---|
| One aged backlog of 300,000, 0.5 ms per read | 54 s; 74,000 reads | 0.50 s; 435 reads | 1 s; 1,000 |
| Ten of them, beside 1,000 operations/s | 14,400 envelopes/s | 802,000, with a live p99 of 8.6 ms | 300,000; 50 ms |
| One send of 128 KiB to 5,000 accounts, on three nodes | 2 GB | 4.1 MB of runs | 10 MB |
| Rebuild of a node with 2.15 GB, all three nodes on three cores | 76 MB/s | 415 MB/s | 1,000 MB/s |

The aged workloads had 10 operations per checkpoint instead of 4, since aging 75,000 checkpoints exceeded the time of a measurement. That changes
the size of the first tier, and not the number of runs by much. The benchmark delays every `pread`, so the kernel's prefetching gained nothing there.

A second series ran with every core busy, and a load average of 120 to 220 on 32 cores. Its counts of bytes and reads hold, and its times are upper bounds.

| Workload | Result | Target |
|---|---|---|
| One aged backlog, with 4 operations per checkpoint | 483 reads; 2.2 s. A backlog with 400 per checkpoint took 1.9 s under that load, so aging explains little of it | 1,000; 1 s |
| Ten backlogs, with 400 operations per checkpoint | 124,000 envelopes/s, with a live p99 of 2.3 s. The event loops ran 11% of the time and waited for a core 68%, so this neither confirms nor refutes the first series | 300,000; 50 ms |
| `many-mailboxes`: 2 M mailboxes, 501,000 sends, on tmpfs | A node's store wrote 1.6 GB, for 0.94 GB of runs and about 1.7 GB of payload (computed from the mix): 0.95 per byte. No merge was due yet. The model's two further passes make that 2.1 | 3 |
| Disk per live byte, in that run | 0.55, since an account's devices share a body. With the 30% of dead bytes that a run may have, 0.8 (computed) | 1.5 |
| `large-fan-out` | 2.6 MB of store writes on each of three nodes | 10 MB |
| `expiry`: 2,131 MB | Wrote 1.4 MB, which is 0.07%, and read everything once | 5% |
| `rebuild`: 2.1 GB | Wrote 1.05 times the data, at 280 to 400 MB/s. `dd` wrote 260 to 460 MB/s on that disk around those times, and 2 GB/s when it was idle | 1.2; half of the disk's speed |

One node on the disk, with its peers on tmpfs, under 3,000 operations/s for 33 s. Free memory did not allow 20 GB.

| Data | CPU per operation | RSS under load, and after a restart | Three cold restarts after `SIGKILL` | Read by a restart |
|---|---|---|---|---|
| 2.3 GB | 211 µs | 181 and 124 MiB | 0.9 to 1.8 s | 239 MiB |
| 16.6 GB, with 1.8 times the accounts | 146 µs | 248 and 137 MiB | 1.1 to 1.4 s | 288 MiB |

The CPU times differ by the machine's noise. The larger node had also served eight preloads without a restart, which may explain its RSS under load.

## Seeds

With runs and the fix of the snapshots' parts, 3 of 12,000 new seeds failed. Their traces show a forked map, a child's new epoch after reboots beside a
removed node, and a withdrawal that did not end. None shows an error of the store. With the repair of runs, the erasure and pipelined snapshots, none of 800 new seeds failed.

## What stands in the way

| Subject | State | Next step |
|---|---|---|
| Times on an idle machine | The aged backlogs at 4 operations per checkpoint, and a pipelined rebuild, have none. Aging took 45 minutes under load, and the run with ten backlogs was lost afterwards | Run `aged-backlog`, `aged-backlogs` and `rebuild` alone. Let the benchmark keep an aged cluster |
| A snapshot's speed | Each chunk is copied and encrypted on both event loops | A connection of its own, outside the event loop |
| Memory of the indexes | 24 bytes per block: 400 to 500 MB per TB (computed) | Keep 4 bytes of each ID and of each offset, and no directory for small accounts: about 200 MB. The format need not change |
| A disk without a free block | It frees only runs that are wholly trimmed | Reserve a few MiB for gaps |
| Expiry | It reads the whole run, to find the senders of its gaps | Only if such reads delay catch-ups |
| Salvage | It ignores a run whose commit is lost, or both its key and the store's list of files, although the file is intact | Put the key into the file's trailer |
| A split | Both halves rewrite all runs at once | Count the bytes that the other half shares as live while it is on the node |
| Pauses of merges for the WAL | Not measured on a throttled volume | |
| Writes of merges with 2 M mailboxes | Only modeled: the workload ends with about 15 runs per shard, and a merge needs 32 | Let it run for 30 minutes |
| Creating 800,000 accounts | fjall's compactions wrote 4.3 GB, for a store of 0.7 GB | Find which records remain that large |
| Nodes above 16.6 GB | Not measured | |
