# Voters that keep only the log

## Problem

[Five voters](five-voters.md) survive a power loss beside a dead node, but five full replicas need five stores and five state machines. That is two thirds more disk space
(computed), and a fifth more memory.

## Why a plain witness is unsafe

A, B and C are full replicas, and V and W keep only the log.

| Run | Result |
|---|---|
| An entry commits on A, V and W. V and W compact it, and A loses its disk | One fault loses the entry, which three replicas survive |
| V has a longer log than B and C, and A is dead | V refuses every full candidate, and the shard has no leader |
| V leads, and B needs entries that V has compacted | V has no state for a snapshot. An empty one would erase B's |
| A node misses its removal as log-only, and is added again as full | Its empty state counts as the state at its checkpoint |

## Safety argument

For Raft and for a survey, a log-only voter is an ordinary voter. It stores terms, votes, entries and incarnations, so the argument for five voters holds unchanged. What remains is that a committed entry must stay *usable*.

1. **Each commit includes two full replicas,** by Raft's group commit. They are a majority of the three, so every committed entry is wherever it would be without V and W.
2. **A log-only voter never supplies a state.** It sends no snapshot to a full replica, takes no proposal or read, and is no source of a backup, a salvage or a forced recovery.
3. **It leads only to pass on its log.** It campaigns if a full replica that has the start of that log nominates it, and transfers to the first full voter that has caught up.
   It steps down after 3 s without one that can, since only a shard without a leader has surveys. Without that, 4 of 1,000 seeds never recovered.
4. **A role is fixed when the replica is created.** A replica that finds itself in the other role neither recovers nor becomes a voter, and is discarded once that is committed.
5. **A log that no full replica can continue is lost.** If every full voter has answered a survey without the entry after which that log starts, the shard starts an epoch. It waits while one is silent.

A running shard compacts logs between two answers. So after a confirmation, rule 5 uses the start from the survey before it, which precedes every present answer.

By rule 1 the shard stops while two full replicas are down, as with three voters. It gains the power loss beside any dead voter, and keeps its epoch if two full replicas lose recent entries.

## Options

| Option | Verdict |
|---|---|
| Commit on any three, and compact only what two full replicas have | On paper: it commits with two full replicas down, but the log then grows without a limit, and one more lost disk strands it |
| Send to the log-only voters only while a full replica is late | Built: see [below](#paused-voters) |
| Change a member's role in place | On paper: a full replica needs a snapshot anyway, and a half-converted store would need its own recovery rules |

`tests/simulation/log_only_voters.rs` in `ruvo-replication` has each run above, and `random_faults_with_log_only_voters` draws the usual faults.
No test fails without the epoch of rule 5: the shard then gets one by another rule, probably the proof of lost entries.

## The first version

These are alternating runs with the commit interval, on a busy machine. The six nodes had one core each, and the 30 shared ten.

| Voters | 3 full | 3 full and 2 log-only | 5 full |
|---|---|---|---|
| Six nodes at 20,000 operations per second: operations per CPU second | 5,010, 4,834, 5,254 | 5,246, 4,760, 5,060 | 4,649, 4,980, 5,306 |
| p99 of a delivery, ms | 28, 66, 34 | 39, 44, 34 | 76, 29, 29 |
| Memory of a node, MiB | 174 | 174 | 212 |
| WAL bytes per operation | 6,600 | 11,000 | 11,000 |
| CPU time of the store's writes per operation, µs | 7.7 | 8.0 | 13.4 |
| `sparse.toml` on 30 nodes, for 12 s: operations per CPU second | 498, 494 | 400, 346 | 375, 329 |
| p99 of a delivery, ms | 37, 35 | 36, 40 | 37, 44 |

On six nodes the difference is within the noise. With sparse traffic, five voters cost 19 to 33%, which misses the goal of 15%. The likely cause is the heartbeats and packets for twice as many
followers, which a log-only voter needs too. That guess was wrong: heartbeats
were a small part, and the second follower of each commit was most of it.

## Paused voters

To survive a dead voter beside an old disk, an entry must be on three voters before its commit. The three full replicas need it anyway, so they are the cheapest quorum, and the
leader sends the log-only voters nothing. But Raft needs the start of the log on whoever acknowledges its end, and a stalled full replica must cost milliseconds.

| Way to close the gap | Verdict |
|---|---|
| The real entries, in large batches | On paper: it saves no bytes, and a busy shard would send megabytes at the moment when a replica stalls |
| The existing snapshot without keys | On paper: it takes a tick, a store read and a store write |
| A jump of the log's start, in the WAL | On paper: it needs rules for the configurations and splits that it skips, and for a checkpoint behind that start |
| **Entries without their data** | Built. Terms, configurations, splits and checkpoints work as before, and an entry costs about 10 bytes |

**Safety.** The leader omits the data of an entry only if it is committed and every full member has acknowledged it. A log-only voter could already compact such an entry, so omission is a compaction that keeps
the positions. The voter stores the last omitted index in the same WAL record, reports it as the start of its log, and passes on nothing up to it. A full replica drops such an append.
Pausing itself only delays messages. It does change one thing beyond the bound: two old disks and a silent full replica used to be noticed by the log-only voters, and now are only if those disks are over 2 s old.

**Sparse traffic.** There, a commit of three voters goes to one follower at once, and one of five to two. A node leads two shards with different followers, so that made four peers instead of two.

| Twelve nodes, with 50 operations per second each | Per operation: WAL syncs | Rounds | Peer writes | WAL bytes | Operations per CPU second |
|---|---|---|---|---|---|
| Three voters | 3.47 to 3.51 | 10.7 | 7.6 | 7,800 | 323, 360, 323 |
| Five full replicas | 5.42 | 16.2 | 12.3 | 13,100 | 246 |
| Paused voters | 4.31 | 14.3 | 11.0 | 7,900 | 272 |
| Those on nodes that get the leader's heartbeats anyway | 4.31 | 14.3 | 11.0 | 8,000 | 274 |
| Instead, both shards of a leader have the same full followers | 3.18 | 11.1 | 7.8 | 8,000 | 295 |
| **Instead, each shard's log-only voter is the other's first follower, and substitutes for its second one** | 3.36 to 3.41 | 11.5 | 7.9 | 10,700 | 314, 287 |

Equal followers are a little cheaper. But a failed node's devices would then go to two nodes instead of four, and neither an upgraded cluster nor the planner would have that placement.
A substitute needs only a choice of log-only voters, which costs no copy.

The first rule for a slow full replica counted three late quorums in a row. A disk with random delays of up to 80 ms then delayed a third of the commits by 25 ms, so a score now counts those in close succession too.

## Placement

With the default on, a model of the planner showed that a member's fixed role blocks small clusters. In five nodes, every node is a member of every shard. So a dead full replica was never rebuilt, and
nodes that joined a cluster of three would have become log-only voters for good. The planner now places full replicas as if no log-only voter existed. If the best receiver is one, the shard
first drops both, and gets new ones once their nodes receive no replica. It needs no state for that. Growing to 240 to 300 nodes in four ways ends with 12 to 18 peers per node, against 13 to 15 with three voters.

## A forked map

Seed 411000916 failed on a build of this work. A node held a fork of the cluster map with the same version as the leader's, and confirmed a recovery by a shard's former voters. Their epoch then superseded
an intact majority. The leader's answer to a confirmation now carries the shard's placement, and forks merge in both directions. Only unit tests cover this, since later changes moved the seed's schedule.

## Measurements at 396d17c4 and the builds just before it

Each is a single run on a busy machine.

| Case | Result |
|---|---|
| A dead node beside a rebooted one, nine nodes | No loss, and the longest stall is 4.1 s |
| Acknowledgments at a round trip of 100 ms | p50 254 ms and p99 639 ms, which does not confirm the bound of 3.1 round trips |
| Devices at a round trip of 600 ms | All connect, at a p50 of 750 ms and a p99 of 5.5 s |
| 1,400 simulator seeds from 412000000 | No safety failure. Ten deliver in 101 to 121 ms after a fault, against the bound of 100 ms |

The probable cause of those: a deferred follower's commit counted as sent while it waited behind its entries, so its first device waited for up to three ticks. A directed test reproduced that, and the leader now releases them.

## Next steps

- Measure the cost on six nodes and on the 30 nodes of `sparse.toml`, on idle cores. The table above has twelve nodes.
- Scan 20,000 seeds.
- Test `salvage` beside log-only voters with real processes.
- A leader's shards share their eager followers only while each has a log-only voter on the other's first follower. After leaders are rebalanced, nothing restores that.
- A full replica that is up to 25 ms slower than the others sets the latency of a busy shard, since the timeout follows the mean.
