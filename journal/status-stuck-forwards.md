# `status` was healthy across a partition

An independent model tester cut the links between two halves of a cluster, each of which held whole shards. No send between them
completed, and `status --wait` reported HEALTHY, since it judged each Raft group alone.

A node now reports the shards whose oldest forward has not changed for 10 s, and whether the controller has left its reports
unanswered for 7 s. Either degrades the cluster, unless an outage explains it. Comparing two polls in `status` would have needed no
new field, but would have delayed the command on every busy cluster.

Tests: `partition_between_healthy_shards_is_reported` and `node_that_the_running_controller_does_not_answer_degrades_the_cluster`.

Cost: two fields in the node's status. After the links return, the cluster can stay degraded until the next report, at most 16 s.
