# Voters that keep only the log

## Problem

[Five voters](five-voters.md) survive a power loss beside a dead node, but five full replicas need five stores and five state machines. On six nodes at 20,000 operations per second,
they cost 9% of the operations per CPU second and 25 to 50% more memory. They also need two thirds more disk space (computed).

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
4. **A role is fixed when the replica is created.** A replica that finds itself in the other role ignores the shard's messages, and is discarded once that is committed.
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
