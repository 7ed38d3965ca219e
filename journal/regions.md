# Regions, and timeouts that follow the distance

## Problem

With sites 30 to 150 ms apart, the loss of one caused repeated elections and a p99 of 20 s. Candidates started one tick apart, so each interrupted the one before it. A cluster was also
`HEALTHY` while every shard had its majority in one region.

## Timeouts

No timeout decides safety, so these rules change only the time without a leader.

| Option | Verdict |
|---|---|
| A setting for the round trip | On paper: one value is wrong for a cluster with near and distant voters, and nobody updates it |
| The time until an append is acknowledged | On paper: it includes queues and syncs, so an overload would delay every failover. Followers also have none |
| **A probe that travels with other messages, and the least of 8 samples** | Built. The simulation has one election per failover up to 400 ms |

## Near leaders

A commit takes the round trip from the leader to its quorum. With 30, 80 and 150 ms, that is 30 ms in two regions and 80 ms in the third.

| `prefers_near_leaders` | false | true |
|---|---|---|
| p50 and p99 at 4,000 operations per second, ms | 84, 315 | 67, 164 |
| Goodput at 14,400 per second, which is 90% of the local capacity | 14,380, at a p99 of 281 ms | 9,889, at a p99 of 7 s |
| p99 from 5 s after one region goes silent, at 4,000 per second, ms | 453 | 291 |
| Refusals, and elections per shard, in that run | 0, 1 | 0, 1 |

These are single runs of `workloads/regions/ramp.toml` and `silent-region.toml` on a busy machine, with one core for each of three nodes. Leaders have the devices, so two
nodes then do the work of three. The setting is off by default. A planner that knew each node's spare CPU time could keep the leaders near until that runs out.

## A zone that stays down

The controller rebuilt nothing while more than a fifth of the nodes were dead, so a lost zone left every shard without redundancy until an operator acted. It now waits six times
`dead_node_timeout`, which outlasts most partitions, and then rebuilds at the usual pace. The replicas return to three zones once the zone does.
