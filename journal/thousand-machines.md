# 4 million accounts on a thousand cores

**Question.** Do 1,000 one-core machines, each with a relay node and 6,000 connected devices, carry 150,000 operations/s within a p99 of 250 ms, and does every promise
hold through a power loss and a zone's outage with 2,000 backlogs? That needs 1,000 cores, and the number of peers and shards that one node meets grows with the cluster.

No more than 500 machines were available. So the question went to 498 machines with two cores, two nodes and two generators each. Two cores absorb each other's bursts, and
half as many machines need fewer tunnels, so this is an easier test.

**Answer.** They acknowledge the full rate without a refusal, at a p99 of 406 ms. The limit of 250 ms holds at 100,000. The check is complete, with no violation in 711 M envelopes.
**The tail probably comes from the tenth of the machines that are saturated, the worst of them because their host withholds CPU time.** That run needed `sheds_for_delay = false` and a commit interval of 32 ms. [The last section](#the-final-design) has the newest one.

## Where the time went

Commit a88e4a76, one run, at 150,000 operations/s for 15 s. The cluster held 1,004 cores for 19 minutes, of which the run took 12.

| Delivery, ms | p50 | p99 | p99.9 |
|---|---|---|---|
| Measured | 80 | 406 | 5,341 |
| **Limit:** the probe, which has one hop where the grid has two | 14 | 71 | 189 |
| The probe plus the waits for two slots of 32 ms (computed) | 62 | 135 | |
| Of an acknowledgement: home commit | 32 | 139 | 557 |
| Of an acknowledgement: forward, destination's commit and answer | 70 | 524 | 2,097 |

| In cores of 2 | Median | 90% | Highest | The slowest machine |
|---|---|---|---|---|
| Two relay processes | 0.45 | 0.54 | 0.58 | 0.32 |
| Two generators | 0.22 | 0.27 | 0.42 | 0.42 |
| The tunnel's process | 0.27 | 0.30 | 0.33 | 0.30 |
| Other work, mostly the kernel's for packets | 0.36 | 0.43 | 0.49 | 0.21 |
| Idle while waiting for the disk | 0.02 | 0.03 | 0.06 | 0.00 |
| Idle otherwise | 0.52 | 0.79 | 1.16 | 0.04 |
| Withheld by the host | 0.12 | 0.34 | 1.15 | 0.72 |
| One event loop: running; waiting for a core | 0.20; 0.35 | 0.24; 0.54 | 0.26; 0.77 | 0.16; 0.77 |

An operation took 1,492 µs of relay CPU, 0.37 syncs, 10.1 peer writes, 15.4 packets and 15.4 KB on the network. On 45 machines it took 1,211 µs and 8.2 packets: with 63 grid peers, few forwards share a packet.

| Phase, s | Half | 90% | Last |
|---|---|---|---|
| Generators create 4 M accounts | 27 | 35 | 61 |
| Generators log in 6 M devices, with standbys | 35 | 44 | 61 |
| Generators preload 600 M envelopes | 53 | 66 | 89 |
| 2,000 devices drain 300,000 envelopes each | 15 | 49 | 93 |
| Generators drain 10 M mailboxes | 19 | 27 | 47 |

I computed no limits for these phases. In the rehearsal on 99 machines, most had no idle time during the logins and the final drain.

**Why the last ones were last: slower machines.** 43 machines had less than a tenth of their time idle, and 29 lost over a quarter to the host. The slowest had lost 19,000 of its 48,500 sockets
by the end of the step: its devices probably timed out, and their logins added to its load. A third of the backlogs' devices were still cut off for up to 15 s after their planned return, and then competed with their zone's logins.

**Left open.**

- Sends of 35 s, at the peak and around the partition. They match a timeout of 30 s in that build, which 9d71d43e has lowered to 4 s. That was not run at this size.
- The partition stalled a shard for 12 s. It took 7 s to reach all machines. On 45 machines the longest stall was 0.7 s.
- A device in the cut-off zone made about 20 logins in that minute that found no leader, 39 M in all.
- A delivery after the power loss took 173 s. Its restarted generator was probably still logging in when its zone was cut off.

## Devices on their shards' machines

An account's shard follows from the hash of its first entry, and every generator must know the ID of every account that it addresses.

| Option | Cost for each generator (computed) |
|---|---|
| Try seeds until the ID is on the right machine | 1,000 attempts with two key derivations: 50 ms for each of about 100,000 addressed accounts |
| The same with shared keys, so that an attempt is one hash | About 0.4 ms each, so 40 s |
| Each owner searches, and the coordinator distributes the results | 8 MB to each, so 8 GB from the coordinator |
| **Hash candidates in one order, and give each to the next account of its machine** | 4.2 M hashes and 16 MB |

The accounts of that last option share their signing keys. A device that reaches no replica falls back only on its machine's neighbors, and probes stay within 20 machines. Otherwise a partition would
connect every pair of machines, which ended the [earlier attempts](scaling-runs.md#1000-machines).

## A complete check

The earlier run lost 5 machines, and their generators' records with them. A generator now copies its journal to the memory of the next one before it confirms a batch. Through the coordinator, that would have been
about 15 GB (computed). In the last rehearsal one machine was destroyed and replaced during the preload, and the check was complete. The large run lost none.

The coordinator samples 996 nodes every 10 s instead of every second. Its last sample reached only 38% of the shards, probably because all generators reply at that moment.

## Rehearsals

All had one core per machine, and each row is one run.

**How long does each phase take, and what fails first?** On 99 machines with default settings and the grid, load shedding failed. At 10 operations/s per machine, a quarter of the nodes were degraded and a tenth withdrawn for
the whole run, and logins ran at three times the churn. The p99 at 25 operations/s was 11 s. A node that sheds a colocated device keeps the device's CPU time, and adds its handshakes and packets.
`node.sheds_for_delay = false` turns that off. Whether shedding would settle on such machines with remote devices is not known.

**Which settings leave the most room?** 99 machines without shedding, with 1,000 accounts each, for 10 s per rate, without a check:

| Commit interval and routing | p99 at 50, 100, 150 per machine, ms | At 150: p50, ms | Relay CPU, µs | Packets | Busy |
|---|---|---|---|---|---|
| 16 ms, grid | 101, 258, 471 | 48 | 1,420 | 12.2 | 73% |
| 48 ms, grid | 502, 385, 356 | 93 | 1,085 | 9.2 | 58% |
| 48 ms, direct | 360, 737, 872 | 93 | 1,014 | 10.4 | 58% |
| 48 ms, grid, three voters | 249, 504, 606 | 92 | 1,019 | 8.8 | 57% |
| 48 ms, grid, `peer_batch_delay` of 10 ms | 334, 385, 1,491 | 95 | 1,209 | 8.5 | 64% |

Only the interval matters for the CPU time. The p99 does not rank these rows: at nearly every step some machine lost half of its core to the host. I chose 32 ms as the middle, without measuring it here.

**Does the whole run pass with those settings?** On 45 machines it did, with a p99 of 254 ms at 150 operations/s per machine. A shorter run of a88e4a76 had 154 ms.

**Wrong guess.** From the packets, I expected 996 nodes to saturate well below 150,000 operations/s, and to keep 250 ms only up to 50,000.

## Default settings

**Question.** Now that a node moves devices only as fast as their traffic justifies, does shedding settle on one-core machines with colocated devices? 45 machines with the grid answer that,
and one machine cannot, since its nodes do not lose CPU time independently.

**Answer.** Yes, with 51cb5df9: at most 6 nodes were degraded. The p99 at 50, 100 and 150 operations/s per machine was 91, 169 and 142 ms, beside a probe of 41 ms. A second run had 206 and 365 ms at the last two rates.
It then had the faults at the full rate, with no violation and no refusal. The other machines' acknowledgements had a p99 of 336 ms in the power loss, 432 ms in the partition, and 12 s in the minute after it, when the
machines were 95% busy. The backlogs took 160 s. So the large run kept its faults at a fifth of the rate.

# The final design

**Question.** Do 1,000 cores carry 150,000 operations/s within 250 ms at default settings, without the sends of 35 s and the stall of 12 s? The number of peers that a node meets grows with the cluster.

1,000 machines were refused again, so the question went to 498 with two cores.

**Answer.** Default settings now hold the rate without a refusal, at a p99 of 434 ms. The longest stall is 2.1 s, and the check is complete, with no violation in 680 M envelopes.
**The target of 250 ms is missed, and sends of 26 to 28 s remain.** I did not find their cause. [The manual](../docs/scaling.md#4-m-accounts-on-996-nodes) has each step and fault.

**Method.** 481c946a with thin LTO, one run, which held 1,004 cores for 19 minutes. My schedule healed the partition after 110 s instead of 60, when the traffic had ended.

| At 150,000/s, ms | p50 | p99 | p99.9 |
|---|---|---|---|
| Delivery | 87 | 434 | 995 |
| **Limit:** the probe, which has one hop where the grid has two | 23 | 119 | 261 |
| Of an acknowledgement: home commit | 29 | 205 | 475 |
| Of an acknowledgement: forward, destination's commit and answer | 82 | 442 | 688 |

| In cores of 2 | Median | 90% | Highest | The slowest node's machine |
|---|---|---|---|---|
| One of the two relay processes | 0.23 | 0.25 | 0.29 | 0.16 |
| The other, two generators, the tunnel and the kernel | 1.09 | 1.23 | 1.34 | 0.65 |
| Idle while waiting for the disk | 0.03 | 0.05 | 0.11 | 0.03 |
| Idle otherwise | 0.33 | 0.58 | 0.85 | 0.08 |
| Withheld by the host | 0.28 | 0.68 | 1.29 | 1.08 |
| One event loop: running; waiting for a core | 0.20; 0.48 | 0.23; 0.61 | 0.26; 0.73 | 0.14; 0.61 |

| Phase, s | Half | 90% | Last |
|---|---|---|---|
| Generators create 4 M accounts | 24 | 34 | 69 |
| Generators log in 6 M devices, with standbys | 34 | 42 | 67 |
| Generators preload 600 M envelopes | 50 | 60 | 82 |
| 2,000 devices drain 300,000 envelopes each; a third start up to 57 s late | 16 | 88 | 134 |
| Generators drain 10 M mailboxes | 21 | 29 | 67 |

**What stands in the way: the machines are full.** They are 81% busy, and the relays have under a quarter of their cores. An event loop waits for a core more than twice as long as it runs.
The hosts withheld twice as much as in the earlier run, and the probe's p99 rose from 71 to 119 ms. An operation took 1,486 µs of relay CPU, 0.76 syncs and 17.6 packets.
