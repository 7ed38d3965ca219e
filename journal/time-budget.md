# Where the time goes at full size

The [last section](#the-final-design) has the newest runs, and [thousand-machines.md](thousand-machines.md) the one with 996 nodes.

Commit 9b613f5, one run.

**Question.** Does the relay carry the full 150,000 operations/s, and what limits it? That needs about 37 relay cores, so one machine cannot answer.

**Answer.** It acknowledges 99% of that rate with no violation, but at a p99 of 2.3 s. The typical machine is half idle. **The tail comes from
the tenth of the machines that are slow at that moment, which keep their shards and devices.**

**Method.** `workloads/full-peak.toml --scale 150` through `scripts/scale-run`: 150 relay machines with one node each in 3 zones, and 100
generator machines, all with 4 virtual cores. 495,000 accounts, and 742,500 connected devices with standbys, which is 1.2% of the target.
Traffic passes through tunnels on the machines' own cores. A script sampled the kernel's counters on every machine each 2 s. 225 M envelopes were checked. The run held 1,008 cores for about 12 minutes.

## Requests

| Offered/s, 20 s each | Acknowledged/s | Delivery p50, ms | p99 | Slowest send | Refusals | Relay CPU per operation, µs | Packets per operation: relays + devices |
|---|---|---|---|---|---|---|---|
| 30,000 | 29,989 | 11 | 74 | 0.8 s | 0 | 2,200 | 33 + 11 |
| 60,000 | 60,166 | 14 | 139 | 4.9 s | 1,718 | | |
| 90,000 | 90,158 | 15 | 169 | 1.2 s | 0 | | |
| 120,000 | 119,850 | 19 | 159 | 6.4 s | 0 | 730 | 22 + 9 |
| 150,000 | 148,783 | 31 | 2,310 | 23.5 s | 32,214 | 600 | 19 + 9 |
| **Limit** | | **9** | Not measured | | 0 | **90** | **13** |

A delivery needs three one-way trips and two commits. With the measured round trip of 2.3 ms and sync of 0.5 ms, that is 9 ms. The limits of CPU and
packets come from a minimal server that does only the job's socket calls (75 µs), plus 7 µs for the WAL, 4 for transfers between nodes, 1 for applying and
3 for the store. They assume full batches and `Ack`s that share packets; with one `Ack` per delivery, devices alone take 21 packets. The p99 includes the generators' machines, which are as uneven. Its limit needs a probe beside the load.

## What the machines did

| At 150,000/s, in cores of 4 | Median | 90% | Highest | The slowest machine |
|---|---|---|---|---|
| Relay process | 0.60 | 0.64 | 0.73 | 0.55 |
| Sending and receiving outside it, mostly tunnels | 1.49 | 1.57 | 1.87 | 0.55 |
| Idle while waiting for the disk | 0.21 | 0.25 | 0.27 | |
| Idle otherwise | 1.40 | 1.57 | 1.69 | |
| Withheld by the host | 0.28 | 1.19 | 2.41 | 2.41 |
| Event loop: running; waiting for a core | 0.39; 0.24 | 0.41; 0.30 | 0.48; 0.36 | 0.30; 0.34 |
| Mean round; mean WAL write, ms | 0.26; 0.9 | 0.67; 2.4 | 3.8; 16 | 3.8; 16 |

Each column is a percentile of its own row. The median node ran 1,576 rounds and 637 syncs per second for 994 sends, so it hardly batches.

**Why the last ones were last: slower machines, not more work.** Eight machines that had lost 1.2 to 2.4 cores made 99% of the refusals. The slowest accepted
a quarter of its sends, kept both leaderships for 16 s, and never withdrew. Of the 15 machines that lacked over a core at the first step, only 3 did
so two minutes later. A static placement therefore cannot avoid them.

## Phases

| Phase | Half, s | 90%, s | Last, s | Limit | Why the last were last |
|---|---|---|---|---|---|
| Generators create 495,000 accounts | 13 | 17 | 19 | Not computed | |
| Generators log in 742,500 devices | 17 | 21 | 27 | 0.5 s: 400 µs each on 600 cores | The generators limit this phase, with one thread each |
| Relays drain 150 fresh backlogs of 300,000 | 4 | 8 | 18 | 1.5 s each, at the 83 MB/s that a machine reached | Two healthy relays sent one at 10,000 envelopes/s. Not diagnosed |

## Faults at 60,000/s

| Event | Worst second's p99, ms |
|---|---|
| None, 15 s | 1,499 |
| One machine is cut off for 20 s | 301 |
| The backlogs return | 868 |
| 7 machines lose power for 15 s; every shard keeps a majority | 1,024 |

The worst second had no injected fault. One machine has under 1% of the devices, so a p99 over all of them hides its failure: report the p99.9 and the
failed nodes' devices too.

## The network's limit

A minimal C program between two machines carried 40,000 TCP messages/s on 4 cores at a p99 of 19 ms, and 8,000 on one core at 5 ms, the highest
rates tried. The tunnel combines packets to the same machine. So the cost follows the number of machines that one talks to, not only the packets:
6 relay machines each served 2,000 operations/s with the 2 cores that 1,000 take here, at a p99 of 72 ms.

# The peak on 75 machines

**Question.** With the commit interval and load shedding, do 75 four-core machines carry 150,000 operations/s within a p99 of 100 ms, and if not, do the relay, the generators or
the machines set that p99? One machine has too few cores for that rate, and its nodes are not slow independently of each other.

**Answer.** No. They acknowledge 148,000 per second at a median of 103 ms, with no violation, but at a p99 of 22 s. A bare probe beside the load has a median of 56 ms and a p99 of 570 ms, so
the machines set the median, and the relay the tail. **A few nodes' networks were full, and the cluster did not recover from that.**

**Method.** f883543e with the probe, `workloads/peak-faults.toml --scale 75`, one run: 75 relay and 70 generator machines with 4 virtual cores each, 330,000 accounts and 495,000 connected devices with standbys.
383 M envelopes were checked. A second run on the same machines, with a build without LTO, shed load only for stalls and failed disks. Both held 584 cores for 20 minutes.

| Offered/s | Probe p50, p99, ms | Delivery p50, p99, ms | The same without shedding | Refusals | Generators' lag p99, ms |
|---|---|---|---|---|---|
| 30,000, 15 s | 25, 347 | 47, 2,916 | 37, 179 | 0 | 11 |
| 75,000, 15 s | 17, 241 | 52, 264 | 61, 418 | 0 | 10 |
| 112,500, 15 s | 31, 246 | 92, 11,600 | 76, 6,521 | 0 | 22 |
| 150,000, 180 s | 56, 570 | 103, 22,282 | 158, 125,829 (30 s) | 24,880 | 42 |

The probe's short intervals are aligned with the steps only within a few seconds. At the peak an operation cost 378 µs of relay CPU: 216 on the event loop, 114 in the I/O threads, 15 for the WAL and 23 for the store.
It took 0.10 syncs, against 0.64 before. The devices sent 8.9 packets. The relays' 29.9 count each tunneled packet and the tunnel's own, which the report no longer does.

| At 150,000/s, in cores of 4 | Median | 90% | Highest | The slowest machine |
|---|---|---|---|---|
| Relay process | 0.73 | 0.82 | 0.99 | 0.68 |
| Sending and receiving outside it, mostly tunnels | 1.42 | 1.60 | 1.76 | 1.04 |
| Idle while waiting for the disk | 0.17 | 0.19 | 0.24 | 0.10 |
| Idle otherwise | 1.27 | 1.45 | 1.63 | 1.36 |
| Withheld by the host | 0.38 | 1.04 | 1.97 | 0.83 |
| Event loop: running; waiting for a core | 0.43; 0.21 | 0.48; 0.25 | 0.56; 0.28 | 0.35; 0.22 |

| Stage, ms | p50 | p99 |
|---|---|---|
| Home commit | 31 | 1,835 |
| Forward, destination's commit and answer | 78 | 6,554 |
| Of each commit: replication | 23 | 328 |
| Round, with its writes | 0.3 | 9.2 |

| Phase, s | Half | 90% | Last |
|---|---|---|---|
| Generators create accounts | 13 | 17 | 21 |
| Generators log in | 21 | 26 | 36 |
| Generators drain all mailboxes | 16 | 18 | 34 |

**Why the last ones were last.** The slowest machine was a third idle and had short rounds, so it probably waited for its tunnel. Eight neighbors logged 64 MiB of queued frames for a peer, and led on although they were
degraded ([full-links.md](full-links.md)). Shedding also made things worse at low rates, where it took these machines' ordinary jitter for overload: 26 nodes were degraded at once, and devices were redirected 1.5 M times.
The silent machine and the power loss fell into that collapse, so their stalls of 13 and 20 s say nothing about either fault.

# The peak again, with commit slots and the withdrawal for full links

**Question.** Do fewer packets, moves that must be worth their cost, and leaders that leave a full link end that collapse, now that each shard also has two log-only voters?

**Answer.** With three voters, yes: the peak holds, with no refusal, at 2.4 times the probe's p99. **With the log-only voters, which are the default, the cluster collapses further than before.**

**Method.** 396d17c4 without LTO, on another 75 and 70 machines, one run of each layout. The default ran the whole workload. Three voters (`policy.shard_replica_count = 3`) then ran 35 s at 112,500/s and 75 s at the
peak, without faults, so a later collapse is not excluded: the first run's worst began after 105 s. Neither had a violation, in 383 M and 121 M envelopes. Both held 584 cores for 20 minutes.

| Layout and offered/s | Acknowledged/s | Probe p50, p99, ms | Delivery p50, p99, ms | Slowest send | Refusals |
|---|---|---|---|---|---|
| Default, 30,000 | 30,047 | | 41, 174 | 0.9 s | 0 |
| Default, 75,000 | 75,278 | | 63, 487 | 5.5 s | 0 |
| Default, 112,500 | 113,197 | | 85, 481 | 3.8 s | 0 |
| Default, 150,000 for 180 s | 124,642 | 78, 518 | 238, 289,407 | 419 s | 1,069,091 |
| Three voters, 112,500 | 112,597 | | 65, 293 | 1.7 s | 0 |
| Three voters, 150,000, first 35 s | 149,767 | 55, 284 over both | 92, 461 | 5.8 s | 0 |
| Three voters, 150,000, next 40 s | 149,775 | | 101, 946 | 12 s | 0 |

With three voters an operation took about 345 µs of relay CPU (213 on the event loop, 94 in the I/O threads, 16 for the WAL and 18 for the store), 0.09 syncs, and 10.4 packets from relays and 7.5 from devices.

| Three voters, in cores of 4 | Median | 90% | Highest | The slowest machine |
|---|---|---|---|---|
| Relay process | 0.66 | 0.78 | 0.87 | 0.73 |
| Sending and receiving outside it, mostly tunnels | 1.40 | 1.52 | 1.62 | 1.33 |
| Idle while waiting for the disk | 0.16 | 0.18 | 0.21 | 0.16 |
| Idle otherwise | 1.37 | 1.66 | 1.92 | 1.13 |
| Withheld by the host | 0.36 | 1.35 | 2.47 | 0.65 |
| Event loop: running; waiting for a core | 0.41; 0.18 | 0.49; 0.22 | 0.54; 0.23 | 0.43; 0.22 |

Its home commit took 27 ms at the median and 246 ms at the p99, and the forward 64 and 442 ms. Half, 90% and all of the generators had logged in after 20, 26 and 38 s.

**Why the default collapses.** Its WALs took 23.0 KB per acknowledged operation, against 8.8 KB with three voters. A log-only voter gets the entries whenever a full replica is late, so congestion probably adds two thirds to the
traffic that causes it. That explains 14.6 KB; the rest would be repeated sends and forwards. I did not count how long the log-only voters were active. The faults again fell into the collapse, and remain unmeasured.

**Next.** Resume a log-only voter only when a full replica is silent, and not when it is merely late. Then repeat the whole workload with both layouts.

# The peak with its faults, and the regional outage

**Question.** Without repeats behind full links, do 75 four-core machines hold 150,000 operations/s with the default voters? What do a silent machine, a power loss and a zone's outage then cost?
One machine has too few cores for that rate, and its nodes do not fail or slow down independently.

**Answer.** They hold it: 150,047 per second for 180 s, with 309 refusals and no collapse. The p99 is 1.8 s, eleven times the probe's. **Two episodes of 50 s around a few slow nodes set it.** Outside
them, a second's p99 is mostly 260 to 480 ms. A silent machine's devices have a p99 within the target of 3 s, although one delivery took 21 s. The power loss and the zone's return miss their targets.

**Method.** 8dfd249f without LTO, default settings, `workloads/peak-faults.toml --scale 75`, one run on 75 relay and 69 generator machines. There was no violation in 609 M envelopes.
It held 580 cores for 16 minutes.

| At 150,000/s | Measured | Limit | Target |
|---|---|---|---|
| Delivery p50, p99, p99.9, ms | 116, 1,810, 21,889 | The probe's 39, 160, 3,051 | A p99 of 320 |
| Slowest send, s | 49 | | 3 |
| Relay CPU per operation, µs | 400 | 90 | 300 |
| Packets per operation: relays + devices | 10.0 + 7.4 | 13 | 18 |

The CPU time is 223 µs on the event loop, 98 in the I/O threads, 32 in the threads that apply, 15 for the WAL and 30 for the store. Log-only voters got 0.7 KB of the WALs' 9.4 KB per operation.

| In cores of 4 | Median | 90% | Highest | The slowest machine |
|---|---|---|---|---|
| Relay process | 0.79 | 0.95 | 1.05 | 0.92 |
| Sending and receiving outside it, mostly tunnels | 1.40 | 1.53 | 1.67 | 1.36 |
| Idle while waiting for the disk | 0.13 | 0.15 | 0.22 | 0.13 |
| Idle otherwise | 1.38 | 1.72 | 2.04 | 1.09 |
| Withheld by the host | 0.24 | 0.68 | 1.60 | 0.49 |
| Event loop: running; waiting for a core | 0.45; 0.20 | 0.51; 0.26 | 0.55; 0.30 | 0.48; 0.23 |

| Stage, ms | p50 | p99 | Slowest |
|---|---|---|---|
| Home commit | 41 | 279 | 39,846 |
| Forward, destination's commit and answer | 82 | 590 | 4,456 |
| Of each commit: replication | 35 | 197 | 2,490 |
| Round, with its writes | 0.4 | 9.7 | 213 |

| Phase, s | Half | 90% | Last | Limit |
|---|---|---|---|---|
| Generators create accounts | 14 | 16 | 19 | Not computed |
| Generators log in | 15 | 19 | 57 | Not computed |
| Generators preload 158 M envelopes | 79 | 90 | 105 | Not computed |
| 525 devices drain 300,000 envelopes each | 49 | 59 | 76 | 10: 64 GB at 83 MB/s per machine |
| Generators drain all mailboxes | 7 | 10 | 17 | Not computed |

**Why the last ones were last: they waited.** No replication took over 2.5 s, but home commits took up to 40 s, and the slowest machine had a core idle. In both episodes, the longest
delivery of a second jumped above 30 s and then fell about as fast as time passed. That fits sends that were lost beside an overloaded replica and repeated after its timeout of 30 s. 9d71d43e has lowered
that to 4 s, which was not run here. Up to ten nodes were degraded at once during the first episode. The power loss started another such episode. Three machines' tunnels were silent at the start, which may explain the last login.

**The zone's return is confounded by my sizing.** The backlogs took about 3 GB of each node's 8 GiB, beside the envelopes of the peak. Six nodes reached the low level of their disks and three the full one, and the 282,000
refusals fell into that time. Those three lost a further 0.8 GB within 8 to 21 s, and then freed 2 to 3 GB at once; I did not find out what had held it. The disks may not be the only cause of the stall.
The backlogs were fresh, since only a local cluster can age them.

**Next.** Repeat this run with the shorter timeout, and with disks of twice the size or half of the backlogs.

# The episodes of the peak

**Question.** With the retry timeout of 4 s, what starts each episode of the tail on 75 machines: a relay node, a generator's machine or a link? Does shedding change it?
One machine has too few cores for that rate, and its nodes are not slow independently of each other.

**Answer.** Relay nodes that lose CPU time to their host, and then their neighbors. The median generator had the p99 of all, so the generators do not set it. Shedding is essential, and not sufficient.

**Method.** 75 relay and 70 generator machines with four cores, one run per row on the same machines, in this order. A script sampled each machine's counters, metrics and socket queues every second.
A *slow second* is one in which a relay machine's host withholds over 1.5 cores. No run had a violation.

| At 150,000/s | Slow seconds | Probe p50, p99, ms | Delivery p50, p99, ms | Refusals | Relay CPU, µs |
|---|---|---|---|---|---|
| 223e9c0f without LTO, 180 s | 7% | 61, 449 | 183, 6,980 | 6,591 | 429 |
| Thin LTO, and devices that keep their connections under congestion, 90 s | 10% | 54, 280 | 138, 1,417 | 79 | 351 |
| The same with `sheds_for_delay = false` | 9% | 62, 836 | 155, 38,273 | 170,480 | 374 |
| With shedding, a wider admission window, and degraded nodes that keep more | 21% | 113, 1,705 | 305, 28,443 | 90,845 | 386 |

The hosts became much slower before the last row, so it does not rank its changes. The second row has two changes, which I did not separate. I did not try other commit intervals, since peers cause only a quarter of the writes.

**The cascade.** A node shares full replicas with four peers, so each shard that it gives up lands whole on one of them. In the first row, 14% of the nodes led nothing at a typical moment.

| Shards that a node leads | 2 | 3 | 4 | 5 or 6 |
|---|---|---|---|---|
| Seconds in which over 500 of its sends queued | 3% | 7% | 18% | 30% |
| The same while it lost 1 to 1.5 cores | 9% | 25% | 48% | Too few |

Such a node had no peer to shed to, and even gained devices while its sends waited 10 to 25 s. It accepted a third of them, because its admission window shrank with its rate, while other shards' forwards continued.
Log-only voters took up to 15 of the 35 MB/s that it sent, and its packets rose by half. [slow-machines.md](slow-machines.md) has the remedies.
More shards per node would not spread the load further: the placement gives six of them the same four peers.

**The regional outage, with aged backlogs and enough disk space** (223e9c0f without LTO, 70,000 checkpoints per node). The stall of 38 s is gone, so the full disks probably caused it. The drain still took 44, 62 and 71 s for half, 90% and all:
a node sent a constant 14 MB/s of backlog, also with 1.4 idle cores, while its merges read about 50 MB/s of runs that were about to be trimmed. Connected devices' acknowledgements had a p99 of 16 s after the return.

# A zone's return, on a small cluster

**Question.** Do connected devices keep their latency at a zone's return if the accumulated sends yield, and does the new pacing drain the backlogs sooner? The same load per node on 12 relay machines answers that.
One shared machine cannot, because the cut-off generators and the returning nodes take the CPU time of the surviving nodes.

**Answer.** Half, 90% and all of the backlogs drained in 13, 22 and 33 s, and in a second run in 12, 16 and 21 s. A machine sent up to 245 MB/s. [sends-after-an-outage.md](sends-after-an-outage.md) has the latencies.
I was wrong that this size answers the question: with 24 machines to reach instead of 145, a relay machine has much more room.

# The final design

**Question.** With the new admission, shedding and pacing, which targets of the peak, its faults and the regional outage do 75 machines meet? One machine has too few cores for that rate.

**Answer.** The rate, the packets and every promise. **No latency target.** These hosts withheld more than in any earlier run of the whole workload: 0.7 cores of each relay machine on average, and 15% were slow seconds.

**Method.** 481c946a with thin LTO, one run each of `workloads/peak-faults.toml` without its ramp and of `workloads/regional-outage.toml`, on the same 75 and 70 machines. The peak had the peer thread, which was the default then and
[adds 5 to 8% of CPU time](event-loop-offloading.md). Both had the [later turns](sends-after-an-outage.md) that were reverted afterwards. They held 584 cores for 22 minutes.

| | Measured | Limit | Target |
|---|---|---|---|
| Peak: delivery p50, p99, p99.9, ms | 186, 1,958, 9,175 | The probe's 75, 438, 2,677 | A p99 of 876 |
| Refusals; slowest send | 2,974; 28 s | | 0; 3 s |
| Relay CPU per operation, µs | 374 | 90 | 300 |
| Packets per operation: relays + devices | 10.0 + 7.7 | 13 | 18: **met** |
| A silent machine: its devices' p99 in the first 20 s | Up to 8.5 s, and 3 s after 12 s | | 3 s |
| A power loss: recovery | A p99 of 23 s after 45 s, when the traffic ended | | 10 s |
| Outage: the last backlog drains | 77 s | 10: 64 GB at 83 MB/s per machine | 20 s |
| Outage: connected devices' acknowledgement p99 before, during and after it | 0.7, 1.3, 43 s | The probe's 225 ms before it | 250 ms |

The CPU time is 156 µs on the event loop, 60 in the peer thread, 99 in the I/O threads, 25 in the threads that apply, 15 for the WAL and 17 for the store.

| At the peak, in cores of 4 | Median | 90% | Highest | The slowest machine |
|---|---|---|---|---|
| Relay process | 0.74 | 0.87 | 0.97 | 0.61 |
| Sending and receiving outside it, mostly tunnels | 1.39 | 1.55 | 1.70 | 0.25 |
| Idle while waiting for the disk | 0.15 | 0.18 | 0.21 | 0.16 |
| Idle otherwise | 1.13 | 1.56 | 1.80 | 0.44 |
| Withheld by the host | 0.50 | 1.44 | 2.55 | 2.55 |
| Event loop: running; waiting for a core | 0.31; 0.24 | 0.36; 0.30 | 0.40; 0.36 | 0.26; 0.25 |

| Stage at the peak, ms | p50 | p99 | Slowest |
|---|---|---|---|
| Home commit | 59 | 1,311 | 46,137 |
| Forward, destination's commit and answer | 139 | 1,442 | 23,069 |
| Of each commit: replication | 51 | 426 | 15,729 |
| Round, with its writes | 0.3 | 13 | 410 |

| Phase, s | Half | 90% | Last |
|---|---|---|---|
| Generators create accounts | 23 | 26 | 30 |
| Generators age 158 M envelopes, over 22,000 checkpoints per node | 109 | 122 | 135 |
| Generators log in | 22 | 26 | 44 |
| 525 devices drain 300,000 envelopes each | 34 | 61 | 77 |
| Generators drain all mailboxes | 18 | 21 | 26 |

Before the peak, the last generator took 181 s to log in. It probably waited for a standby connection that a node near its limit of sockets refused, and that wait is now limited to 10 s.

**Why the last ones were last: slower machines.** The refusals fell into the first 30 s, while the cluster still adapted to a rate that had jumped from 0. The median second had a p99 of 1.2 s, and the best 0.5 s.
The machine that lost 2.5 cores shared its shards with one that lost 1.4, and their third full replica was among the four that lost power. Two slow machines thus had to lead those shards.

## What stands in the way

- **Room.** A machine needs 2.1 of its 4 cores at the peak, two thirds of that for its tunnel. One that loses over 1.5 cores is at or above its capacity, and a seventh of them did.
- **Load moves only among the three full replicas of a shard.** When two of them are slow, an idle machine elsewhere cannot help within seconds.
- **A zone's return doubles the surviving nodes' work.** They accepted 2,600 sends/s instead of 1,000, beside sending the backlogs and a minute of log, while the returning nodes accepted under 600 for 24 s. Up to 23 nodes were degraded, and their moves added logins.
- **Forwards are not admitted,** so an overloaded node's own devices bear its whole shortage.
