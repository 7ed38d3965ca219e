# Load follows spare capacity

## Problem

At full size the tail came from the tenth of the machines that were slow at that moment, and kept their load ([time-budget.md](time-budget.md)).
[Withdrawal](withdrawal.md) was all or nothing, and needed a node to lose two thirds of its core. A node with half a core, or with a hot shard,
gave a p99 of seconds while `status` said `HEALTHY`. [load.md](../docs/load.md) has the rules that replaced it.

## The signal

| Question | Chosen | Rejected |
|---|---|---|
| CPU | The time-weighted length of rounds and stalls, whatever their cause | The busy share, which batching keeps near 75% at half of the capacity. Stalls that CPU time does not explain miss a hot shard |
| Network | Transit time above its minimum, if all links of a node have it | One link does not show which end is slow |
| Who moves a device | The slow node redirects it, over its standby connection if the replicas have similar room | A takeover that the receiver requests reaches only devices with a standby connection, which a moved device lacks for a while |
| Return | Real devices, a few at a time, and the leaderships last | The CPU probe showed that a quota was gone, but not how much load fits |

A round takes about its fixed cost divided by the spare share of the core. So 1 ÷ delay estimates a receiver's room, but a delay says
little about how far an overloaded node is above its capacity. The flow therefore follows the ratio of the two delays, and ends as the receiver fills.

## Policies

In the simulator, 3 of 30 machines lose 60% of their CPU at second 1 (`rate_per_node = 170`, `operation_weight = 30`, seeds 0, 1 and 2). The delivery p99 is 51 ms before
that, of which the commit interval takes most. The variants changed the constants of `load_share.rs`. No run had a refusal or a violation.

| Policy | Worst second's p99, ms | Seconds above 100 ms, of 11 |
|---|---|---|
| Nothing moves | 6,451; 7,722; 3,313 | 11; 11; 11 |
| Only devices move | 598; 1,083; 395 | 10; 7; 3 |
| Leaderships leave below a share of 50% | 529; 785; 360 | 4; 4; 4 |
| **Leaderships leave below 80%** | 822; 856; 553 | 4; 4; 3 |
| 90% of the load leaves at once | 317; 663; 270 | 6; 6; 2, with a relapse in two seeds |

With 20 slow machines of 200, on the grid and at 42% utilization, the chosen policy had a worst second of 238 ms and four above 100 ms. 1,000 machines were not run.

Shedding everything has the lowest peak where many peers are half idle, and floods the receivers where they are not. With one of three machines at half speed and 57% mean
utilization before, an earlier build of it stayed above 6 s for 35 s, while proportional shedding reached 64 ms after 17 s. Between 50% and 80% the runs do not decide. I took 80%
because that three-node case was below 100 ms after 10 s instead of 14, and because `status` then names a node with half a core, which sheds 25 to 40%.

## On real processes

Three nodes on three cores at 14,000 operations/s, with 15,000 connections. Single runs on a busy machine, whose capacity varied by half between them.

| Case | Version 0.2.0 | This design |
|---|---|---|
| A busy process shares one node's core | p99 403 ms, with seconds of up to 1,950 ms and 3,171 refusals | Up to 664 ms in the first 3 s, and then 30 to 90 ms. No refusal or relapse. `status` names the node |
| One shard has 80% of the accounts | p99 709 ms, and 5,586 refusals | 25 to 46 ms from the second second on |

With two nodes of this version and one of 0.2.0, at 11,000/s, the first case had 557 ms for 2 s, and then 24 to 56 ms except for two seconds of up to 168 ms.

At 22,000 operations/s, in a run that was above the capacity before the fault, the first case did not recover, and the second had 31 to 305 ms after 8 s.

## What failed

- **A rate that followed only the node's own delay.** The share reached 0 in a second, long before the redirects took effect. The node then idled at 17% of a core while its
  peers had a p99 of 100 to 1,500 ms.
- **No load for a node that has shed.** With a hot shard, the first node emptied itself, the second was overloaded in turn, and then the third. Such a node now takes load slowly.
- **Withdrawal at a delay of 200 ms.** I assumed that no backlog explains it. Without deliveries that coalesce, rounds reach 280 ms within 0.8 s at 1.5 times the capacity. Only a stall
  between rounds counts now.
- **Room below the peers' median.** At 35 ms beside peers at 40, a node took its load back and relapsed.
- **Transit times by the wall clock.** A step of two peers' clocks withdrew a healthy node in the simulator. Messages now carry a monotonic time, and the network never withdraws a node.
- **Shedding only to a receiver.** A hung disk then kept its devices beside busy peers, and beside those of version 0.2.0.
- **Reports only with other messages.** When all nodes got a CPU quota at once, one shed 6% to peers whose reports were 0.3 s old. A node that becomes slow now says so at once.
- **Both leaderships in one tick.** They went to the same peer.
- **Unbounded rounds in the simulator.** It took every input at once, so rounds of 2 s caused timeouts and login storms that the relay's limits prevent.

## The regression with `slow_cpu` was the fault's own cost

On 30 nodes that shared 9 cores, three nodes with a quota of 12% of a core gave a p99 of 1.6 to 12.7 s, and stayed saturated after they had shed everything. The time budget showed
that threads with nothing to do, such as `signals`, each took 0.26% of a core on those nodes. `SIGSTOP` and `SIGCONT` wake all 27 threads, which at 100 pauses a second took 6 to 12%:
the whole quota. A node that was once throttled thus stayed so. Version 0.2.0 escaped because it withdrew before that. With only the event loop and the I/O and WAL threads charged,
the same build had a p99 of 158 ms, with 300 to 500 ms in the first 2 s of each fault. The guesses about followers that apply, transfers and the commit interval were all wrong.

The simulator had a similar flaw. It multiplied a handshake's cost by `operation_weight`, but let nodes offer 50 standby connections a second as before, which saturated each receiver.
Its `moving-slowness.toml` therefore never recovered. The rates are now divided by the weight. A handshake is still one lump of 16 ms there, so the simulator overstates what moves cost a receiver.

## On 75 machines

At 150,000 operations/s the first design helped, with a p99 of 22 s against 126 s, but at 30,000 it hurt: 2.9 s against 179 ms. The nodes' delays in each second showed why.

| Observation | Change |
|---|---|
| The typical delay was 3 ms, and episodes of 10 to 20 ms came and went within seconds. A node became degraded every 2 s | The limit is 8 times the peers' typical delay. The time above it grows with the devices that would move |
| The p99 was 11.6 s, but 1.0 s for devices that were connected. There were 1.5 M redirects, and the logins' p99 was 22 s | `Move`: the device opens the new connection first. A redirect also forbade the standby connection whenever a third replica was busy |
| Nodes stayed empty for minutes at a delay of 1 ms, since any episode within 10 minutes counted as a relapse | Only one within 5 s of a rise does. The first wait is 4 s, and a returning node is an ordinary receiver |
| Neighbors shed one after another | A node beside a shedding peer waits twice as long |

Scattering the placement was rejected on paper. A node's two shards already have four different followers. More peers would mean more WAL syncs per follower, and more pairs of nodes whose loss stops a shard.

Simulated policies, with 15 machines at 35% that all pause for 15% of the time in pauses of 10 ms. Slow machines pause for 60%. The figures are the delivery p99 in ms, for seeds 0 and 1.

| Policy | One slow machine, another every 2 s | Two, for 20 s |
|---|---|---|
| Nothing moves | 313; 283 | 436; 345 |
| The first design | 249; 221 | 146; 142 |
| A limit of 6 times the typical delay, at most 10% of the load per tick | 571; 226 | 227; 187 |
| 4 times, and 20% per tick | 408; 922 | 211; 168 |
| A later build, seeds 0 to 2: nothing moves | 261; 320; 240 | 488; 287; 672 |
| 5 times, and 20% per tick | 511; 333; 493 | 318; 209; 166 |
| **8 times** | 362; 208; 304 | 224; 249; 208 |

So the simulator does not show a gain for the new rules: its handshakes never fail or wait, and it charges a move for two logins. The choice rests on the 75 machines.

A start after two ticks, with a fifth of the load per tick and no regard for shedding peers, spread from one slow machine to 10 of 12 within a second, in the simulator before the correction above.

## A short pause

A leader already asks its other follower after twice the usual time of a quorum, at most 25 ms. For the grid, each stream waited 150 to 600 ms before it took the other corner.
A late answer alone does not tell a paused intermediate node from a slow destination, but that node's silence does: it passes on the messages of 2√N others. So commit 8a6feb32 let one
stream that was twice as late as usual mark it for all destinations, until its next message. With one paused node, forwarding then stalled for less than 150 ms. But on 36 simulated machines at 150 operations/s
that each paused for 1% of the time, for 150 ms on average, the p99 rose from 107, 141 and 118 ms to 209, 177 and 222, so it was removed. That is not diagnosed. At this rate a healthy
intermediate node is often silent, and each change of path holds for 0.5 s at the destination and can reorder answers.

## The cases at their stated loads

Single runs on a virtual machine with 32 cores, of 5b37f7d6 and of a build with a limit of 5 times the typical delay, which I raised to 8 afterwards. The host withheld up to a fifth of the
CPU time, in varying amounts. A ramp in steps of 4 s gave three nodes a capacity of 12,000 operations/s, two of them 11,000, and 30 nodes on 20 cores 55,000. The first is low: that
ramp had a p99 of 71 and 80 ms at 15,000 and 18,000. No run had a refusal or a violation.

| Case | Before: p99, ms | After |
|---|---|---|
| Moving slowness, 33,000/s | 87, with four seconds of 164 to 205 | 56, with two seconds of 129 and 168 |
| The same with a start after two ticks and 2.5 times the gain, on a quieter host | | 41, and no second above 84 |
| A dead node, 11,000/s | 163 | 96 |
| Half a core, 11,000/s | 221; 184. Worst second after 5 s: 115; 122 | 123; 94. Worst second after 5 s: 204; 123 |
| A hot shard, 10,200/s: worst second after 30 s | 61 | 50 |
| A login storm, 6,000/s: connected devices; sockets per login | 51; 1.00 | 48; 1.00 |

The faster variant was not adopted, since nothing measured it under jitter. With half a core, the shorter wait before a return makes the node take its leaderships back and hand them over again:
9 and 11 elections in 30 s, against 3.

## What stands in the way

- **The first seconds.** A backlog builds for the 0.3 s or more before shedding starts, and 6,000 devices take 1 s to move. A p99 of 100 ms throughout needs a start within about 0.1 s,
  which single pauses would trigger. Hedging at the device would avoid the wait instead.
- **Leaderships return too early** to a node that needed to shed only a little. They could wait for a further return delay after the share is whole.
- **A paused intermediate node** still costs each stream 150 to 600 ms.
- **The new rules have not run on separate machines** at the time of writing.
- **A moved device has no standby connection** for up to minutes, since a node opens 50 a second. It could keep its former primary connection as that, which would also make its return free.
- **The controller** still splits a hot shard only after its own measurement, and does not use the share.
