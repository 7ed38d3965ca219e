# Raft at low rates

## Problem

On 100 one-core machines with three nodes each, the base load of 15 operations/s per machine missed its latency target.
CPU time went to packets, the slowest machines saturated at about 2,300 a second, and the replication links carried 542
data packets and 136 bare TCP acknowledgements of those. At that rate nothing batches: each entry and each login's read
index went to both followers.

## Changes

Messages per second for one shard on three simulated nodes:

| Entries per second | 0.1 | 4 | 20 | 50 |
|---|---|---|---|---|
| Before | 41 | 68 | 140 | 260 |
| Heartbeats wait up to 3 ticks for other traffic | 14 | 40 | 120 | |
| Heartbeat responses are handled last | 14 | 30 | 81 | 201 |
| Only a quorum gets an entry at once | 14 | 26 | 51 | 111 |

The second change was a surprise. A heartbeat response waits in the follower's queue, so it arrived just ahead of the
acknowledgement in the same message. raft-rs saw a follower that was behind and probed it with an empty append, which
was acknowledged too: four more messages a tick for every shard with any load.

Deferral gives up the faster of two followers. To bound that, the others are asked after twice the mean latency plus
2 ms, and it is off above 20 requests a tick, where batching amortizes packets anyway. It is also off while the leader's
own disk is behind the commit index. The first version lacked that, and made every entry wait for the timeout. It also
started the timeout at the previous flush, up to a tick early, so most timeouts were spurious.

Failover is unchanged, since its timers count from the last message: a partition stalls for at most 1,225 ms instead of
1,240. The cost is that an idle follower may campaign after a pause of its leader of 0.8 s instead of 1 s.

With these changes and simultaneous ones to trims, progress entries and leader searches, one run each:

| Base load | Packets per operation | Delivery p99 |
|---|---|---|
| 10 machines | 118, then 82 | 93 ms, then 69 |
| 100 machines | 148, then 94 | 2,671 ms, then 506: still a miss |

The share of each change in that was not measured.

## Not built

| Option | Reason |
|---|---|
| A tick of 200 ms | It doubles failover times. On 10 machines it saved 40 of 1,630 packets/s, with a noise of 80 |
| Reads under a leader's lease | They save two messages a login, but a wrong clock or a paused machine would then give a stale answer |
| No heartbeats for idle shards | A silent leader's failure needs them, and they are already shared by all shards of a pair of nodes |
