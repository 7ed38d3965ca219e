# A new epoch waits for a node of version 0.1.0

A model's review on real processes lost a disk during an upgrade. Shards that needed an epoch waited for a controller of version 0.1.0, or for a former voter of
that version that the map still listed. For the latter, `status` named no upgrade.

The wait cannot be removed safely. That release neither answers a linearizable read of the map nor reports that it has no replica, and its silence equals that of a node
with a later copy. Starting the epoch anyway could supersede acknowledged sends. It ends when that node is upgraded, or by `recover-shard`.

`status` now names the upgrade in the second case too. The test is `wait_for_a_node_of_the_first_release_names_its_upgrade`, on invented statuses.
