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
| Send to the log-only voters only while a full replica is late | Built for sparse traffic, where they are the last followers that the leader asks. A busy shard sends them every entry |
| Change a member's role in place | On paper: a full replica needs a snapshot anyway, and a half-converted store would need its own recovery rules |

`tests/simulation/log_only_voters.rs` in `ruvo-replication` has each run above, and `random_faults_with_log_only_voters` draws the usual faults.
No test fails without the epoch of rule 5: the shard then gets one by another rule, probably the proof of lost entries.

## Cost, and the default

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
followers, which a log-only voter needs too. So shards keep three voters by default. Capacity at saturation was not measured.

## Next steps

- Send a log-only voter fewer heartbeats, and no entries while all three full replicas are current. Only that would remove the cost with sparse traffic and the WAL's bytes.
- `recover-shard`, `salvage` and the advice of `status` see only the full replicas. The simulator runs them with log-only voters, but no test with real processes does.
- A node's metrics and the count of its replicas in `status` do not tell the roles apart. The planner's weight of 0.5 for a log-only voter is a guess.
