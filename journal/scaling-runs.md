# Runs on 10, 100 and 1,000 machines

`docs/scaling.md` has the method and the last figures. Unless stated, runs had 3 nodes and a generator per one-core machine, and the
figures below are at 15 operations/s per machine. Each is one run.

| Machines | Commit | Packets per operation | p50, ms | p99, ms | Outcome |
|---|---|---|---|---|---|
| 10 | 1b3622d | 118 | 17 | 93 | Whole run, no violation |
| 100 | 1b3622d | 148 | 40 | 2,671 | Collapsed after the power loss (`device-session.md`); stopped without a check |
| 10 | With drafts of 2b8fc25 and db930a2 | 82 | 17 | 69 | Ramp only |
| 100 | The same | 94 | 25 | 506 | The balancer moved most shards during the preload, some several times a minute, and one stream stalled for 30 s; stopped |
| 100 | 5d101e6, balancing off | 91; later 85 | 21; 19 | 424; 124 | Whole run, no violation |
| 100 | 0d94512, grid | 91; 90 | 18; 18 | 138; 94 | Stopped after two steps, without a check |
| 100 | e3d12e4 with a draft of f3dddc5, grid, 10 nodes per machine | 118; 125 | 36; 53 | 277; 369 | 60 s at the base load, no violation. The slowest machines were 98% busy, and the generators lagged by up to 346 ms |

## Where the packets went

Sent per second by one of 10 machines at 1b3622d, from `ss -ti`:

| Operations/s | Raft | Forwarding | Established devices | Logins and logouts |
|---|---|---|---|---|
| 15 | 678 | 76 | 701 | About 330, the remainder |
| 50 | 1,430 | 304 | 1,290 | |

We expected forwarding to be the problem at scale. It was a tenth of the packets at most. `sparse-traffic.md` and
`forwarding-at-scale.md` have what was done about the rest.

Three constants were then changed one at a time, for 30 s each, twice, within one run on 10 machines. None had an effect
above the noise, although I had named the first as a main suspect:

| Change | Packets/s per machine |
|---|---|
| None | 1,549; 1,705 |
| Trims wait 700 ms instead of 50 | 1,579; 1,544 |
| Progress waits 30 ms instead of 2 | 1,618; 1,597 |
| A Raft tick of 200 ms instead of 100 | 1,637; 1,586; 1,507 |

## The slowest machine sets the p99

In one sample of the 100 machines, idle time ranged from 0 to 71% and steal time from 0 to 50%. Some were saturated at
2,300 packets/s, at which others were half idle or more. An operation involves up to ten machines, so a few slow ones in a
hundred are enough for the p99. The first step after the logins was the worst of each run, so it now has a longer warm-up.

## The stall after the power loss

The five machines were chosen at random, and two of them were neighbors in the ring, so six shards lost two replicas for the
15 s of the outage plus up to 23 s of recovery. The reported stall of 39.5 s matches that. The benchmark reports only the
longest stall, so that run says nothing about the shards that kept a majority.

## One coordinator for 1,000 generators

Before any larger run, 1,000 generator processes with four accounts each ran on 10 machines. The coordinator took 560 MiB
and a fifth of a core, and the check passed.

## 1,000 machines

All attempts ran eb7a1f3 on 3,000 nodes with grid routing.

| Attempt | Population | Outcome |
|---|---|---|
| 1 | 4 M accounts | Sign-up in 289 s. With 6.0 M connections open, one device's login timed out, and the benchmark ended the run. About 22 machines lacked tunnels to some others |
| 2 | The same, without generators on those 22 | Sign-up in 241 s. Other machines' tunnels filled up during the logins; stopped |
| 3 | 120,000 accounts, with the planned rates and backlogs | Ran to the end; 5 machines were lost, so the check is incomplete |

The first failure was ours: every rehearsal had a complete network, so nothing had shown that one device in six million could
end a run. That is fixed (`distributed-benchmark.md`), but tested only on loopback. We had expected the tunnels to be slow at
this size, and not to fail for some pairs. Every generator connects to every machine, which is a million pairs.

Left open:

- The partition stalled a shard for 7.6 s, against 5.1 s on 100 machines and a target of 3 s. It reached the machines over
  about 13 s, and for that time the network was only partly divided. `partial-partitions.md` has a later
  reproduction on one machine, and the fixes.
- Stalls of 2.2 s without a fault, and of 3.6 s long after the partition. The latter interval may include the loss of two
  machines. At 2.5 operations per second and shard, one slow send can also make a stall by itself.
- After the partition, an operation took 72 packets instead of 55 for the rest of the run.
