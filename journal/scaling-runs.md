# Runs on 10, 100 and 1,000 machines

[thousand-machines.md](thousand-machines.md) has the later runs. Unless stated, runs had 3 nodes and a generator per one-core machine, and the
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

## Results before version 0.1.0

Each machine had one core, 3 nodes and a generator whose devices connected over the network. The faults ran at 15 operations/s per machine.

The machines were AMD EPYC virtual machines whose traffic passes through tunnels on their own core. A packet costs each
end over 100 µs, and the slowest machines had about half the speed of the fastest. Each row is one run. Packets are all
that the machines sent, including keepalives, logins and bare TCP acknowledgements. Clock errors were below 7 ms.

### The base load

| Machines | Routing | Commit | p50, ms | p99, ms | Relay CPU per operation, ms | Packets per operation | Busy: mean, most |
|---|---|---|---|---|---|---|---|
| 10 | Direct | A draft of db930a2 | 17 | 69 | 7.6 | 82 | 48%, 58% |
| 10 | Grid | 5d101e6 | 16 | 66 | 7.6 | 84 | 47%, 61% |
| 100 | Direct | 5d101e6 | 21; 19 | 424; 124 | 9.4; 9.0 | 91; 85 | 55%, 93% |
| 100 | Grid | 0d94512 | 18; 18 | 138; 94 | 8.4; 8.5 | 91; 90 | 54%, 89% |
| 100, with 10 nodes each | Grid | A draft of f3dddc5 | 36; 53 | 277; 369 | 11.7; 12.1 | 118; 125 | 72%, 98% |

Two values are two intervals of 30 s, the first right after the logins. The target is a p99 of 100 ms: 100 machines met it in one
interval of four, because their slowest were nearly saturated. The two 100-machine rows differ in more than routing, and the
grid's run was stopped before its check. The relay used 11 to 14% of a machine and the generator 5%; the rest is the tunnels
and the kernel. About 800 packets/s per machine do not depend on the rate.

With 10 nodes per machine, the same load takes 40% more relay CPU and a third more packets, since each node sends its own
heartbeats and batches less. That run had no violation in 945,085 envelopes, and a peak RSS of 52 MiB per node. Run as few
nodes on a machine as its cores and its limit of open files permit.

### Direct and grid routing, on one machine

All nodes and the generators share 8 cores, with the data on tmpfs and 40 accounts per node. Packets are all TCP segments. Each
row is one run, and 300 nodes nearly saturate the machine. Direct routing is the default below 200 nodes, and the grid from there.

| Nodes | Operations/s per node | Packets per operation: direct, grid | Relay CPU per operation, ms | p99, ms |
|---|---|---|---|---|
| 30 | 50 | 27.8, 29.7 | 2.57, 2.86 | 13, 13 |
| 100 | 15 | 34.9, 39.0 | 3.48, 3.58 | 56, 50 |
| 300 | 3 | 63.5, 58.3 | 6.96, 6.89 | 410, 210 |

### Higher rates, on 10 machines

| Operations/s per machine | p99, ms: direct, grid | Relay CPU per operation, ms | Packets per operation | Busy |
|---|---|---|---|---|
| 30 | 75, 90 | 5.1, 5.4 | 52, 55 | 58%, 62% |
| 50 | 147, 174 | 3.7, 3.8 | 44, 47 | 73%, 79% |
| 75 | 233, 244 | 2.6, 2.6 | 39, 40 | 91%, 91% |
| 100 | 610, 412 | 1.8, 1.9 | 37, 36 | 97%, 95% |

The highest rate within 250 ms is 75 per machine, half of the target's 150. The bottleneck is the CPU that packets take.
On 100 machines, the only complete run ended its ramp at the first step.

### Faults

| | 10 machines (1b3622d) | 100 machines (5d101e6, balancing off) | Target |
|---|---|---|---|
| Longest stall after the power loss | 2.2 s | 39.5 s; six shards lost two replicas | 3 s with a majority |
| Longest stall in the partition | 2.4 s | 5.1 s | 3 s |
| Longest stall after the zone's return | 5.3 s | 4.3 s | |
| Delivery p99 in the minute after the return | 53 s | 70 s; 4.2 s between connected devices | 250 ms |
| The same in the next 70 s | 159 ms | 20 s; 223 ms between connected devices | 250 ms |
| Longest drain of a backlog | 77 s | 132 s | 300 s |
| Violations | 0 in 6.8 M envelopes | 0 in 64.3 M envelopes | 0 |

A machine logs in about 100 devices per second, so a zone's devices need a minute or more to return, during which the machines
are saturated. The devices of a failed machine stop with it, and their waiting counts as latency.

**Both partitions above, and the one on 1,000 machines, predate the changes that shorten these stalls**, and were not repeated.

### A gradual partition, on one machine

```sh
sudo RUVO=target/release/ruvo scripts/partition-run grid 13 1 OUTPUT_DIRECTORY    # routing, spread in seconds, seed
```

The script runs 12 such machines in network namespaces, each with 200 accounts. Each machine starts to drop the packets
between one zone and the rest at a random time within 13 s, as in the run on 1,000 machines. The figures cover the devices of the
other two zones. The runs are listed for the grid and then for direct routing. None had a violation.

| Build | Longest stall, s | Slowest send, s |
|---|---|---|
| Without the changes, seeds 1 and 2 | 5.2; 3.4; 4.2; 4.9 | 11.5; 10.6; 11.9; 11.5 |
| With them (a draft of 4b00484), seeds 1 and 2 | 2.9; 2.6; 2.7; 2.5 | 8.0; 4.0; 5.9; 5.6 |
| With them (1615b6d), seed 3 | 4.4; 3.4 | 4.4; 9.9 |

**A gradual partition can thus still exceed the 3 s**, because a send can meet several failures in turn. It also waits while its leader keeps a follower but has no path to a recipient's
shard. With a spread of 0 s, one run stalled for 1.4 s, and its slowest send took 1.5 s.

### 1,000 machines with 3% of the population

Two attempts with the full population created their 4 M accounts, in 289 and 241 s, but did not finish the logins: some
machines could not reach some others through the tunnels. They have no traffic figures.

The third had 120 accounts and 0.3 logins/s per machine, so 180,000 connections, on 3,000 nodes with grid routing (commit
eb7a1f3). 998 machines ran a generator, and the coordinator's had 8 cores. With few connections the machines had much less to
do, so these figures do not show that the targets are met, and are not comparable with those above.

| Operations/s | p50, ms | p99, ms | Relay CPU per operation, ms | Packets per operation | Busy: mean, most |
|---|---|---|---|---|---|
| 15,000 | 16 | 50 | 6.5 | 54 | 41%, 81% |
| 30,000 | 20 | 93 | 5.0 | 47 | 59%, 94% |
| 50,000 | 61 | 215 | 3.5 | 44 | 81%, 99% |
| 75,000 | 168 | 449 | 2.2 | 40 | 92%, 100% |

The highest rate within 250 ms is 50,000 operations/s, a third of the target, and the machines' CPU is the limit. The longest
stall in these steps, without any fault, was 2.2 s.

| At 15,000 operations/s | Longest stall | Delivery p99 | Between connected devices |
|---|---|---|---|
| Power loss on 50 machines for 15 s; every shard kept a majority | 1.4 s | 4.6 s | 70 ms |
| Seconds 120 to 170: the partition, which took effect from about second 150 | 7.6 s | 44 s | 35 s |
| Seconds 170 to 230: it ended at about second 191; the backlogs returned at 170 | 4.8 s | 28 s | 8.0 s |
| Seconds 230 to 300 | 3.6 s | 88 ms | 80 ms |

The 2,000 backlogs of 300,000 envelopes drained in at most 83 s. There was no violation in 684 M checked envelopes, but **the
check is incomplete**: 5 machines were lost for good, 2 of them during the traffic, and their devices' records with them.
When the traffic had settled, 6,997 envelopes for online devices had not arrived; the lost generators' unsent operations count
among those.
