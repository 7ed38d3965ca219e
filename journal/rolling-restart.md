# Rolling restarts, and judging a cluster's health

## Draining

A stopping node used to hand over its leaderships and exit. All of its devices then logged in at once, and at 3,000 logins
per second and core, 10,000 of them wait for seconds. It now stays a follower while it redirects 1,000 per second. The old
behavior was not measured under this load.

`deploy/rolling-restart` on 3 local nodes, under 3,000 operations/s of the reference mix with 15,000 connections. The
machine had a load average of 110 to 140 on 32 cores and the generators lagged by 18 to 26 ms, so the times are upper bounds.

| Run | Duration | Violations, refusals | Longest stall of a shard | Slowest acknowledgement | Slowest delivery |
|---|---|---|---|---|---|
| 1 | 29 s | 0, 0 | 231 ms | 451 ms | 864 ms |
| 2 | 29 s | 0, 0 | 231 ms | 350 ms | 453 ms |
| 3 | 29 s | 0, 0 | 325 ms | 594 ms | 856 ms |

A fourth run is left out, because its restarts ended before its traffic began. About 23,000 connections were redirected in
each run, and 86 to 169 ended with a transport error. Those were probably dialing the node when it exited or was down.

## Two health endpoints

A load balancer that checked readiness would remove all three nodes of a small cluster when one shard loses its majority,
although they serve the other shards. So `/healthz` fails only for a stuck or stopping node, and `/readyz` is for operators.

## One screen at 3,000 nodes

`status` groups shards and nodes by the text of their cause, and prints the five largest groups of each. The causes omit
addresses, so a lost zone is one line. With a map of 3,000 nodes that all refused connections, it took 0.5 s and 16 lines,
and `check-restart` 0.2 s for one node and 0.5 s for a zone. It has not run against 3,000 live nodes. Nodes that drop
packets instead cost one timeout of 5 s per 256 of them.

`check-restart` asks only the nodes that share a shard with the given ones. It reserves nothing, so two operators who ask
at the same time can both get a yes.
