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

## What stands in the way

- **The first seconds.** A backlog builds for the 0.3 to 0.5 s before shedding starts, redirects cost the slow node CPU, and a handover repeats the unanswered sends and forwards. A p99 of
  100 ms throughout needs a start within about 0.1 s, which single pauses would trigger. Hedging at the device would avoid the wait instead.
- **A regression with `slow_cpu` on real nodes, which is not diagnosed.** On 30 nodes that shared 9 cores, at 9,000 operations/s, three nodes kept 12% of a core each, of the 20% that they used,
  and two of them shared a shard. The p99 was 1.6 s, and 12 s with an earlier build, against 256 and 479 ms for version 0.2.0. The nodes handed everything over in 3 s. But they stayed saturated,
  even one without devices or leaderships that needed 4% afterwards, while that node of version 0.2.0 fell to 4% at once. I guessed that withdrawal came too late, and restored the rule for a third of a core:
  they then withdrew after 1 s, and the p99 was 7.3 s, so it was dropped. The threads, each of which a stop wakes, are 25 against 23. With a period of 100 ms instead of 10, on a quieter machine where the quota
  hardly bound, the p99 was 40 ms against 53. Next, profile a withdrawn follower under `slow_cpu`.
- **A dead node in the simulator's load model.** With three nodes at 57%, a silent one gave latencies above 30 s, and that run did not finish once rounds were bounded. The rates of takeovers are not divided by `operation_weight`,
  which may be the cause. It is not diagnosed.
- **The controller** still splits a hot shard only after its own measurement, and does not use the share.
