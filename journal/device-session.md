# One session for the SDK, the benchmark and the simulator

## Problem

Three programs speak the device side of the protocol. With one implementation each, the benchmark would measure, and the
simulator would verify, code that no user runs. The load generator also needs 100,000 sessions in memory.

## Decision

`ruvo_session::Session` is a sans-IO state machine of under 1 KiB that keeps nothing durable. The caller says when an
envelope is stored and when a send's outcome is stored, so the session never acknowledges ahead of a store.

| Question | Options | Choice and reason |
|---|---|---|
| A reconnect while envelopes are received but not stored | Subscribe at the stored cursor and skip repeats; or wait for the store | Wait. Skipping needs credit accounting for the repeats, and a rule for a `ResyncRequired` that overlaps envelopes that the caller already has. Waiting costs one commit |
| Where to resume after `Retransmit` | At its `accepted_sequence`; or at the last `SendAck` | At the last `SendAck`. `Retransmit` has no send ID, so its count may include a clone's sends. Skipping those would wait forever for an answer; a duplicate gets a `SendAck`, which reveals the clone |
| A clone or a new epoch | Reset the session; or stop it | Stop. The caller has to commit a new incarnation first, and a new session cannot keep stale state |
| Who owns the session | The tokio driver; or the caller | The caller. The first version's driver owned it, which suited neither the SDK (a mutex) nor the benchmark (its own event loop) |

## Telling a failed node from a slow one

A paused or partitioned node closes no connection. A fixed short timeout leaves it quickly, but under overload it makes
every device reconnect, and a connection costs the relay 200 to 230 µs (prototype measurement), against 7 µs for a read.
A fixed long timeout misses the 2 s target for a pause.

- A device pings only while it waits for an answer: after 300 ms of silence, with 600 ms for any frame to arrive. It thus
  leaves a silent node after 900 ms, and an idle device costs one ping in 55 s.
- Each timeout is at least 4 times a latency estimate, which rises at once with a slow pong or handshake, and decays
  with fast ones. A node that slows down gradually keeps its devices: in the test, pongs slow from 0.4 s to 3 s without a
  reconnect. A node that goes from fast to over 900 ms at once loses its waiting devices once.
- Each timeout makes the next twice as long, so a slow link eventually connects. With a factor of 1.5 on the pong
  timeout alone, the simulator showed a login timing out after 1.5 s seven times in a row: each fast handshake undid the
  growth.
- The ping delay doubles with each pong that brings no progress, up to 2.4 s. Otherwise 60,000 devices that wait for an
  unavailable shard would send 200,000 pings per second.

The cost: a device that only receives notices a silent node at its next keepalive, send or check.

The keepalive was first 240 s. On six machines with real power loss, which closes no connection, acknowledgements resumed
within a second of each restart, but deliveries to idle devices took up to 239 s. At 55 s, 60 M connections send 1.1 M
pings per second, which at about 25 µs each is an estimated 27 cores.

Two wrong first drafts, both found on paper. Following each redirect's first address lets two nodes without a leader
redirect to each other forever, so a round now tries each known replica once. Taking the latency of a `SendAck` as a
sample would count an election as slowness of the node and delay the next failover, so without an outstanding ping a
sample can only lower the estimate.

## Retries that keep a node down

On 100 one-core machines, power loss on five of them left the slowest and its ring neighbors saturated until the run was
stopped ten minutes later: 13,000 sockets in `CLOSE-WAIT`, no idle time, 9% of the CPU for the relay, and 23 nodes not
ready. Devices retried at least every 4 s. Each attempt costs 8 packets or more, and such a machine sends 2,300 a second.

A device with nothing to send or sync now waits for between half of the outage so far and all of it, at most 2 minutes.
A send, a request or a sync brings back the short delay. The next run with the same machines and faults recovered; the
relay also sent 39% fewer packets by then, so the two changes were not measured apart. The cost: after a long outage an
idle device can return that much later, and 2 envelopes of that run were still undelivered when the traffic had settled.

Turning off Linux's quick acknowledgements on both ends cut a login and logout from 17 to 19 packets to 15 to 17, counted
on loopback. I had expected 12.

## Removed nodes in an idle device's addresses

In seed 27,101,248 at `f53c724`, an idle device restarted during a power loss of all nodes, and had not logged in 33 s later.
Four consecutive configured addresses were those of removed nodes. Each refused connection cost a whole idle delay, which counted
as outage and lengthened the next: 2.0, 3.3, 5.0, 6.5 and over 14 s. The wait was exponential in the number of such addresses.

| Option | Result |
|---|---|
| Call `connect` in the simulator once the cluster is ready | Rejected on paper: it hides a delay that real devices have |
| One idle delay per pass over the addresses, after any failure | Rejected on paper: it multiplies the attempts at overloaded nodes |
| Divide the delay by the number of addresses, only after a quick failure before `Challenge` | Chosen. Up to 8 such attempts lengthen the outage by a factor of at most 2.6, not 256, apart from the ordinary backoff |

The cost: a device without a network, or behind a proxy without backends, tries up to 8 times as often, every 7.5 to 15 s in a long outage.
A removed node whose address is silent still costs a whole delay, because a device cannot tell it from an overloaded one.

The fix changes that seed's trace before the device exists, so the replay applied it to that device only. It logged in 3.5 s after its restart.

## Resuming after an outage

After an outage of 27 s, waiting sends completed 2 to 16 s after the cluster was healthy (`new-user-trial.md`). There were
four causes:

1. The SDK passes operations to its session only after a login, so the session considered itself idle and used the long delay.
2. The full backoff of 2 to 4 s came before each address of a round, even after a redirect to the leader.
3. A device that sleeps for 2 to 4 s per round still misses the end of the outage by that much.
4. Each connect timeout doubled the next, up to 32 s. With silent replicas, a device spent nearly all of its time on them.

For the third, a lower `max_backoff` was rejected on paper: each attempt at a surviving replica costs it a handshake, and
10,000 waiting devices at one attempt a second would need three cores. Instead the replica holds the login for the length
of the backoff and answers when it has a leader. That costs at most one handshake per 2 to 4 s and device. When no replica
is up, attempts fail at once and cost no relay anything, so the delay is 1/32 of the outage. A slow failure or a timeout
still gets the full backoff, and idle devices keep their long delay, which is what ended the collapse above.

12 `ruvo device send` processes, started during an outage of 27 s of a local cluster of 3 nodes. The figures are the median and
the last completion, in seconds after `ruvo cluster start` returned or the node was resumed. Each cell is one run.

| Build | Two nodes killed | All three killed | Two paused, one of them resumed |
|---|---|---|---|
| Before | 6.3, 16.3 | 6.6, 21.7 | 18, 97 |
| Without causes 1 and 2 | 0.5, 1.9 | 1.9, 2.9 | 4.1, 11.6 |
| Without all four | 0.0, 0.3 | 0.3, 0.6 | 0.1, 3.9 |

The 3.9 s are one connect timeout and one backoff of a device that was trying the node that stayed paused.

The original setting, `deploy/haproxy.cfg` in front of three nodes, three runs each. The last of 12 sends, in seconds after
`ruvo admin status --wait` reported a healthy cluster:

| Build | Two nodes killed | All three killed |
|---|---|---|
| Before | 18.0; 18.0; 20.8 | Not run |
| 1615b6d | 0.2 s before that, in each run | 0.7; 0.4; 0.3 |

The runs on 100 small machines were not repeated. Only devices with waiting work retry more often than they did there.
