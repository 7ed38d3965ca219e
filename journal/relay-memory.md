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

**The target is missed here**: 303 MiB less 26 for 3,300 connections is 277, and it is not flat. No structure has an entry
per dormant mailbox. My guess is that with uniform traffic nearly every envelope has a mailbox of its own, so a checkpoint
of the same size has more accounts and keys, and that compactions are larger. I have no heap profile of that run.
A miss of the account cache also reads the store on the event loop.

## Stored envelopes

2,000 backlogs, 6,000 connections in all, 3,000 operations/s:

| Stored | Peak RSS under that traffic and the drain, MiB | While they were loaded at the highest rate |
|---|---|---|
| 1 M | 140 | 226 |
| 10 M | 157; 152 | 275; 249 |
| 1 M and 10 M with mimalloc | 274 and 329 | The same |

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

**`steady-state.toml` is not solved.** Its half ran for 10 minutes without a violation, and the disk stayed between 7 and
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
