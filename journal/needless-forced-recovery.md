# `recover-shard` accepted what it should refuse

An independent model tester found two cases on real processes. Each started a needless epoch.

| Case | Cause | Fix |
|---|---|---|
| The shard served, and only a rebooted replica behind a broken link waited | Any one replica could accept the command | The command refuses if the statuses show a leader and a majority, unless `--nodes` names the replicas |
| The same, while the operator reached only the leader and the waiting replica (a second tester) | The refusal counted the answers | A current leader whose commits do not stall proves its majority, since it resigns without one |
| One replica ran, and the plan named a dead node's log | A survey's reports never expired | A forced recovery first drops those that are older than 20 ticks |

Tests: `forced_recovery` in the cluster tests. Cost: a replica whose disk delays its answers for 2 s counts as not running.
