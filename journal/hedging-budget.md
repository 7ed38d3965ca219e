# A budget for the log-only voters

## Problem

On 75 machines, three voters held 150,000 operations/s, and the default layout collapsed, with 23 KB of WAL per operation instead of 8.8 ([time-budget.md](time-budget.md)).
The code had four ways in which congestion resumed the [paused voters](log-only-voters.md#paused-voters), each of which added two copies to three:

| Rule | Why congestion triggered it |
|---|---|
| A quorum that takes more than 25 ms resumes both | The median took 23 ms there. It also fired while both full followers were late, when no log-only voter can help |
| They stay resumed while a full replica lacks a commit | With them, the slower follower always lacks one |
| A log-only voter that lags is resumed, so that raft-rs repairs it | A congested node thus got the data of four more shards |
| A full replica more than 12 ms away resumes both | A queue that lasts 16 s looks like distance |

## Options

| Option | Verdict |
|---|---|
| Resume only for a silent or withdrawn replica | On paper: each commit then waits for the slowest of three machines, and a stall of one costs up to a second |
| Let a log-only voter acknowledge a new entry without its data | On paper: it adds no bytes, but a dead voter beside an old disk then stops the shard, which is what five voters are for |
| **One voter, only once two full replicas have the entry, within a budget** | Built. [replication.md](../docs/replication.md#log-only-voters) has the rules |

The timeout grows as the budget is spent, so the budget goes to the longest waits, and no threshold has to suit all machines. Beyond the budget, one voter gets the data only while a full replica is more than 200 ms
behind the second one, and then until it is within a tick. That is at most a third more WAL, on the shards that have such a replica. A lagging paused voter is repaired with omitted entries.
Distance counts only relative to a log-only voter's.

Safety does not change: these rules only delay messages, and a commit still needs three voters. Both voters still get every entry beside a full replica that is lost, since nothing can be omitted then, and a paused one
could not take over quickly.

## Full links

With five [full links](full-links.md#several-full-links), the one voter beyond the budget was often on such a link too, and the substitute of a quiet shard was a quarter of the traffic. A voter now gets no optional copy
while it or the leader reports long queues, and backs off after a late answer. A shard whose quorums are always late has no substitute, since its third full replica gets each entry at the timeout anyway.

The reports alone were not enough, because they flicker. Nor may they delay a failover on machines that always jitter. So a full replica that has acknowledged nothing for 0.3 s overrides them, and after 2 s the backoff too.

On 99 one-core machines at 50 to 150 operations/s each, 6fc72b2e had no hedge, and log-only voters got 3.0 KB per operation as substitutes.
