# Withdrawal of slow replicas

This is the design of version 0.2.0. [load-following.md](load-following.md) replaced its signals, its thresholds and its CPU probe.

## Problem

A node with a blocked disk or a CPU quota kept its leaderships and devices. With 12 nodes and 6,000 operations/s, the worst second's
delivery p99 was 30 s at 2% of a core, 10.7 s at 10%, 177 ms at 20%, and 7.1 s for a disk that was blocked for 12 s. Syncs that took 20 or
200 ms longer cost nothing visible, since the other two replicas commit. A blocked disk costs nothing either until 24 MiB wait for it.

## Signals

Only the chosen ones were built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Who measures | Each node, against the means that its peers report. A leader judges only silence | The leader's view of acknowledgements cannot judge the leader, and includes the network |
| CPU | The delay of timers that the thread's CPU time does not explain | Round time or lag also withdraws a node with a hot shard or a slower processor. That moves the load to the next node |
| Disk | A lower bound of the WAL latency, against the peers' upper bounds | The plain latency includes a whole round, so a busy node would seem to have a slow disk |
| Return | A probe: a sync per tick, or a second of spinning | A trial with real traffic delays users each time. An idle node meets any threshold |
| Disk threshold | 50 ms | At 20 ms the logins would cost more than the disk does |

## Results

Single runs of 12 nodes on 6 CPUs of a busy machine, so they are upper bounds. Each figure is the worst second's delivery p99, overall and
from 5 s after the fault.

| Fault | Withdrawal alone, 27,000 connections | With standby connections, 13,500 connections, 4,000 operations/s |
|---|---|---|
| 2% of a core | 6.9 s; 2.1 s, at 6,000 operations/s | 2.5 s; 74 ms |
| 10% | 1.2 s; 334 ms, at 4,000 operations/s | 207 ms; 44 ms |
| 20% | | 141 ms; 18 ms, without the return |
| Syncs 200 ms longer | | 58 ms; 45 ms |
| Blocked disk | | 107 ms; 58 ms |

Only the faulty node withdrew in these runs, once. With 2%, it needed 2.6 to 3.8 s for the three ticks of its own verdict, and seconds more for
its redirects. Its peers' election came first both times, after 1.7 and 2.5 s, and only standby connections move its devices in time. Such a node
sends often enough to postpone that election. A shorter timeout for a leader that reports stalls could help, and was not tried.

A node of six with half a core, at rates up to saturation, did not withdraw. Neither did any node in two runs of a shortened `overload.toml`.
Its latencies prove nothing: the overall p99 was 20 and 33 s with withdrawal, and 24 s in an adjacent run without, while the generators
lagged by 4 to 9 s.

## What failed

- **A fixed 3,000 redirects per second.** The first run with it had a p99 of 23 s and a generator lag of 4 s, on a machine too busy to prove the
  cause. The redirects now take the 2.5 s that the target permits.
- **A comparison with the present alone.** When compilers took most of the cluster's processors, each node was at some time four times slower than
  its peers. All 6 nodes withdrew in one run, and all 12 in another. An unfit peer now counts as infinitely slow, and the reported mean decays
  over 32 ticks instead of 4. In one similar run after that, 2 of 6 withdrew.
- **Silence as any peer's verdict.** A follower that is cut off would take its leader for withdrawn.
- **No verdict without a peer's report.** A node with 2% loses its peer connections for seconds, and that time counted toward its return.
