# A wiped node ignored forwards until it had its replicas

Relay seed 98010316 at d12afee found it: an operation that was sent 2 ms after a wiped node's return took 206 ms, and the bound is 100 ms.

## Cause

A node without a route to a shard takes its preferred replica for the leader, unless that node is known to be down. A replica that does not lead answers
with a hint. But a wiped node creates its replicas only once the controller has confirmed its map, which took 57 to 95 ms in that seed. Until then it dropped each
forward without an answer, so the sender waited for its stall timeout of 150 ms and the next tick. A node that a shard had left was as silent.

## Fix

A node without a replica now answers with a hint that has no leader and the highest term. It clears only a route to that node, and the sender searches at its next tick.
Both earlier releases read such a hint in the same way, and store no term from it. The seed's delivery now takes 57 ms. The cost is one small message for each misdirected one.

## Test

`forward_to_a_wiped_node_without_replicas_causes_no_timeout`, whose first seed stalled for 170 ms without the fix.
