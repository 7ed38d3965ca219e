# Short logins, and fewer standby connections

At the target, connections cost more than operations: 94,000 logins per second, and 60 M devices with two sockets each. The goals against
9b613f5 were 0.6 times the CPU per reconnect, 7 KB per device instead of 12, and 0.2% of a core for an idle node instead of 0.9.
**The first is met by the medians (0.59; the worst pair has 0.66), the second is missed by a tenth, and the third is not approached.**

All runs had 3 nodes on 3 cores of a shared 32-core virtual machine, builds without LTO, and no violation. CPU times vary by about 10%.

## CPU per reconnect

`workloads/logins.toml`: 8,100 reconnects and 20 operations per second. Each figure includes the disconnect. The variants were switches in one temporary build.

| Build | µs | Login p50, ms |
|---|---|---|
| 9b613f5 | 357; 342; 360; 325; 347; 319 | 12 to 99 |
| **Everything** | **179; 204; 212; 204** | 21 to 25 |
| Without resumption | 310 | 19 |
| Resumption with ML-KEM | 280 | 18 |
| Without the commit slots | 271 | 4 |
| Without the slots and the token | 290 | 7 |
| Without the slots, the token and resumption: only the shared packets | 329 | 14 |

The variants are single runs beside the 179, and the gains overlap: a node that has less to do spends the rest on smaller rounds. That hid the gain at first. With the token and
resumption, 5,000 reconnects per second took 365 µs against 458, although the profile had no Ed25519, P-256 or ML-KEM left. About a third of it was the fixed cost of rounds.

The cause was the read-index check. Each one woke all three replicas, whose rounds read further logins and started further checks, so the
[commit slots](commit-slots.md) never held. A login's check now shares the messages of the next commit, and a token login counts as an active account when the interval is chosen.

| Workload | 9b613f5 | Token and resumption | Also the slots |
|---|---|---|---|
| 5,000 reconnects and 20 operations per second, µs per reconnect | 458 | 365; 366 | 203 |
| 4,000 reconnects and 3,000 operations per second: all CPU time, per reconnect | 622 | 467; 436 | 389; 387 |

In the second, the operations alone take 144 of those microseconds, so a reconnect with its catch-up adds 243. **The slots cost a login 18 ms**, and raise the commit interval of a node with many
reconnects and few sends. A takeover does not wait. Letting the events of a handshake wait for the next slot too gained nothing (386 against 389) and cost 5 ms, and was removed.

What remains is mostly the kernel (about 100 µs: accept, two reads, two writes and the close, with the other side of loopback), X25519 (50) and the rest of rustls's handshake (65).
rustls has no resumption without a key exchange. The store's read threads no longer appear: since [accounts are resident](resident-accounts.md), a device's keys stay in the record cache.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Where are the keys of tickets and tokens? | In one node's memory | A key per shard would also shorten the logins after a failover, but would be in logs and backups. A device nearly always returns to the same node |
| What does a token state? | That this node has verified one signing key, for one device and incarnation. The login compares it with the record, as a takeover does | The index alone: a restore reuses indexes |
| Does a token login get a new token? | No, and a standby login needs a signature, since its takeover gets one | A stolen token would never expire |
| A refused token | A second `Challenge` on the same connection | An error: each device of a restarted node would shake hands twice |
| A node that knows no tokens | It issues none. After a downgrade it answers `UNAUTHENTICATED`, and the device signs on a new connection | A new protocol version |
| When is the `Login` built? | When TLS has authenticated the node. The client's last handshake message waits in the socket for it | At the start of the attempt: a late or parallel attempt would log in too, and close the winner |
| X25519 alone in a resumption | The device offers only that group with a ticket, and connects again if the ticket is refused | rustls selects the group before it examines the ticket, so the node cannot ask for ML-KEM. A refused connection discards the ticket, which avoids most second handshakes after a restart |
| Storing tickets and tokens on the device | No | rustls cannot serialize a ticket. **An app whose process has ended makes a full login**, and the share of those on real phones is unknown |

## Standby connections

A phone has none, and keeps the ping interval of 170 s. In `workloads/availability/silent-node-phones.toml`, with a push delay of 100 ms, the slowest
of 146,216 deliveries took 2.1 s from its send, including the election. That workload is dense. An edit or another operation of normal priority wakes a
phone at most every 20 minutes, and a read marker never, so those can wait for the next ping.

A fixed delay of 60 s would avoid the standby connections of all short connections. But at 100 reconnects per second among 70,000 devices, 8% of them would have none
when a machine fails. So the delay applies only after a short online period, which leaves 0.7% (both computed). The first period of a process counts as long.

## Memory

The growth of the three nodes' RSS from 2,250 to 22,500 online devices of the same accounts, one run of each. The kernel's part is computed from its slab sizes:
3,992 bytes per socket, of which `tcp_sock` has 2,496 and the inode 832.

| Build | Sockets per device | Relay, bytes | With the kernel |
|---|---|---|---|
| 9b613f5 | 2 | 4,116 | 12,100 |
| Two secrets instead of rustls's `KernelConnection` | 2 | 3,282 | 11,266 |
| That, with 70% phones and their push tokens | 1.3 | 2,544 | 7,737 |

`KernelConnection` only served key updates, and took 896 bytes, mostly for QUIC. I expected that saving in full, and measured 417 bytes per socket. The record cache, which now
keeps the keys of each login, is my guess for the difference. The kernel alone has 5,190 of the 7,000 bytes. Shrinking the node's `Connection` from 544 to 512 bytes would save 170 more.

## An idle node

It took 0.69 and 0.86% of a core, and 9b613f5 0.71 and 0.77% beside it. The event loop wakes 43 times per second, for about 150 µs each with a flat profile, because its caches are cold.
Twenty of those are the node's ticks. Most others are Raft's ticks, heartbeats and their answers, at 100 ms. Merging the ticks would save at most a quarter. 0.2% permits 13 wake-ups per second,
and so needs slower heartbeats and a slower failover, for 0.3 cores on 60 machines. Neither was built.

## What the changed timing exposed

- **A damaged leader kept its leadership while the only other current replica was degraded,** although a third needed a snapshot that the leader could not read. That replica, and the others of its node, waited
  for more than 25 s. Such a leader now hands over to a degraded node. Only the simulator's random faults cover this.
- A disk with a latency of 27 ms was not shed, and one delivery took 146 ms against the simulator's bound of 100. That is open. The seed passed again once the token keys had a random stream of their own, which does not fix it.
- The device simulator's seed for a known bug no longer showed it, nor did 850 others. A directed test replaced it.
- Seeds 238 and 807 of `--all-features --churn --only membership,link,revocation,relay-restore` failed with `late_failure` and `dead_end` at a draft of 554044cf. Both pass at 8aaeb6e8, but their cause is unknown, and a seed's history changes with the code. Of 500 seeds there, 193 failed: a former member repeated a fetch and a repair forever, because its pages end with its removal.
