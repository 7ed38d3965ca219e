# The last sixth of the capacity: shorter rounds, or less CPU

## Problem

`reference.toml` reached about 5,250 operations/s per core against 6,250, although an operation cost only 157 µs. A delivery
passes seven or eight rounds, and a trace of every round showed how the p99 breaks. One node becomes slower for a few hundred
milliseconds, through the host or its store threads. Its rounds grow from 3 to 20 or 30 ms, half of that in socket writes, and
every operation with a replica there waits for several of them.

## Method

The host changed the CPU time of one binary by up to 40% within a minute. So an experimental build read its switches from a
file, and each series changed them every 3 or 4 s of one run, in alternating order. For gains below 2%, each round drew its
variant at random, and the thread's CPU time was summed per variant.

## Less CPU

| Change | Gain by itself | Kept |
|---|---|---|
| Encode a peer frame once its size is known, and reuse the submission buffers | Reallocation 0.9% of a profile instead of 1.7%, and page faults 0.4% instead of 1.0%. The two overlap | Yes |
| Prefetch 16 connections, and then their accounts, before building their frames | 0.89, 0.68, 0.89 µs per write on three nodes, instead of 1.08, 0.84, 1.11 | Yes |
| Prefetch 16 sockets and frames together, instead of one socket four writes ahead | 15.0, 12.9, 13.5 µs per write, instead of 15.2, 13.3, 13.8 | Yes |

The three save about 2% of the CPU time. The ratio of user to system time had suggested 6% of the user time for the prefetches in
one series and a loss in the next; it is too noisy for such a change.

## Fewer rounds

A follower held each acknowledgement until it had written to its devices, paused and applied the next round's entries. Now the
loop polls for a job's result between groups of writes and during the pause, and sends the acknowledgement at once. The WAL
append also starts before the entries are applied. Five steps each, on 6 nodes at 26,000 operations/s, without LTO:

| Variant | p50, ms | p99, ms | µs per operation |
|---|---|---|---|
| Before | 14, 14, 14, 15, 24 | 26, 27, 29, 31, 49 | 189 to 216 |
| Acknowledge at once | 14, 17, 11, 12, 17 | 35, 40, 23, 34, 34 | 199 to 214 |
| **That, and the early append** | 12, 13, 12, 11, 22 | 27, 24, 46, 23, 68 | 196 to 211 |
| Both, and a 100 µs scheduler slice for the WAL thread | 14, 16, 11, 16, 15 | 26, 30, 21, 42, 31 | 192 to 227 |
| Both, and followers apply only while a round is under 3 ms | 15, 15, 13, 14, 17 | 28, 29, 25, 31, 34 | 203 to 216 |

Three steps each of `peer.toml` at 60,000 operations/s, where I/O threads write to the devices:

| Variant | p50, ms | p99, ms |
|---|---|---|
| Before | 12, 13, 15 | 22, 24, 36 |
| Acknowledge during the pause | 10, 11, 12 | 19, 18, 21 |
| The early append | 11, 11, 12 | 19, 18, 20 |
| **Both** | 11, 12, 12 | 21, 19, 32 |

**I expected 30%, and got about 12% of the p50 and nothing certain of the p99.** Appends are more frequent, 613 instead of 423
per second, which costs about 3% more CPU below saturation.

## Deferring work

These were meant to let a node absorb a slow half second. None is kept.

- **Store threads at nice +19.** Together with deferred applying it had the lowest latency in short steps: a p50 of 14 ms against 19 to
  22 in two series. But a short step leaves its store work to the next variant. In an overload the store starved, applying
  paused, and an operation cost 193 to 229 µs instead of 167 to 194.
- **Followers apply only in short rounds**, up to 2 MiB behind: the last row of the first table. The first prototype lost a shard from
  the queue of those to flush, so a follower stopped applying and grew by 21 MB/s. That invalidated two series, and looked
  like a leak in the product for a while.
- **At most 100 writes per round**, or a third of those waiting. It had a p50 of 24 to 50 ms against 28 to 43 in one of those two series, and
  did not stand out in two overloaded ones. The waiting work is the same, and moves to the last queue.
- **A `max_flush_interval` of 8 or 12 ms** with the early acknowledgements was tried only in overloaded series, where it showed nothing.

## What remains

Above about 90% of the CPU, no order of the work met the limit, so the target needs an operation of about 140 µs. This profile
is of 3 nodes without LTO, before the changes above:

| Share of the CPU time | Work |
|---|---|
| 40% | `send`. 21% is the receive path of loopback, and about 9% is the device's TCP acknowledgement, sent and received |
| 16% | Applying entries and forwarding, on three replicas: 2.9 prefetching accounts, 2.8 appending, 2.1 decoding |
| 12% | The store: checkpoints 7.3, flushes and compaction 3.2, catch-up reads 1.1 |
| 12% | Building frames, TLS and the sockets' user code |
| 7% | Decoding device frames and admission, peer frames, Raft |
| 5% | `recv` and epoll |
| 3% | The WAL |
| 5% | Preparing checkpoints, timers and the rest |

No function of Ruvo has more than 1.3%. Not tried: profile-guided optimization, and moving the receive path of loopback to the
generators' cores with receive packet steering, which would change the benchmark and not the relay.

## The search

A full run that missed the limit by 2 ms lowered the reported capacity by a tenth. The confirmation now steps down by 5% first.
That raises a reported capacity by up to 5% without any change to the relay.

## The result

The final searches confirmed less than those of 8715de0, on a host with more steal time; `docs/performance.md` lists them. So these
changes have not been shown to raise the capacity. At a quarter of it, the p50 fell from 3.9 to 5.0 ms to 3.4 to 3.8, and an
operation costs 15% more CPU, which is idle there. Those runs did not alternate, and other changes lie between them.

Short searches on `peer.toml`, with a 6 s confirmation, gave 137,144 operations/s on 3 nodes and 74,554 on 6, so the comparison keeps
3. The experimental build without LTO and without these changes gave 48,119 and 58,706 on 3 nodes. I did not find which change
explains that difference; the early acknowledgements alone did not, at 60,000 operations/s.

## The final build against 8715de0

8715de0 had reached 31,500 operations/s and the final build only 28,549, on other days' hosts. Three alternating runs of
`reference.toml` at 28,000 operations/s, 20 s each, with thin LTO and no steal time:

| Build | Operations per CPU-second | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|---|
| 8715de0 | 5,778; 5,786; 5,608 | 12.7; 12.3; 14.8 | 27; 28; 33 | 55; 57; 71 |
| 0a20eff | 5,469; 5,504; 5,409 | 11.0; 10.5; 12.4 | 29; 29; 30 | 73; 106; 106 |

The final build thus spends 5% more CPU at this rate, for a p50 that is 13% lower, the same p99 and a higher maximum. The earlier WAL
acknowledgements explain about 3%. The rest is not attributed, and the two capacities were not compared alternately.
