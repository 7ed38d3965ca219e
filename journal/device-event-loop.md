# Device connections: an event loop, and its threads

## Problem

A relay holds tens of thousands of mostly idle connections and writes to about five of them per operation. The targets
are 8 KiB per idle connection and 3,000 logins per second per core.

All figures are from `ruvo bench` on 3 nodes, on a 32-vCPU guest whose other vCPUs ran builds (load average 60 to 160).
The same run varied by 8% in CPU and by a factor of two in p99, so smaller differences mean nothing.

## An event loop, or a task per connection

Prototype measurements gave 3.6 KiB and 15.1 µs per push for mio with unbuffered rustls, and 17.3 KiB and 17.7 µs for
tokio-tungstenite. Both were then built behind the same interface. Commit ca33054 has the
second one, behind `RUVO_TASK_PER_CONNECTION`, without timeouts or admission control, which favors it.

| | Event loop, inline | Event loop, 1 I/O thread | tokio-tungstenite, 1 thread |
|---|---|---|---|
| KiB per idle, logged-in connection, with the node's state | 4.2 | | 11.6 |
| CPU seconds for 15,100 logins and disconnects, at 3,000/s on 3 cores | 8.3, 8.3, 7.7 | | 11.5, 10.6, 10.9 |
| Operations per CPU-second, `peer.toml` at 9,000/s on 3 cores | 5,108, 5,088 | 4,018, 4,073 | 3,945, 3,905 |

Memory is the difference in `RssAnon` between 18,000 and 1,800 connections of the same accounts, from one run each.

The expected gain in CPU per operation did not come from dropping tokio: on a thread of its own the event loop is only
3% better. It comes from running on the node's thread, which saves a fifth. With I/O threads, 78% of their time is in
the kernel, so little is left to gain in user space. The event loop stays, for its memory and because it can run inline.

On one saturated core, 2,500 logins and disconnects per second took 98% of it, so about 2,550 per core, short of the
target. A login makes the least possible socket calls, three reads and three writes. The profile: kernel 39% (a quarter
of it WAL syncs, probably for first logins), Ed25519 12%, X25519 9%, allocation 6%, ML-KEM 5%, P-256 4%, Ruvo's
transport 2%. Dropping the post-quantum key exchange would gain 5%, and was rejected. In the storm below, 21,000 logins
took 2.4 to 2.5 s on 3 cores, beside live traffic: about 2,850 per second per core.

## Inline, or I/O threads

`peer.toml` at 24,000/s, with relays and generators sharing 14 cores; one run each:

| I/O threads per node | 0 | 1 | 2 | 4 |
|---|---|---|---|---|
| Operations per CPU-second | 7,335 | 5,541 | 5,056 | 4,583 |
| Delivery p50, ms | 49 | 18 | 15 | 19 |

Inline, the node's thread is saturated here, and its figure includes coalesced writes (0.87 per delivery). With threads,
36,000/s were served, and the node's thread became the limit at about 19 µs per operation and node. So threads buy
capacity with CPU, and the default is one per two cores.

The first default counted the cores that the process may use. Six nodes that shared six cores then started one thread
each, which only cost CPU; the `baseline` tag has that mistake. Nodes on one host now divide its cores.

## Storms

21,000 of 30,000 devices disconnect at once, and return at once 2 s later, on 3 cores. A second benchmark sends 3,000
operations/s between other devices. The table has its worst p99 of any second, in ms.

| Scheduling | During the disconnects | During the logins |
|---|---|---|
| Every key exchange at once | 217 | 946 |
| Key exchanges get at most half of a busy thread, oldest first | 220, 191, 212 | 76, 73, 75 |
| Closes, upgrades and logins share that time too; abandoned handshakes are closed at once | 18, 12 | 174, 115 |
| The same, with key exchanges newest first | 17, 12 | 170, 141 |
| **The same, with abandoned handshakes closed within the shared time** | 13, 21, 16 | 52, 59, 55 |

Closing abandoned handshakes at once was a mistake: devices give up after 500 ms, thousands at a time (about
23,000 attempts in this storm). Newest first
gained nothing measurable in a storm this short. It stays because a longer overload would otherwise serve only devices
that are about to give up; that case was not measured.

## Pitfalls

- Unbuffered rustls keeps offsets into an incomplete handshake message. Encrypting with an empty input slice, the obvious
  way to reach `WriteTraffic`, would let a device panic the node with half of a KeyUpdate. A test sends one.
- With edge-triggered epoll, a short read proves that the socket is empty, but a FIN that came with the data raises no
  second edge.
- Closing a socket with unread input sends RST, which can destroy the error message for an oversized frame. So the relay
  shuts down its side and discards input for up to 5 s.
