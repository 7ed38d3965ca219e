# Resident accounts

## Problem

With 160,000 accounts, version 0.2.0 saturated at a quarter of the rate of `reference.toml`, whose accounts fit its cache. Each miss was a
blocking read on the event loop of all three replicas. With a cold disk the p99 was 22 s. The simulator could not see this, since its reads
took no time.

## Method

Three nodes on one core each, `large-population.toml` at 4,000 operations/s for 30 s. The machine was shared, with a load average of 70 to 130 on
its other cores, so absolute times are about twice those of a quiet one. Two builds that are compared ran at the same time on separate cores.
**Each figure is one run.** *Sampled* runs had their data on tmpfs, were profiled for 25 s, and were stopped before the drain and its check.

## Each change's gain

| Sampled, µs per operation | Event loop | Checkpoints | Compaction and collection | WAL | Total |
|---|---|---|---|---|---|
| Version 0.2.0 | 340 | 77 | 92 | 23 | 535 |
| Resident accounts; not a pair, and at a load average of 100 | 317 | 111 | 142 | 31 | 608 |
| With [mailbox runs](mailbox-runs.md) and filters | 244 | 29 | 21 | 34 | 332 |
| With files of accounts, prefetched captures and the commit interval | 99 | 21 | 5 | 4 | 132 |

The last row mixes two changes. The commit interval cannot affect the store's threads, so the files of accounts saved their 24 µs, and ended compactions.
The second row shows no gain: at this size the page cache had every account, and the machine's noise exceeds the cost of such a read.

| Tried, sampled | Event loop without, µs | With | Verdict |
|---|---|---|---|
| Room for 60,000 decoded accounts instead of all 160,000; not a pair | 99 | 119 | The cost of a population beyond the cache |
| In that case, prefetching encoded accounts and the candidates for eviction | 119 | 123 | Removed. The hash tables' own misses remain |
| Profile-guided optimization, 16,000 accounts at 9,000/s; two pairs | 193; 191 | 197; 226 | Not used |

The last result is inconclusive. Both builds were incremental and without LTO, only Ruvo's crates had a profile, and small functions stayed uninlined. The
kernel has 55% of that time, which bounds the gain. The benchmark kills its nodes, so they need SIGTERM before its end to write a profile.

With 16,000 accounts and the same rate and connections, an operation took 390 µs in version 0.2.0 and 236 µs now. So ten times the accounts cost 1.37 times as
much then, and 0.56 times now. That ratio flatters both: with the same connections, the large population makes a tenth of the deliveries.

## Whole runs

They had their data on a disk that other programs were writing to. No run had a violation or a refusal.

| Workload | Build | CPU per operation, µs | Delivery p50, ms | p99 | Peak RSS, MiB | Delayed reads of the event loop |
|---|---|---|---|---|---|---|
| 160,000 accounts, 4,000/s | 0.2.0 | 665 | 8.6 | 79 | 270 | |
| | Now | 186 | 26 | 81 | 479 | |
| The same, 18,000/s | Now | 105 | 8.6 | 153 | 586 | |
| `cold-disk.toml` with 200,000 accounts, 1,000/s | 0.2.0 | 1,142 | 18 | 1,180 | 211 | 45,453 |
| | Now | 443 | 25 | 54 | 490 | 0 |

`cold-disk.toml` was not run with its 800,000 accounts, since creating them takes over 5 minutes. No capacity was searched on this machine.

### On an idle machine

`large-population.toml` on three nodes and three cores of a Zen 3 virtual machine, in steps of 14 s, which are shorter than those of the capacity search. Each build ran three times, in
separate comparisons. A reference run shared the machine with 0.2.0, and the host withheld CPU time in its first two runs. No run had a violation.

| Build | Operations/s | Delivery p99, ms | CPU per operation, µs | Refusals | Peak RSS, MiB |
|---|---|---|---|---|---|
| 9b613f5 | 3,000 | 48; 63; 70 | 868; 826; 811 | 0 | 236 to 256 |
| | 4,500 | 143; 3,375; 1,573 | 662; 688; 615 | 0; 6,147; 5,459 | 314 to 332 |
| b0b0ff85 | 9,000 | 23; 23; 23 | 149; 158; 163 | 0 | 506 to 509 |
| | 13,500 | 19; 88; 19 | 138; 160; 155 | 0 | 515 to 524 |
| | 18,000, the highest step | 28; 29; 28 | 128; 132; 135 | 0 | 575 to 578 |

### Where the time went at 18,000/s, on the shared machine

| Stage, ms | p50 | p99 |
|---|---|---|
| Home commit | 3.6 | 115 |
| Forward, destination's commit and answer | 5.4 | 70 |
| Of each commit: replication | 1.5 | 78 |
| Round, with its writes | 0.16 | 1.7 |

| Share of each node's core | Median | Highest |
|---|---|---|
| Relay process: 77 µs per operation on the event loop, 18 in checkpoints, 8 for the WAL | 0.63 | 0.64 |
| Idle while waiting for the disk | 0.11 | 0.11 |
| Idle otherwise | 0.25 | 0.25 |

| Phase, s | Half | 90% | Last |
|---|---|---|---|
| Generators create 160,000 accounts | 75 | 75 | 75 |
| Generators log in 30,000 devices | 5.4 | 5.5 | 5.5 |
| Generators drain 6.2 M envelopes | 64 | 64 | 64 |

The floor with this workload's 1.6 device writes per operation, instead of 5.4, was not measured. Scaling the reference workload's floor of 90 µs gives about 40.
The nodes were equally loaded, a third idle, and their rounds short. The tail is in the replication stage, which waits for syncs of the shared disk. I did not
separate the other programs' writes from the node's own.

## Decisions

**All accounts stay in memory.** The alternative was a cache of accounts, with misses loaded like other records. But what a `ForwardAck` reads depends on the outbox,
each recipient would need a check before every entry, and about twenty calls in the node would need a way to wait. An idle account is its encoded record,
with the epochs XORed away: about 120 bytes, and 50 in the map (computed for 2.5 devices). Push tokens, blocks and unconfirmed results add to that, without a bound per node.

**Commands name their records; queries are repeated.** A command cannot be undone halfway, so it cannot simply fail on a miss.

| Option | Verdict |
|---|---|
| Run a command speculatively, and undo it | Every new command would need an undo of accounts, the outbox and the envelope log |
| Pause within an entry | A checkpoint or a cursor could then see half of an entry |
| Queue committed entries in the node | The applied index, read-index checks and splits would be ahead of the state for rounds |
| **Replication asks before it passes on an entry** | It stops as for a paused store. An omitted key is read at once, so a mistake costs time and never an answer |

An entry is decoded once, when it is appended. Naming its records, then and before it is applied, takes about 2 to 3.5 µs per operation.

**Sends must not wait for a read at all.** The first version loaded a recipient's account log, and the archived watermark of each new branch, only to
find that they did not exist. In one simulated seed, a disk of 53 ms was too fast for a withdrawal, and 9 deliveries took up to 739 ms. Now the keys of those two tables
are indexed in memory. I did not trace that seed to the single read. A request with a miss still delays its shard by the disk's latency.

**Accounts are stored in sorted files.** Nothing reads one account any more. Deltas in front of the keys would have kept a part of the cost per key, and pages by hash
would be rewritten whole by uniform traffic. Keys override files, so reclamations, repairs and small checkpoints still write keys, and a full disk falls back on them.

That first lost data in a salvage: a damaged page exposed an earlier record, and the other disks' records were taken only for absent accounts. An independent test found it.
Such a record is now marked, replaced by a copy that is not older, and otherwise counted as damage. The same test then found that a lost key exposes
the file's record too. So all records from files are marked if the copy has lost keys of accounts or of their files.

**Loads were too small.** With 8 jobs of 8 records per round, 200 changes of groups of 5,000 held all shards for over 90 s. A job for entries now takes up to 512.

**Point reads bypass fjall's `get`,** which takes the lock that [stalled reads](no-fault-stalls.md) before. While a memtable is being flushed they are still range reads. The
filters' gain was not measured by itself.

## What stands in the way

- **Sockets.** With 16,000 accounts and the same connections, 52% of the event loop's time is the kernel's.
- **No hot spot.** Of the loop's own time, no caller of a copy, an allocation or a `Bytes` operation has more than 1%. The largest function, at 5 µs, waits for accounts' memory.
- The store's priority was left alone. Its threads now need about 20% of the CPU with 160,000 accounts, and a busy loop leaves them 10% plus its idle time.
- A split or a snapshot loads its accounts on the store's write thread, at a low priority, and the shard applies nothing meanwhile. A split could divide them in memory instead.
- A capture clones an account's send states, and prost computes nested lengths repeatedly. Encoding it at once would save perhaps 5 µs.
- On the cold disk, the value log's collector made 20,706 of the 22,431 delayed reads, and took 48 of the 443 µs. A finalized cluster [no longer runs it](mailbox-runs.md#the-end-of-the-value-log).
- A store of version 0.2.0 never gets filters, since fjall fixes that setting at creation.
