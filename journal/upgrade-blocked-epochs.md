# Nodes of version 0.1.0 blocked new epochs

An independent model tester rebooted two upgraded nodes of a mixed cluster, one with an empty disk. With two old nodes in different
zones, 4 of 14 shards stayed down. With one old node the controller stayed down, and `status` named no cause.

The polls for a newer map counted an old node as silent, since it ignores `QueryVersion`. And its shards report no range, which in
the advice stands for the controller, so any of its leaders hid the controller's wait.

At feature version 1, a poll now also subscribes to each node that has ignored its first attempt, and takes the version in that
release's gossip as the answer. The advice identifies the controller by its ID.

Tests: `polls_complete_with_nodes_that_only_answer_subscriptions` and `shard_leader_without_a_range_is_not_taken_for_the_controllers`.

Cost: that gossip has no nonce, so an old node's answer is only known to have arrived during the poll.
