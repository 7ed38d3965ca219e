# The targets for power losses and regions, and what stands in the way

Commit 0e1ab5f0 without LTO, default settings, one run of each workload in `workloads/outages/` and `workloads/regions/`, some shortened, on a busy machine. The local capacity counts as
[16,000 operations/s](load-targets.md). No run had a violation.

| Case | Target | Measured | Met |
|---|---|---|---|
| Nine nodes: one is dead, and all others reboot | All shards, within 10 s | All 18. The longest stall was 4.3 s | Yes |
| Nine nodes lose power, and two neighbors stay dead | Every shard that lost at most one voter | 10 of 18. By the placement, the other 8 have voters on both | Yes |
| Three nodes: one is dead, and another restarts cleanly | Serves | All 6, after a stall of 1.9 s | Yes |
| Regions 30, 80 and 150 ms apart | 90% of the local capacity | 14,335 of 14,400/s, at a p99 of 411 ms, without a refusal | Yes |
| One of them goes silent, at 4,000/s | One election per shard, no refusal, 500 ms after 5 s | 2 elections for its 2 shards, none, 309 ms | Yes |
| An acknowledgement between regions | 3.1 round trips | Three. At 100 ms, the medians of the home commit and the forward add up to 321 and 336 ms in two runs, and one replication takes 106. That is 3.0 and 3.2 replications | Within the noise |
| Devices at a round trip of 600 ms | They connect | They do. With churn and a crash, the p99 is 3.5 s | Yes |
| Leaders prefer a near quorum | By default | `prefers_near_leaders` stays off | No |

## Near leaders

With that setting, a quiet second's p99 at 4,000/s was 136 ms instead of 228. But at 14,400/s the goodput was 9144/s at a p99 of 8.3 s, so the setting and the target for the capacity exclude each other.
Two nodes then do the work of three, and shedding did not make up for that. It needs a planner that knows the nodes' spare CPU time.

## Seeds that fail on liveness

The seeds are those of 3954f13c, except for the last. A change of the product changes what a seed draws, so a seed that passes later proves nothing.

| Seed | Cause | State |
|---|---|---|
| 412000483 | A slow disk delays one delivery by 222 ms | [Less frequent](slow-machines.md#slow-disks) |
| 513000238 | The controller has lost its majority, and a voter has a shutdown proof that no holder answers. `recover-shard` refuses until the tickets expire after 330 s, and the simulator waits 25 | By design: an earlier recovery could lose acknowledged data |
| 513000834 | A learner's node installs its snapshots 24 s after its slow disk was repaired, probably because the simulator's queued jobs keep their latency. It is then withdrawn for 10 s, and not yet promoted at the timeout | Open. Nothing is lost |
| 810018008 of e4432c62 | A node restarts twice in 1.135 s, and its peers take the offset of its uptime for a queue of 1.141 s | Fixed, with a unit test |
