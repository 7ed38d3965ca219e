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

RESULTS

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
Such a record is now marked, replaced by a copy that is not older, and otherwise counted as damage.

**Loads were too small.** With 8 jobs of 8 records per round, 200 changes of groups of 5,000 held all shards for over 90 s. A job for entries now takes up to 512.

**Point reads bypass fjall's `get`,** which takes the lock that [stalled reads](no-fault-stalls.md) before. While a memtable is being flushed they are still range reads. The
filters' gain was not measured by itself.

## What stands in the way

- **Sockets.** With 16,000 accounts and the same connections, 52% of the event loop's time is the kernel's.
- **No hot spot.** Of the loop's own time, no caller of a copy, an allocation or a `Bytes` operation has more than 1%. The largest function, at 5 µs, waits for accounts' memory.
- The store's priority was left alone. Its threads now need 20% of the CPU with 160,000 accounts, and a busy loop leaves them 10% plus its idle time.
- A split or a snapshot loads its accounts on the store's write thread, at a low priority, and the shard applies nothing meanwhile. A split could divide them in memory instead.
- A capture clones an account's send states, and prost computes nested lengths repeatedly. Encoding it at once would save perhaps 5 µs.
- A store of version 0.2.0 never gets filters, since fjall fixes that setting at creation.
