# A node's return

## Problem

A delivery p99 of 100 ms must hold while a node returns, is rebuilt and gets its leaderships back. Some of those seconds had
100 to 200 ms, and one run with a corrupt disk had 827 ms in the second of the restart.

## Method

The machine had a load average of 100 to 140 on 32 cores, and seconds without any event had a p99 of 20 to 350 ms. So the causes
were isolated in virtual time: 12 nodes with default options, 100 sends per second, 1 ms for a message and 2 ms for a sync. A *stall*
is the longest time for which one operation was the oldest in a healthy leader's outbox, so no device's reconnect affects it. It is
20 to 30 ms without a fault. `forwarding_stalls.rs` in the simulator has that measurement as a test.

## Causes

The stalls are the worst of six seeds. The first three changes were measured together, but each row is a separate event.

| Event | Cause | Change | Before | After |
|---|---|---|---|---|
| A wiped node restarts | Its fence elects the same leader again and drops the batches of that moment. A guessed route has no term, so the sender took the next hint for a confirmation, and the destination ignored its later batches | Announce elections | 1,020 ms | 40 ms |
| A leadership returns | The old leader drops the batches that arrive during the transfer. A sender without a further batch waited for its stall timeout | The same | 220 ms | 40 ms |
| A leader is silent | Searches back off to 320 ms, so the new leader was found that much after its election | The same | 1,580 ms | 1,250 ms |
| Any return, with direct routing | A probe through a follower overtakes the handshake of the direct link. When one end's route expired, the other end's next message restored it | A new link replaces a route of its own age, and an expiry is held like any other change | Up to 180 relayed messages/s after 15 s | 0 |
| A path of the grid changes | The log ignores an answer that lacks its predecessor, and all later ones. This delays `SendAck` only | Start the stream again after the stall timeout | 1,040 ms in 1 of 32 runs | See below |
| A rebuild | The node led its first shard 0.8 s before its last snapshot was applied, and longer with more data | It gets no leadership back while a voter on it catches up | | Not separable from the noise |

The cause in the fifth row is an inference: the stream had recent answers and no progress. My first rule waited only for the missing
answer's position, and did not end that stall. A reordered answer does arrive, and the one that overtook it is the one to repeat.
The second rule waits for the latter. The simulator had changed meanwhile, so the seed that showed the stall does not verify it.

A direct link that opens more than 0.5 s after the probe still leaves the follower in the path for 10 s. Replacing every route at
once was rejected on paper: a link that completes its handshake and then loses data would stall the pair after each redial.

A review found three more causes, in 12 seeds with a wiped node and 12 with a silent zone, all with direct routing.

| Cause | Change | Before | After |
|---|---|---|---|
| The third replica leads. The fence restarts both followers' 20 stable ticks, and the second replica finishes first. It takes the leadership, and the wait starts again | Wait for the most preferred follower that keeps up | 4.2 to 4.3 s in 4 of 8 wipes | 2.3 to 2.6 s in all 12 |
| A stream's retry during the fault leaves a fallback route whose hop is the destination. A new link kept that old route, which has no hold, so the late probe changed the path | A new link replaces such a route | 10 s of relaying after 7 of 8 zones | 1 of 12, and 2 of 12 wipes |
| Only the second relayed message dialed the direct link, 0.5 to 1.1 s after the probe | The first one dials | Those 3 of 24 | 0 of 24; the last relayed message is at 3.2 s |

With sparse traffic, a node that shares no shard with a silent leader learns of it at its first forward, which takes 175 to 215 ms
even long after the fault. I tried dropping all routes of a leader that a follower reports as replaced. Six seeds of
`ruvo simulate --availability` had 21 late deliveries before and 22 after, so it was not kept. Every node would have to be told.

## Wrong guesses

| Guess | Finding |
|---|---|
| Snapshot reads need a low priority, as WAL reads did | The leaders' read threads took at most 6% of a core during a rebuild on a tmpfs. Not changed |
| TCP's retransmission backoff delays a silent node's links | A silent link is closed after 2 s, and each dial has a new socket. A node and a zone were ready 0.7 and 0.8 s after their return |

## Not explained

One wiped node of 12, with 4,239 devices, gave a p99 of 8.4 s and 2,652 connection timeouts in the run. Two later ones, with 2,600 devices,
gave 2.9 and 2.7 s, and in the first of those the logins of all nodes paused together for 0.5 to 0.8 s. The benchmark then had no priority over
the machine's compilers, which may be the whole cause. With that priority and the first three changes, the same two faults gave 1.1 and 0.9 s.
