# Connections between nodes

## Problem

A node has a few replication peers, and in a large cluster thousands of forwarding peers. Prototype measurements on
one-core machines put a packet at 100 to 140 µs of CPU. After a partition heals, TCP's retransmission backoff can keep a
link silent for up to two minutes. These choices were made by reasoning and checked by tests, not compared by measurement.

| Question | Choice | Rejected |
|---|---|---|
| Connections per pair | One, in both directions, so that TCP acknowledgements ride on data | One per direction needs no tie-break, but its acknowledgements are packets of their own |
| Dead links | A side that sent data and receives nothing for 2 s dials again; a side that received data answers within 0.5 s | Periodic keepalives cost idle packets in proportion to the cluster. `TCP_USER_TIMEOUT` does not notice a paused process or a proxy that stopped forwarding |
| Dialing | A new socket after 0.5 s without SYN-ACK, with at most 250 ms between attempts | The kernel's own SYN retries start at 1 s and back off |
| A full queue | Drop the frames with the connection, and report it | Dropping single frames would leave gaps that the node cannot see |

## Simultaneous dials

"The link that the lower node ID dialed wins" is not enough. The higher node answers that link and abandons its own, but
the abandoned link's hello can arrive afterwards, and looks like a reconnect that replaces the good link. So each hello
carries a process nonce and a sequence number, and an older hello never replaces a newer one. The lower node also leaves
the losing link open for its dialer to close, since closing it would make the dialer drop its queued frames. A test runs
100 interleavings and expects one connection and no lost frame.

## A bug that the first tests missed

The scan for expired deadlines overwrote the deadline of a link that it had just opened. A refused dial raises an event,
which hid this; a dial whose SYN is dropped raises none, and would have waited for the kernel. The test now fills a
listener's backlog to drop SYNs on loopback.
