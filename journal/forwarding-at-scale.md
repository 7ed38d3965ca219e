# Forwarding at scale

## Problem

Forwarding is all-to-all. With 3,000 nodes and 150,000 operations/s, a node sends 125 batches and 125 answers per second,
spread over 3,000 peers, and on a one-core machine a packet costs over 100 µs. The design expected a grid with 2√N peers
per node to restore batching.

**The arithmetic says that it cannot.** With two hops a node sends 500 messages per second over 110 links: one per link in
220 ms. A delay of 45 ms per hop would merge a fifth of them. Three hops, or a grid of machines instead of nodes, come out
about the same. What the grid does save is connections: at 15,000 operations/s, a pair of nodes talks once in two minutes,
so about a third of all direct forwards would start with a TLS handshake.

## Measurements

`ruvo bench` with the reference mix and 40 accounts per node, with all nodes and the generators on one 8-core machine and
the data on tmpfs. Packets are all TCP segments in the network namespace over 13 s, including those of devices and Raft.
CPU is the relays'. Each row is one run.

| Nodes | Operations/s per node | Routing | Packets per operation | CPU per operation, ms | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 30 | 50 | **Direct** | 27.8 | 2.57 | 3.6 | 13 |
| | | Grid | 29.7 | 2.86 | 4.1 | 13 |
| | | Grid, 20 ms batches | 27.6 | 2.68 | 14.3 | 46 |
| 100 | 15 | **Direct** | 34.9 | 3.48 | 7.8 | 56 |
| | | Grid | 39.0 | 3.58 | 7.4 | 50 |
| | | Grid, 20 ms batches | 38.3 | 3.72 | 26.6 | 63 |
| 300 | 3 | Direct, after 40 s | 63.5 | 6.96 | 41 | 410 |
| | | Direct, after 100 s | 66.8 | 7.52 | 59 | 430 |
| | | **Grid** | 58.3 | 6.89 | 31 | 210 |

The rows with 300 nodes nearly saturate the machine. We expected direct routing to win there too once its connections were
open, and did not isolate why it does not. It has 90,000 sockets against 7,500, and had 20 to 25 elections against none.

On one-core machines with 3 nodes each, one run per cell, as packets per operation, CPU per operation in ms, and p99 in ms:

| Nodes | Operations/s per machine | Direct | Grid |
|---|---|---|---|
| 30 | 15 | 82, 7.6, 69 | 84, 7.6, 66 |
| 30 | 50 | 44, 3.7, 147 | 47, 3.8, 174 |
| 300 | 15 | 91, 9.4, 424 and 85, 9.0, 124 | 91, 8.4, 138, on a later commit |

**Direct routing is the default below 200 nodes, and the grid from there.** The limit is simply between the two measured
sizes. Batching is off: it saves little, as computed.

### Overload

At 5 operations/s per node, 300 nodes overload the 8 cores (this run was on a disk, with an earlier commit). The grid had a
p99 of 0.8 s. Direct routing collapsed, with a p99 of 76 s, 979 elections and 1,062 handshakes per node for 299 peers: a
slow node missed `peer_timeout`, and each of its peers then dialed it again. A silent on-demand link is now reported but
kept, and `TCP_USER_TIMEOUT` closes it if the machine itself is gone. That load was not repeated with the fix.

### Faults

36 nodes at 400 operations/s on a busy machine, one run each, without a violation. The longest stall, in ms:

| Routing | Kill | Pause | Partition of a zone |
|---|---|---|---|
| Direct | 219 | 1,027 | 1,803 |
| Grid | 245 | 1,044 | 1,659 |

## Packets that had nothing to do with routing

On one-core machines, forwarding was a tenth of all packets, and Raft half. These changes, together with those in
`sparse-traffic.md`, took 10 machines from 118 to 82 packets per operation, and 100 machines from 148 to 94. They were not
measured separately.

| Change | Reason |
|---|---|
| A trim waits 1 s for another entry instead of 50 ms | On a quiet shard, nearly every acknowledgement was an entry of its own |
| Progress waits while other answers are outstanding | One entry per operation instead of one per destination |
| A stalled source asks one follower, with backoff, after a timeout that follows the load | It asked all three replicas 20 times a second, which drove a slow machine into saturation |
| No keepalive answers an answer | It was two of a forward's six packets |

Delaying the TCP acknowledgement of a request until its answer was measured alone: 36.3 against 34.9 packets per operation
at 100 nodes, one run each.

## Idle cost

The mean or median node in the 13 s that follow 15 s of traffic, with 60 connected devices per node (300 with 3 nodes):

| Nodes | CPU | Packets per second | Anonymous memory, MiB |
|---|---|---|---|
| 3 | 1.7% | 57 | 21.4 |
| 30, direct | 1.2% | 48 | 18.2 |
| 300, grid | 0.8% | 48 | 18.2 |

The CPU time falls with the size, presumably because a busier machine wakes from idle less often.

**An empty outbox queue needs no state.** Each replica kept the progress of every destination, for the batch's
`previous_position`. But the position before a queue's first item says the same: everything earlier for that range is
committed. So queues exist only while they have items, and a checkpoint stores only those. Routes likewise start as a guess
from the map, and expire. The remaining growth is in `docs/architecture.md`; those sizes are computed from the types.

## Design of the grid

| Question | Choice | Rejected |
|---|---|---|
| Columns | One zone each, so that a path needs no third zone | By node ID: a lost zone would break a third of the paths between the other two |
| Which corner | The same in both directions, by the parity of the two IDs | The origin's row: answers would take other links, and carry no TCP acknowledgement. The lower ID's row: the first rows would relay twice their share |
| A broken second hop | The intermediate node answers `Unreachable`, and the origin changes the path | Rerouting at the intermediate node with a hop limit: messages for a dead node would circle until the limit |
| The answer's path | That of the request | Its own choice: at low rates, it would find a dead hop only 2 s after its own first use |
| A removed node | Keeps its cell | Closing the gap moves every later node, and replaces most connections |

## A paused intermediate node

A stream waited 1 s before it took the grid's other corner. It now does so at the stall timeout, 150 to 600 ms, once, and only with at
most 64 KiB queued: a source cannot tell a paused intermediate node from a slow destination, which then gets the batches twice. In the simulator
(`paused_intermediate_node_delays_forwarding_by_one_stall_timeout`), the longest wait is 150 to 300 ms. It was not measured on real processes.
Sending on both paths would hide the pause completely, and double the packets; it was not built. A late follower was already covered by the
quorum deadline of [sparse-traffic.md](sparse-traffic.md).
