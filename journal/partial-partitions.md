# Partitions that arrive gradually

## Problem

The partition of a zone stalled some shards that had a majority for 5.1 s on 100 machines and 7.6 s on 1,000, against a
target of 3 s (`scaling-runs.md`). On one machine the same fault stalled them for 1.4 s. There, `ruvo bench` cuts only the
links between nodes, and all at once. On 1,000 machines the partition took 13 s to reach all of them, and cut off devices too.

`scripts/partition-run` reproduces that with 12 network namespaces. A partition that arrives at once stalled the old code
for 1.1 s, so cutting off the devices was not the cause by itself. One that arrives over 13 s stalled it for 3.4 to 5.2 s.
The large runs were not repeated, so it is an inference that they had the same causes.

On a quiet shard, any other device's send ends a stall, so each step now also reports its slowest send.

## Causes

| Cause | Change |
|---|---|
| A leader that keeps one follower is not replaced, and nodes that had lost their link to it forwarded nothing. A grid tried other paths after 1, 3 and 7 s | 1. After 0.75 s of silence, a node probes the leader through a follower, which then relays |
| A follower redirected logins at once during an election, and named the lost leader first. The device waited 3 s for that handshake | 2. A login waits 0.4 s for an election, and a lost leader comes late in a redirect. A new leader is announced to the nodes that asked |
| A device that got no leader from two replicas went on to a configured address, which may be cut off | 3. Its later logins are held until there is a leader (`device-session.md`) |
| A login of 1.1 s left a device with a pong timeout of 4.4 s, which took seven samples to decay: six minutes when idle | 4. A sample outweighs an old estimate, so one keepalive is enough |

The longest stall and the slowest send, in seconds, with a spread of 13 s. Each row adds one change, and each cell is one run.
Four runs shared 8 cores of a busy machine. The direct runs of seed 2 had a generator lag of up to 1 s. Those of seed 3 lagged by
6 to 14 s in every build and are left out; their stalls were 4.8 to 8.5 s.

| Build | Grid, seed 1 | Grid, seed 2 | Direct, seed 1 | Direct, seed 2 |
|---|---|---|---|---|
| Before | 5.2, 11.5 | 3.4, 10.6 | 4.2, 11.9 | 4.9, 11.5 |
| Change 1 | 2.4, 9.1 | 2.6, 4.1 | 2.7, 7.3 | 3.6, 7.5 |
| Change 2 | 3.0, 6.9 | 2.5, 4.5 | 2.3, 8.5 | 2.7, 6.1 |
| Change 3 | 2.9, 8.0 | 2.6, 4.0 | 2.7, 5.9 | 2.5, 5.6 |

The first change is nearly all of the gain. The second had a stall of 3.6 s with another order of the machines, in which the
third had 2.7 s. The fourth cannot show here, since the partition comes before the first keepalive; a unit test covers it.

## What remains

A send can meet several failures in turn: its device's node, then its follower's link to the leader, then the leader, then
a recipient's leader. Each costs 0.9 to 2.3 s. Seed 3, repeated without lag at 1615b6d, stalled for 4.4 s with the grid and 3.4 s
with direct routing, so the target is still missed in two runs of six. In the first, a device took 1.4 s to leave its leader, 1.7 s to
leave a follower that was just losing that leader, and then waited 1.3 s for the election.

A leader in the failing zone also stays in office for as long as one follower
hears it, even if it has no path to a destination. Making such a leader resign was not tried: it cannot tell its own
isolation from the destination's, and an unavailable shard would then cause elections in all others.
