# Stalls without a fault

## Problem

One capacity run had a delivery of 3.3 s, and the run on 1,000 machines had stalls of 2.2 s. Neither left logs or counters that
could attribute them. So this entry has mechanisms that were reproduced, and no proof of which one caused those two figures.

## Method

An experimental build logged each long round, store read, `accept`, job and generator tick with its CPU time, and a sample of the
sends and deliveries at the relay. That gives the relay's latency without the generators'. Unless stated, a run had 3 nodes on 3
cores and 5 generators, with a quarter of the population, on a machine with a load average above 100. Each figure is one run.

With 2 generator cores, a drain had a p99 of 235 ms while no round of the relay exceeded 20 ms and the generators' ticks took up to
142 ms. Those runs were discarded.

## The store's version lock

Each read of fjall locks the version history. A flush or compaction holds that lock during five syncs, and while it deletes tables and
frees memtables, at nice +10. The event loop read the store at each login. So a slow background sync stopped the whole node for five times
as long, and the elections and reconnects that followed did the rest.

A shim delayed only the `fsync` calls of flushes and compactions, by 250 ms, for 28 s at 12,000 operations/s:

| Reads | Longest read on the loop, ms | p99, ms | Maximum, ms | Device timeouts |
|---|---|---|---|---|
| Through fjall | 1,788 | 9,372 | 20,185 | 25,963 |
| **From the snapshot of the last commit**, with the prefetch of logins | Below 5 | 32 | 137 | 0 |

The two changes were not measured apart. Without the shim, no read on the loop exceeded 25 ms in one short run of the old code.
The snapshot uses `create_internal_range`, which lsm-tree exports but does not document, so its version is pinned.

## A live envelope behind a long catch-up

Latency includes the catch-up of a device that has just returned. Above 8,192 envelopes it was a backlog, and each of its pages waited for
one page of every other backlog. Near capacity, all backlogs together get 20 pages per second. By arithmetic, the busiest conversation of
`no-fault.toml` has more than 8,192 envelopes within that run.

One device returned 22,000 envelopes behind, with about 800 live ones per second, beside 755 backlogs, at 11,000 operations/s:

| Order of backlogs | Slowest delivery, ms | Drain of all, s |
|---|---|---|
| In turns | 4,260 | 5.2 |
| By a deadline that grows with the length, up to 2 s | 3,260 | 4.3 |
| **Shortest first, and every fourth page to the oldest** | 262; 416 | 3.7; 3.2 |

**The deadlines failed.** In a queue that is longer than their differences, the order is again that of the requests.

A device receives in order, so a long enough catch-up delays its live envelopes beyond any limit.

## The table of file descriptors

`accept` blocked for 12 to 31 ms without CPU time, a few times per node while connections grew. Linux waits for an RCU grace period
whenever it doubles the table of a process with threads. The node now grows it at its start. The gain in latency was not measured.

## Not fixed

- **The disk that local nodes share.** In one run a WAL append took 455 ms, and a delivery, which needs two commits, 774 ms. No
  replica can mask a disk that all of them use.
- **The stalls on 1,000 machines** were not reproduced. That build had the version lock, some of its machines had lacked tunnels to
  others, and it predates `partial-partitions.md`. The 2.2 s are close to `peer_timeout`, which is only a guess at the cause.

## Wrong guesses

I expected the 1 s and 1.5 s timeouts of lost messages, or the pause of applying behind a starved store. None occurred in 40 s at
14,000 operations/s and 84% of the cores, where the slowest delivery took 146 ms. They now have counters, and delays of the loop and
the WAL are logged, so the next such stall can be attributed.
