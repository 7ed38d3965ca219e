# A node's memory, and the wide workloads

## Problem

A loaded node peaked at 351 to 461 MiB, against a target of 256 MiB plus 8 KiB per connection. Growth with stored
envelopes and dormant mailboxes was unmeasured, and the wide workloads had run only scaled down.

## Method

Unless stated, a run is half of a workload on 3 nodes and 3 cores of an 8-core virtual machine, which gives each node the
same accounts, connections and rate as the whole one on 6 nodes. That machine is about a quarter slower than the 32-core
one, and its p99 is several times higher and noisy. Figures are single runs unless several are listed.

## The allocator held more than any structure

A sampled heap profile of `reference.toml` had 145 MiB live while the node had 230 to 286: the envelope log 26, the
memtable 28 (for a nominal 16), the block cache 15, accounts 17, and 10,000 connections 41.

| Variant | Rate | Peak RSS, MiB | Operations per CPU-second |
|---|---|---|---|
| mimalloc | 10,000 | 286 | 4,157 |
| mimalloc without huge pages | 10,000 | 248 | 3,809 |
| mimalloc, after the compact TLS state | 10,000 | 270 | 4,094 |
| That, with an 8 MiB memtable and a purge delay of 15 s | 10,000 | 264 | 4,104 |
| That, later | 12,000 | 274; 267 | 4,858; 4,946 |
| **jemalloc with huge pages** | 12,000 | **203; 204** | 4,891; 4,937 |

I expected the memtable and the purge delay to matter, and they gave 6 MiB. I did not find out where mimalloc's 67 MiB
are; its pages per thread and size class, made resident by huge pages, are my guess. jemalloc needs `make`, and adds
about 7 CPU-minutes to a clean build. The commit before "Allocate with jemalloc" has the alternative.

## Dormant mailboxes broke the account cache

With a million mailboxes per node, 22% of the CPU went to eviction: the cache was full of modified accounts, and every
round examined 512 per shard in vain. Those now wait in a list until a checkpoint completes. Two things also took
memory. Slots of 400 bytes lay in the hash table itself, which deletions make grow to four times its entries; they moved to
a slab. And a modified account counted as 512 bytes, although in a full cache it also pins 1 KiB.

3,000 operations/s, about 10,000 connections in all:

| Mailboxes per node | Peak RSS, MiB | Operations per CPU-second | p50, p99, ms |
|---|---|---|---|
| 1 M, before | 389 | 1,099 | 33, 109 |
| 1 M, after these changes and jemalloc | 303 | 1,440 | 9, 120 |
| 0.1 M, after | 225 | 1,800 | 8, 39 |

That missed the target: 303 MiB less 26 for 3,300 connections is 277. I guessed that a checkpoint of the same size has more
accounts and keys, and that compactions are larger. A miss of the account cache also reads the store on the event loop.

### The second attempt

Two structures held more than they needed. fjall kept a flushed memtable until the next rotation, which doubled the write
buffers. And the slab of accounts never shrank, so each shard kept the memory of its own peak; each account now has its own
allocation. Peak RSS in `dormant-mailboxes.toml`, 3 nodes on 3 cores of the 32-core machine, which was busy (load average 45 to 130):

| Variant | 0.1 M, MiB | 1 M, MiB |
|---|---|---|
| With the expiry sweep, before these changes | 207; 203 | At least 247 (one node, sampled every 5 s) |
| Flushed memtables freed | 201; 199 | |
| **Also one allocation per account** (064ba09, with unrelated commits) | 191; 194; 199 | 223; 236 |
| That, with jemalloc's `dirty_decay_ms:1000` | 176; 178 | 238 |
| That, without huge pages instead | 169 | |

0.3 M mailboxes took 211 MiB. The runs of 194 and 238 refused some sends, probably because of that load.
A run of 120 s instead of 60, with heap profiling, peaked at 226 (0.1 M) and 252 MiB (1 M).

The shorter decay and the small pages lower the level by 18 and 26 MiB, but the decay did not close the gap between the sizes.
Neither was adopted: the limit is met without them, small pages cost 8% of the CPU above, and the decay's cost at capacity is unmeasured.

The mean live heap of that profiled run, during the traffic, in MiB:

| Structure | 0.1 M | 1 M |
|---|---|---|
| Account cache, with its queues and captures | 30 | 42 |
| Envelope log | 34 | 18 |
| Block cache | 17 | 18 |
| Memtable and batches | 9 | 13 |
| Connections, Raft log, I/O buffers and the rest | 20 | 19 |
| **Sum** | **110** | **110** |

So my guess was wrong for the mean: a full account cache is paid for by earlier checkpoints. **The limit is met, but the RSS is
not flat.** About 14 MiB of it is the executable. The rest beyond the live heap, about 70 MiB at 0.1 M and 105 at 1 M, is
short peaks that the samples miss, and pages that jemalloc holds, free or partly used. I did not separate those. Accounts that
are evicted in a random order leave partly used pages, and compactions took seven times the CPU time at 1 M, so both are candidates.

## Stored envelopes

2,000 backlogs, 6,000 connections in all, 3,000 operations/s:

| Stored | Peak RSS under that traffic and the drain, MiB | While they were loaded at the highest rate |
|---|---|---|
| 1 M | 140 | 226 |
| 10 M | 157; 152 | 275; 249 |
| 1 M and 10 M with mimalloc | 274 and 329 | The same |

With the changes above, `stored-envelopes.toml` (bodies of 96 bytes) peaked at 114, 110 and 107 MiB with 1 M, and at 136, 143 and 138
with 10 M; with `dirty_decay_ms:1000`, at 102 and 135. Under heap profiling it was 114 and 160, and the mean live heap 52 and 79 MiB.
Of that difference, 13 MiB is the block cache, which has a fixed size, and 15 the TLS output of the devices that are draining.

In an overload, at 25,000 operations/s offered and 16,300 accepted, the peak was 301 MiB with 10,000 connections.

## Large groups

One operation to 5,000 accounts made a round write to 2,500 sockets. Deliveries of an operation with at least 48
recipients in a shard now wait in a second queue, of which a round takes 32, or as many as it has other writes. The p99 of
two-member conversations fell from 186 ms to 42 and 39 (both also with a longer purge delay), and that of the largest
groups from 528 to 276 and 395.

## Expiry

Reclamation visited a mailbox once per expired chunk. Each visit opened a value file twice, read one retained chunk and
rewrote the list of senders. It now comes at most five times per retention period, and value files stay open. Together with
prefetching in the checkpoint, the write thread's CPU time in `expiry.toml` fell from 18.2 to 12.6 s. Expired chunks stay
on disk for up to a fifth of the retention period longer.

**That did not solve `steady-state.toml`**; the sweep in `expiry.md` did. Its half ran for 10 minutes without a violation, and the disk stayed between 7 and
13 GiB for three nodes. But the relay took 89% of its cores (3,757 operations per CPU-second), refused 0.6% of the sends,
had a p99 of 338 ms and of 9 s in the last 20 s, and peaked at 345 MiB. The write thread took 50 µs per operation, against
about 15 without expiry. With a retention of 60 s nearly every stored chunk expires, and is read back from the disk only for
its senders. Keeping those beside the value's reference would avoid the read; it would also double the LSM tree, and was
not tried. The run was not repeated on the faster machine.

## The wide workloads at full size

The 32-core machine, 6 nodes on 6 cores, one run each at commit 66f672a, without a violation or a refusal. "Roofline" is
the unit costs of `docs/performance.md` applied to the envelopes and logins: 20 µs per envelope and 340 per login.

| Workload | Operations/s | Envelopes/s | Cores used | Roofline | p99 of pairs, ms | p99 of all | Peak RSS, MiB |
|---|---|---|---|---|---|---|---|
| `hot-accounts` | 15,988 | 107,799 | 3.5 | 2.2 | 15 | 15 | 221 |
| `large-groups` | 4,015 | 61,919 | 2.9 | 1.3 | 11 | 83 | 191 |
| `large-bodies` | 809 | 6,332 | 1.9 | 0.2, and 215 MiB/s of writes | 7 | 10 | 158 |
| `device-headers` | 2,011 | 29,940 | 2.6 | 0.6, and 214 MiB/s of writes | 8 | 16 | 190 |
| `idle-churn` | 4,993 | 40,174 | 3.6 | 1.8 | 15 | 17 | 211 |
| `slow-readers` | 12,006 | 96,459 | 3.5 | 2.0 | 13 | 14 | 214 |
| `expiry` | 11,985 | 95,773 | 3.7 | 1.9 | 19 | 20 | 214 |

Each is 1.3 to 2 cores above its roofline, whatever its traffic. That fits the fixed cost of rounds, which adaptive
batching pays for latency while cores are idle; I did not search for each workload's capacity to confirm it.
