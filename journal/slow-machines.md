# Slow machines and congested devices at full size

**Problem.** On 75 machines the delivery p99 was 1.8 s, and 7.0 s on a day with more withheld CPU time ([time-budget.md](time-budget.md)). The two runs had different causes.
[load.md](../docs/load.md) has the resulting rules, and [load-targets.md](load-targets.md) the measured targets.

## Devices behind a full link

Both episodes of 50 s in the first run were on *generator* machines, which lost 40 to 60% of their CPU time. Each retransmitted 4,000 to 5,500 segments per second, and its sockets fell from 15,000 to
9,700 or 6,700. Its devices' pings timed out after 0.6 s, so they took over, timed out again, and began handshakes on the link that was full. Devices behind one office's link would do the same.

**Wrong guess.** The episodes had been attributed to a retry timeout of 30 s on slow relay nodes.

The traffic of `workloads/load/congested-devices.toml` for 30 s, one run each, side by side:

| A device whose ping is overdue | Timeouts | Last second with a p99 above 1 s |
|---|---|---|
| Takes over at once | 1,885 | 15 |
| Pings its standby connection, and takes over if that answers | 1,598 | 14 |
| **Reports it on the standby connection, and waits for `TakeOver` or 8 s** | 231 | 13 |

Under loss, one connection is often in a backoff while the other gets through, so a pong proves little. The standby's node knows whether the primary's has failed. That link is limited by bytes, of which a login
has few, so the p99 was 5.5 s in all three. On the 75 machines, whose tunnels are limited by packets, timeouts fell from 70,000 to 24,000 in 90 s, together with the next change and LTO.
The cost is that a silent failure of only the primary connection's path takes 8.3 s instead of 0.9 to notice, for a device that was just active.

## A move keeps both connections

A moved device had no standby connection for minutes. After the power loss one delivery took 58 s, which fits the keepalive of such a device. A move now swaps the roles of the two connections, which also saves
both handshakes for new standby connections, and the one for the return. Its gain was not measured by itself.

## Slow relay nodes

In the second run 12 to 18 nodes were degraded at all times, and sends waited 10 to 25 s on their neighbors. Without shedding the p99 was 38 s, so it is needed. The samples showed four faults:

| Observation | Cause | Change |
|---|---|---|
| A slow node accepted a third of its sends, with idle CPU time | Its acknowledgements took 400 to 700 ms with any window, and the budget was 200 ms. So the window shrank until the queue's fiftieth made up for it, at about 10 s | A budget of 800 ms while peers have room |
| Nodes shed 98% where 30% sufficed | A degraded node had a lower limit, and had room only below 7 ms | One limit, and room up to half of it |
| A node with a delay of 3 ms led nothing for 20 s, beside one with four leaderships | It led only with a whole share | It returns 8 times faster, and leads at once, beside a slow leader |
| A node handed over all leaderships at once | | One at a time, while it is slow |

In the simulator, 15 machines at 53% pause for 10% of the time. A fifth of them, others every 10 s, pause for 45% in pauses of 25 ms (`operation_weight = 50`). The figures are the delivery p99 in ms, by seed.
Runs diverge after any change, so differences below a factor of 2 decide nothing. The rows are from several builds.

| Policy | Seeds 0; 1; 2 |
|---|---|
| Before | 6,376; 4,671; 3,408 |
| The budget, without shedding | 3,430; 3,615 |
| The budget | 3,772; 2,852 |
| Also one limit | 598; 1,903, and on a later build 444; 1,032; 855 |
| Also the faster return, and no withdrawal | 2,866; 611; 501 |
| Also one handover at a time | 695; 467; 576 |
| **The landed rules, with the one below** | 551; 647; 498 |

With pauses for 50%, the budget by itself gave 3,314 and 1,673 instead of 4,606 and 4,918.

**The higher limit alone failed on real machines.** With the budget and that limit, one run had a p99 of 28 s. Twice as many nodes were starved as in the run before, which confounds it. But nodes with delays of 15 to 35 ms
accepted almost nothing beside idle peers, and took load back: their tunnels were starved, which the event loop does not show. A node whose sends wait 0.5 s for admission therefore has a limit of 10 ms, and no room.

| Rejected | Result |
|---|---|
| A node whose sends wait sheds to any peer whose sends do not | 10,189 and 2,367 ms against 3,314 and 1,673. The moves cost the busy receivers more than they saved |
| A window that grows by a quarter of its queue | 7,888 and 3,661 ms |
| A third as many moves, preferably over standby connections | 6,533 and 581 ms |

## Devices that are mostly idle

With 6,000 devices and 10 operations/s on each one-core machine, a quarter of the nodes stayed degraded. Moving a device cost more than it would receive in minutes, and the logins caused the next stalls.
Moves are now limited by the node's deliveries, and a withdrawal waits longer where they are few. With default settings, 45 such machines then had 2 to 6 degraded nodes, and a p99 of 91, 169 and 142 ms at 50, 100 and 150
operations/s each. A second run had 206 and 365 ms at the last two rates. Those runs had all of the changes above except the limit for waiting sends.

## Slow disks

An idle event loop has too few rounds for the lower bound of a sync's latency, so disks of up to 90 ms kept their devices. Of 240 simulated slow disks of 10 to 400 ms on one machine or zone, these missed their latency bound:

| Rule | Misses |
|---|---|
| Half of each tick's upper bound | 12 |
| A mean of the upper bound, once an entry has waited for a read | 21. The first such read is the late delivery |
| **That mean from 20 ms, on a node with devices** | 7, by at most 95 ms |

Four of those seven have disks of 13 to 21 ms; the others were not examined. A lower threshold would withdraw, and then evict, a node that merely has an older disk than its peers.
