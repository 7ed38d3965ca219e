# `recover-shard --nodes` reset a serving shard

## Problem

An independent model tester cut one link and rebooted one node, whose replicas then waited while the other two served. With `--nodes`,
the command skipped its check and started an epoch. By reading, it also did without that option if the operator reached a follower but not the leader.

## Fix

A shard counts as serving if a current replica has a leader and commits. A follower forgets a silent leader within 1.3 s, and a leader
resigns without a majority. For such a shard, `--nodes` addresses only the replicas that report a conflict or that the map does not list,
and is refused if there is none.

## Cost

The command is refused for the first 2 s of an outage.

## Tests

`recovery_of_a_serving_shard_is_refused_on_named_nodes_without_a_conflict` and
`recovery_of_a_serving_shard_is_refused_although_the_operator_reaches_only_followers`.
