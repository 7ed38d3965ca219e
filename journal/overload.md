# Admission control

## Problem

The first run of `overload.toml` (80,000 operations/s for 15 s, on 6 nodes and 6 cores) never recovered. Three minutes
later it had filled the disk with 46 GB: up to 3.7 GB of WAL and 6.3 GB of store per node, for about 1 GB of offline
envelopes per node.

Admission then had fixed limits: 512 sending connections and 16 MiB per shard for sends that were not yet accepted, and
8 MiB of outbox per destination. Sampling the nodes' status every 2 s showed the sequence:

| Seconds into the burst | Accepted per s | Operations in outboxes | Most unapplied entries | WAL, all nodes |
|---|---|---|---|---|
| 4 | 26,500 | 33,000 | 45 | 0.9 GB |
| 14 | 11,300 | 62,000 | 86 | 1.8 GB |
| 35 (offered: 8,000) | 6,800 | 143,000 | 462 | 5.0 GB |
| 57 | 1,900 | 162,000 | 584 | 6.9 GB |

The limits allowed seconds of queueing, and three mechanisms turn delay into work:

- Devices' acknowledgements wait in the same log. Once they miss `checkpoint_delay`, envelopes for online devices and
  the outbox are written to the store too. The store falls behind, and applying pauses.
- A forward stream without progress for 1 s is sent again, and the duplicates go through the destination's log.
- Sends without progress for 1.5 s are retransmitted, and devices ping and reconnect.

## Options

All figures are from a machine with a load average of 90 to 160 on 32 vCPUs, so only the shapes are meaningful.

| Option | Result |
|---|---|
| Smaller fixed limits | Not built. The right count is the completion rate times a delay, and that rate varies a hundredfold with the hardware and the fan-out |
| Refuse while the oldest operation is late | Not built. Between two refusal periods it admits everything that devices have queued, which is far more than one delay's worth |
| A window from Little's law, with a decaying allowance | No collapse: outboxes stayed at 1,100 to 3,200 operations, and the WAL at about 1 GB |

The allowance exists so that a stall of a few hundred milliseconds, or one device that pipelines 1,024 sends, causes no
refusal. Operations older than 600 ms stop counting; otherwise one unavailable shard would fill every window.

With the window alone, the relay refused 50,000 times per second, because 60,000 devices each retried after 100 ms
several times before their backoff grew. The I/O threads used 2.7 of the 6 cores, against 1.1 before the burst. Two
changes address that:

- The relay spaces the retry delays that it hands out, so that refused devices return at half the completion rate.
- A session halves its window of unaccepted sends at a refusal. Before, a busy device sent up to 1,024 sends again for
  each refusal, and the relay read and discarded all but the first.

Together they cut the refusals to about 9,000 per second; they were not measured separately.

One full run of `overload.toml` at commit d10f2bb, which also has the value log and round batching (load average 53),
acknowledged 36,000 to 51,000 operations in every second of the burst, without a violation. The devices' queues were
empty 8 s after the burst, and the delivery p99 was 20 ms in the next second. The largest node peaked at 461 MiB, which
includes its 10,000 connections. The capacity was not measured under the same conditions, so this does not establish the
target of 90% of it.

A full run of 4b00484 with thin LTO, on an idle machine, acknowledged 41,000 to 52,000 operations in each second of the burst.
The last capacity search on that kind of machine had found 31,500. The run had 392,000 refusals, a peak RSS of 368 MiB and no
violation, and the p99 was 22 ms again 9 s after the burst.

Under overload the order of service is random: in those runs, an operation waited up to 23 s and the worst p99 was 20 s. Giving
priority to the devices that have waited longest was not tried.

## Work, distance and order

That window counted a send to 5,000 accounts as one operation, took a delay above 200 ms for overload even if distance caused it, and served refused
devices in random order. [load.md](../docs/load.md#admission) has the rules that replaced it. Sends now wait on the node, which costs up to 64 MiB before the first refusal.

| Budget of the window | Result in the unit tests' model |
|---|---|
| 800 ms, falling to 200 ms while the node is saturated | 53% of the capacity at a distance of 550 ms: the budget fell faster than its effect showed |
| 200 ms above the delay without saturation, which decays under saturation | 61%: the same sawtooth, slower |
| **The same, decaying only while rounds take over 25 ms, and a send counts for 1 s instead of 0.6** | Over 90% up to 750 ms |

A minimum filter over the sends was rejected on paper: sends within one shard set it, and the loss of a near zone leaves it outdated.

With round trips of 30, 80 and 150 ms and the first zone paused at 4,000 operations/s, one run acknowledged everything without a refusal, at a p99 of 532 ms. Version 0.2.0 had acknowledged 2,400 a second.

**Windows from Little's law are not fair to each other.** A lane with a low rate keeps a small window. At 48,000 operations/s for 10 s and a goodput of 26,000, one node's queue was empty 11 s before another's, and the longest
wait was 19.5 s, against 8.4 s for a FIFO queue. A window now grows with its queue. A later build had a goodput of 38,000, so FIFO gives 2.6 s: its p99 was 3.3 s and its longest wait 4.5 s, without a refusal.
In the same workload version 0.2.0 had 170,000 refusals, a p99 of 7.0 s and a longest wait of 13.6 s.

**Large sends.** With 200 sends to groups of 5,000 and 7,800 direct ones in a second, version 0.2.0 gave the direct ones a p99 of 2,507 ms. With their own lane it was 177, 311 and 330 ms,
and the large ones took 3.0 to 5.6 s. The generators lagged by 30 to 54 ms. Pacing them at one per 100 ms and node made it worse, 205 and 631 ms with 5.8 and 8.5 s, and was removed: I assume that fewer deliveries
shared a write. Every replica applies a large send in one round, which would have to be divided to reach 100 ms.

## Pacing large sends

The same burst on a virtual machine with 32 cores, 13 of them for the generators, which then lagged by only 6 ms. Single runs, without a violation. Rates are work per second and node.

| Policy | Direct messages: p99, ms | The slowest large send, s |
|---|---|---|
| Only the window | 182; 147 | 5.4; 4.1 |
| A rate that rises while the loop's delay is below 10 ms | 127 | 4.9 |
| Below 5 ms | 153 | 5.7 |
| Below 2.5 ms, with 256 reads per round instead of 1,024 | 92 | 8.2 |
| A fixed rate of 35,000 | 66 | 11.2 |

The direct messages' delay follows the rate of the large ones, so the two targets leave a narrow range. I took 2.5 ms, but not the fewer reads, whose cost at saturation is unknown. Two later rules protect
steady traffic to large groups: pacing starts only when four windows wait, and the rate is at least an eighth of the waiting work. **That combination was not measured.** The paced runs had 1 to 15 refusals,
probably because the waiting sends filled half of the queue.

**Overload.** At 36,000 operations/s for 10 s, the goodput was about 21,000. The longest wait was 6.0 and 7.3 s in two runs, against 5.2 and 5.8 s that I computed for one FIFO queue from the acknowledged rates:
1.15 and 1.25 times. A window that grows by a fifteenth of its queue gave 1.3 times, and one that does not grow 1.4 times, with 2,258 refusals.
