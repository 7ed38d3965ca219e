# Faults and storms on real processes

Each column or row is one run on 6 nodes, with the relay on 6 vCPUs and the generators on 8. Compilers and simulations
saturated the machine's other 18 vCPUs and shared its disk (load average 44 to 116). The generators were the bottleneck
during mass reconnects, so latencies are upper bounds. No run in the tables had a violation.

## `failover.toml`

12,000 operations/s, 60,000 connections, 19.9 M envelopes checked per run. Run 1 had an I/O thread per node. Run 2 is
commit d10f2bb, where the nodes share the cores without one, and round batching is on.

| Fault | Stall, ms: run 1; run 2 | Target | Ready after the fault's end, s | Seconds with a delivery p99 above 0.5 s |
|---|---|---|---|---|
| Kill | 327; 383 | 1,000 | 2.5; 2.3 | 1; 3 |
| Pause, 5 s | 1,114; 1,151 | 2,000 | 0; 0 | 6; 8 |
| Partition of a zone | 1,899; 1,861 | 2,000 | 0.1; 0.1 | 5; 6 |
| Reboot of a zone | **1,523**; 927 | 1,000 | 3.7; 2.2 | 6; 8 |
| Wiped disk | **1,083**; 652 | 1,000 | 10.0; 11.5 | 3; 4 |
| Old disk | 491; 518 | 1,000 | 14.9; 16.5 | 1; 2 |
| Corrupt disk | 477; 542 | 1,000 | 14.0; 13.8 | 2; 2 |

While the wiped node caught up, the worst second's p99 was 108 ms in run 1 and 201 ms in run 2, against a target of
100 ms. Run 2 also had seconds of 100 to 170 ms without any fault in progress.

Shards recover quickly; devices do not. A failed zone drops 20,000 connections, and the remaining nodes log in 5,000 to
12,000 per second. Connections timed out 84,000 and 89,000 times per run, and each timeout wastes the device's share of a
handshake. A device that only receives notices a paused node at its next keepalive, so its envelopes wait for the pause
to end.

## `storm.toml`

| Run | Drain of 20 x 300,000, s | Of 1,000 x 2,000, s | p99 in the 3 s before the crash, ms | In the 3 s after it | In the next second | Stall, ms |
|---|---|---|---|---|---|---|
| 1: full | 7.0 | 2.0 | 279, 252, 216 | 2,343, 1,417, 410 | 46 | 763 |
| 2: shortened; short catch-ups first; paced handshakes in the generator | 6.8 | 2.5 | 295, 257, 201 | 1,507, 528, 114 | 63 | 417 |
| 3: shortened; paced backlog reads in the generator; no I/O threads | 7.2 | 1.6 | 387, 246, 101 | 2,900, 1,843, 1,040 | 95 | 302 |
| 4: full, the binary of run 3 | 11.0 | 3.6 | 602, 356, 1,057 | 4,194, 3,031, 2,146 | 1,114 | 678 |

The drain target of 15 s holds. **The target of a live p99 within 100 ms is missed** while the devices return, and in
the second of the mass disconnect (130 to 240 ms).

- The first guess was the catch-up queue: a returning device's one page waited behind a page of each of 170 backlogs per
  node. Short catch-ups now go first. That changed nothing measurable here (run 2).
- The second guess was the generator, which read all of its backlogs in each tick. Pacing them did not help either.
- Sampling the threads in run 4 showed 5 to 5.6 of the relay's 6 cores busy: 4,000 logins/s, up to 1.2 M catch-up
  envelopes/s, and 1.2 to 1.4 cores in store reads. Catch-up has a memory budget but no CPU budget. The drain has time to
  spare, so the next attempt is to hold back backlog pages while logins wait.

## Generator

In run 1 of `failover.toml`, a generator started all of its reconnects at once, and their handshakes timed out in its own
queue. It now continues handshakes for at most 0.5 ms per tick, and starts new ones only when none is ready. In a short
run with only the zone's reboot and a partition, the reboot then stalled for 348 ms and 514 connections timed out. The
timeouts returned in run 2; the cause was not isolated, since the relay's threads and the machine's load had changed too.

## Wide workloads

`hot-accounts`, `large-groups`, `large-bodies`, `device-headers`, `idle-churn`, `slow-readers` and `expiry` ran only at
an eighth of their rate or less, with 1,500 to 5,000 accounts, on 3 nodes and saturated cores, and had no violations.
Their rates are estimates from the roofline. `steady-state.toml` has not run.

## On an idle machine

Commit c6f8fe5, with the generators on 26 cores. No run had a violation.

| `failover.toml` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Stall after a kill, ms | 342 | 716 | 292 |
| Pause | 1,233 | 1,168 | 1,287 |
| Partition of a zone | **2,246** | **2,081** | **2,229** |
| Reboot of a zone | 707 | 688 | 617 |
| Wiped; old; corrupt disk | 658; 551; 559 | 546; 434; 682 | 498; 609; 257 |
| The wiped node is ready after, s | 10.7 | 9.6 | 9.5 |
| Seconds with a p99 above 100 ms between its restart and then | 2 (169 and 108 ms) | 0 | 0 |

The partition missed its 2 s in every run. raft-rs checks a leader's quorum once per lease, so an isolated leader stepped
down after one to two leases, and its devices were redirected only 400 ms after that. The leader now counts the ticks
without a quorum itself, and steps down after one lease. With only that fault, one run each: 2,291 ms before and 1,543 ms
after.
The whole workload then stalled for 1,441 ms at the partition (one run; `docs/performance.md` has the rest).
