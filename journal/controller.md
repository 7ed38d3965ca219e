# The controller

## Problem

The map was fixed at bootstrap. A cluster has to grow from 3 to 3,000 nodes and replace dead ones while it serves, keep
serving without the controller, and give no node idle work in proportion to its size.

## Who owns the truth about a shard

| Option | Verdict |
|---|---|
| The controller drives each step (add learner, promote, remove; split, then publish) | Rejected on paper. If it dies between a committed split and the new row, every source keeps sending batches for the old range, which the parent rejects: an outage of forwards for as long as the controller is down |
| Shards announce their own ranges and members in routing hints | Works, but every node then merges two sources of truth |
| **The map is the desired state, and peers address shards by hash** | Chosen. The row of a split exists before the split, and is served by the parent until then. The controller only has to learn the outcome in order to plan the next step |

The first version of that had a fault, found by reasoning about lossy recoveries: a parent that lost its split entry
would see a range wider than its row and create the same child ID a second time, beside a living first one. A child's ID
is now bound to one configuration version of its parent. A second fault was in the repair of the first: a stale, wide
report of a parent would have retired a healthy grandchild. Only a report newer than the row counts.

## Heartbeats

A heartbeat from every node to the controller gives its leader 3,000 connections and, at one a second and 100 µs a
packet, more than half of a one-core machine. Aggregating along a tree still gives the root bytes in proportion to the
cluster. So reports are sent on change only, replication peers detect failures, and the map travels along a tree.
The leader's name is part of the map, which removes the search for it.

Controller messages are JSON. The same structs serve the map file, the admin API, the log and the peers, and the
messages are rare. A Protobuf copy of each would have been the same shapes twice.

## Placement

A ring, as at bootstrap, bounds each node to 4 peers, but by our estimate it moves about twice the necessary replicas
when a node joins, and gives a dead node's load to a single successor. The planner instead moves one replica at a time
and prefers existing copysets. Measured in the model (`tests/planning.rs`), as the heaviest node relative to the mean:

| Variant | Nodes | Replicas | Leaders | Most peers |
|---|---|---|---|---|
| Single leader transfers; peer limit with a counting error | 6 | 1.00 | 1.50 | 4 |
| | 300 | 1.04 | 1.56 | 11 |
| Chains of transfers; strict limit of 10 peers | 6 | 1.00 | 1.00 | 4 |
| | 300 | **7.29** | 2.34 | 10 |
| The limit yields to an imbalance of 1.5 | 3,000 | 1.46 | 1.46 | 14 |
| The limit yields to an imbalance of 1.3 (chosen) | 300 | 1.04 | 1.56 | 10 |
| | 3,000 | 1.30 | 1.46 | 13 |

The strict limit was a wrong guess: old nodes reached 10 peers, and then no shard could leave them, since any move
first adds a peer to the two remaining members. The test's bound on peers was 10 while the limit was strict, and is 14.

Growing from 300 to 3,000 nodes takes 16,124 moves for 16,200 replicas that end on new nodes.

Leaders stay up to 1.56 times the mean because a node leads only 2 shards, of two widths. More shards per node would
even that out, at the cost of more watermarks.

## A loss that the first split test found

A test that sends through three splits lost 740 to 1,620 acknowledged envelopes, all between the new row and the split.
The starting design has sources learn of a split after it happens, so a destination's watermark needed no destination
range. With rows before splits, sources sent each half its own batches, the parent applied both, and the first batch
raised the one watermark above the items of the second. We had checked only that the parent *owns* a narrower range.

Rejecting narrow batches would stall the shard's forwards for the 2 s until it splits. Instead, a shard now keeps
watermarks for each part of its range that some batch has addressed (`destination_parts.rs`). That also covers a source
that knows of a split which the destination has lost.

## Expiry indexes in a split

They are ordered by time, so they cannot be divided by hash. Copying the child's entries in the split's checkpoint would
pause the shard for a scan of up to 100 entries per mailbox. The child rebuilds them in later checkpoints instead, 65,536
keys at a time. That delays only the freeing of space, since every read checks expiry by itself.

## Balancing by load churned

On 100 machines, a 2-minute burst on a third of the shards made the balancer move most shards, one of them through 8
configurations in 40 s, and a stream of sends stalled for 30 s. There were three causes:

- One 5-minute average includes such a burst. The load is now the lowest of three intervals.
- A new replica has no load figure, so a moved hot shard looked light, and moved again. The controller now keeps the
  last figure. In the model with 30% hot shards on 90 nodes, that takes 79 moves instead of 98.
- The first few reports set the scale for all. Load now counts once it is known for three quarters of the hash space.

Nodes within 15% of the mean are now left alone, which changes the 3,000-node model to 16,093 moves and at most 14
peers. The burst was not repeated on real machines.

## What the simulator found

Every failure was a stall. No seed lost or duplicated an envelope.

| Seeds | Fault | Fix |
|---|---|---|
| 21 of 500 | A controller with 5 replicas could not leave a draining node of a 4-node cluster | The group shrinks |
| 1 of 10,000 | Two draining nodes passed a replica back and forth: each move finished before its cancellation arrived | A move to a draining node finishes first |
| By reading a trace | A cancelled move forgot its node, which may already have joined and could then be removed | `cancelled_nodes`, until the shard reports the newer target as met |
| 4 of 10,000 | The outbox was not divided for a new row if a local child had already created its route | Replaced by `update_routing`, which compares the boundaries |
| 4 of 10,000 | A node became a voter unknown to the controller, and was wiped while the others rebooted. Nobody could invite it | A survey with a newer configuration creates the replica |
| By reasoning | A wiped node with a stale map had no replicas to wait for, and called itself ready | `ready` needs a map that the controller has confirmed since the loss |

## An overtaken report

In seed 253,242 a drain never finished. A report that named a paused node as silent arrived after the same node's next one, and
since nodes report only changes, nothing corrected it: the only possible receiver stayed suspect. The leader now ignores a lower
sequence. Sequences had restarted at 1 with each process, so each now starts at a random multiple of 2^20. With only the first
change, the seed's trace stayed equal until that report, and the seed passed. Asking again after a lower sequence needs no random
start, but accepts the second of two late reports.
