# A node whose link is full

**Problem.** On 75 machines at 150,000 operations/s, a few nodes' tunnels carried less than they were offered. Their peers queued 64 MiB for them, and sends waited for minutes
([time-budget.md](time-budget.md)). `workloads/load/slow-link.toml` reproduces that on one machine: it gives one of 15 nodes about half of the bandwidth that it needs, for 20 s.

**Cause.** The node noticed within a second, and asked to hand over its leaderships. But a transfer needs a follower that acknowledges within a tick, and must end within three. Behind a full link
no follower seemed to keep up, so the node led for another 15 s. It also kept a tenth of its devices, because a network delay never caused a withdrawal.

**Decision.** A link that queues for 250 ms withdraws its node, as a stall of that length does. The followers elect a leader at the notice, and the leader steps down after five ticks without a transfer.

Each row is one run on a busy machine.

| Build | One node at 10 Mbit/s: p99, worst second | Five neighbors at 17 Mbit/s: p99 |
|---|---|---|
| Before | 7.6 s, 13.3 s | 12.2 s |
| Withdrawal, and one small batch after a stream's timeout | 0.21 s, 2.6 s | 13.4 s |
| Also a window for late streams | | 13.6 s |

The landed build has the withdrawal without the small batch. It passed a simulated test, and ran at full size, but this workload was not repeated on it.

## Several full links

**Problem.** In `workloads/load/slow-neighbors.toml`, five neighbors of 15 each lack about a tenth of their bandwidth, and have no one to shed to. A FIFO queue would reach a delay of 2 or 3 s. Instead their accepted
sends fell from 1,000 per second to almost none.

**Two wrong guesses.** A stream that repeated only 16 KiB at a timeout, and a window for late streams, each changed nothing (13.4 and 13.6 s above). The WAL bytes per operation had hardly grown, so repetitions seemed
innocent. But a repeated append never reaches a WAL, and the other causes hid each single remedy.

**Method.** A temporary patch counted each node's bytes per second: by kind of peer message, by kind of log command, and for appends by follower state and whether the entry had been sent before.
The cluster needs 15 MB/s of appends. When the limit ended, 285 MB that had waited in the senders' queues arrived at the five nodes.

| Cause | Measured during the fault | Remedy |
|---|---|---|
| raft-rs repeats its probe of a follower, with up to 512 KiB, at each heartbeat response. A new leader probes every follower | Up to 17 MB/s | A probe above 4 KiB has no entries |
| My own repair of a lagging paused voter rewound it, so that it got entries twice when it resumed | Up to 9 MB/s, with the repetitions after those probes | It rewinds only at a rejection |
| Log-only voters on the full links replaced full replicas on the full links | Up to 15 MB/s from the five nodes, with repetitions | [No optional copy](hedging-budget.md#full-links) for a voter that answers late |
| A shard that was silent for 0.75 s was probed through a follower, which then relayed all traffic of that pair of nodes for 10 s | 3 to 7 MB/s | No detour while the node's other messages arrive, or one of the nodes is overloaded |
| A stream repeated its queue after 1, 3 and 7 s, also if only its own log was slow | Up to three times the forwarded items in the five nodes' logs | A probe through both logs, and a repetition only if that overtakes a batch |
| A neighbor with a nearly full link has a short queue most of the time. So it took a third leadership, which it could not send, and each election was followed by the first cause | 22 to 28 of 30 shards served | Links' delays move load only at 10 times the peers' recent peaks |

Each row adds to the previous one, and is one run of a debug build unless it has several figures. No run had a violation.

| Build | Accepted sends/s in the last 10 s of the fault, of 3,000 | Delivery p99, s | Longest stall of a shard, s |
|---|---|---|---|
| 6fc72b2e | 1,950 | 18.4; 18.4 | 19; 19 |
| Probes of streams, and no hedge on an overloaded node | 2,050 | 17.0; 17.8 | 16; 17 |
| No repeated appends | 2,330 | 17.0 | 18 |
| A backoff for late log-only voters | 2,200 | 17.3 | 16 |
| No detour while messages arrive | 2,570 | 14.9 | 15 |
| Shedding at 4 times the peers' peaks | 2,560 | About 10 | 7.2 |
| **At 10 times** | 2,850 | 5.2; 5.1; 6.2 | 0.8; 0.7; 1.0 |
| No shedding at all, on the build without detours | 2,850 | 4.8 | 0.6 |

**One full link became worse.** The repetitions had also made its queue long enough for a withdrawal. Without them, the node at 10 Mbit/s kept 2% of its devices, and its transfers timed out for seconds: the p99 was 0.38 s, against 0.09 s at 6fc72b2e.
A withdrawal after 2 s of shedding with a queue of 80 ms did not suffice, with 2.2 and 2.4 s in two further runs. A degraded node now also withdraws when a transfer times out, which gave 0.06 and 0.46 s. The five neighbors then had 6.2 s in one run.

**On 996 machines** a88e4a76 had sends of 35 s. It gave unaccepted sends the timeout of 30 s whenever a replica was overloaded, which is the probable cause. That is now 4 s, and a grid takes its detours as before.

## What stands in the way

- Nothing slows the forwards of healthy shards, so a full node's own sends bear its whole shortage, and wait longer than in a FIFO queue. Admission would have to learn the destinations' delays.
- A node's signal is the least delay of its links. The long queues are in the senders' sockets of the busiest links, so a node with a full link often reports a few milliseconds.
- A withdrawn follower still receives every entry.
- A queue that moves to a backlog, at 4 MiB of stalled operations, is sent once more.
- An operation's log entries have 2.6 KB: the send 1.0, the forwards' bodies and recipients 1.0, batch headers and answers 0.4, and trims 0.1. So a shorter encoding gains at most a tenth.
