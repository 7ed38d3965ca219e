# Flushing at once, or adaptive batching

## Problem

A round of the event loop has a fixed cost: a wake-up, a write to each peer, and a WAL sync with its context switches.
Flushing at once, three nodes used about 65% of their three cores for 4,000 operations/s, and could serve 14,000.

All figures are from `ruvo bench` with `peer.toml` on 3 nodes that share 3 cores, on a machine whose other vCPUs and disk
were busy. The same run varied by 8% in CPU and by a factor of two in p99.

## Options

The loop sleeps until an interval has passed since the start of the last round. `busy` is the thread's busy share,
averaged over 50 ms. One run each:

| Interval | 4,000/s: operations per CPU-second | p50, ms | 14,000/s: operations per CPU-second | p50, ms |
|---|---|---|---|---|
| None | 2,079 | 4.0 | 6,049 | 34 |
| 1 ms | 2,819 | 7.1 | 5,663 | 34 |
| 4 ms | 3,694 | 18.4 | 5,831 | 35 |
| 2 ms × busy | 2,582 | 6.7 | 5,602 | 33 |
| **4 ms × busy²** | 2,622 | 5.1 | 5,818 | 29 |

A later build, alternating:

| Interval | 3,000/s: operations per CPU-second | p50, ms | 9,000/s: operations per CPU-second | p50, ms |
|---|---|---|---|---|
| None | 1,803 | 2.2 | 5,455, 4,965 | 16.1, 6.7 |
| 2 ms × busy² | 1,957 | 3.2 | 5,108, 5,088 | 6.3, 5.2 |
| **4 ms × busy²** | 2,588, 2,189 | 5.4, 3.6 | 5,452, 5,416 | 6.8, 6.5 |

Two more runs at 3,000/s had a p50 of 60 ms, presumably from the shared disk: 3,340 without an interval and 3,523 with
2 ms × busy². Slow syncs batch too, which may also explain the 5,455.

A delivery passes about five rounds, so a fixed interval costs five times its length at any load. The square keeps the
p50 near 5 ms at a quarter of capacity, and there gains a fifth to a quarter. At 9,000/s it gains up to 9%.

**The wrong guess was that batching would raise capacity.** It does not: a saturated loop batches by itself, because its
rounds are longer than the interval. Batching frees CPU below saturation, which helps where nodes share cores.
`socket_writes_per_delivery` is unchanged (1.21 at 3,000/s, with `SendAck`), so the gain is not from coalescing a
device's writes. `max_flush_interval = "0s"` flushes at once.

## From the square to the fourth power

Once capacity had grown, the p50 at 7,500 operations/s of `reference.toml` was 5.1 ms, with a target of 5 at a quarter of
capacity. A delivery between two shards passes seven or eight rounds. Half of `reference.toml` at 3,500 operations/s, on 3
pinned nodes of an 8-core machine, alternating:

| Interval | p50, ms | p99, ms | Operations per CPU-second |
|---|---|---|---|
| 4 ms × busy² | 4.8; 4.9; 5.5 | 16; 17; 19 | 2,250; 2,228; 2,146 |
| 5 ms × busy³ | 4.3; 4.2 | 19; 17 | 2,040; 2,019 |
| 6 ms × busy⁴ | 3.7; 4.0; 3.6 | 16; 18; 16 | 1,904; 1,898; 1,926 |

The default is now 5 ms × busy⁴, which I did not run in this series. It equals the old interval when the loop is 90% busy,
and spends CPU that is idle anyway. Where nodes share their cores with other work, raise `max_flush_interval`.

## What did not help

Delivery p99 in ms at 12,000/s, three alternating runs each:

| Change | With | Without |
|---|---|---|
| A 100 µs scheduler slice for the WAL thread, so that it preempts the loop | 85, 99, 93 | 85, 69, 71 |
| Store threads at nice 12 instead of 5 | 65, 75, 72 | 85, 69, 71 |
| The same, on half of `reference.toml` | 63, 74, 40 | 61, 63, 57 |
| CUBIC instead of the machine's default, BBR | 77, 56, 69 | 85, 69, 71 |

## What remains

On half of `reference.toml` at 12,000/s, the nodes used 71% of their cores and still missed a p99 of 50 ms. Logging every
round and job above 8 ms found few slow WAL syncs (at most 19 ms), and bursts of long rounds. Pinning each node to one of
the three cores, instead of letting all share them, lowered the p99 from 73 and 98 ms to 40 and 41 ms, and the rounds
above 8 ms from 163 and 129 to 49 and 62. Moves between cores and two loops on one core are the likely causes. A third of
the CPU time is in `send`, at about 12 µs per call, which equals the prototype measurement for raw TCP.
