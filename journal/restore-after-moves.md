# A restore omitted the shards that had moved to the node

## Problem

An independent model tester drained three of six nodes after a backup, and restored the other three. Each loaded 6 of its 13 groups, and no
shard served. `restore` ran offline, and selected by the newer of two outdated maps. The first remedy only told the operator to supply the
output of `get-map`.

## Fix

`restore` asks the other nodes for the map. It has no `admin.toml`, so the admin API answers `get_map_delta` for a node's certificate,
which gets the same map from the peer port anyway. The answer counts only if it continues the backup's map and has its addresses. A node
that is only a learner in the last report also gets its copy.

Loading every shard on every node was rejected. A new epoch supersedes each needless replica, which then copies itself to a file, so a node
would need twice the size of the cluster.

With the current map, a restore splits the backup for later children. That made two more finds of another model tester the default path:

| Find | Cause | Fix |
|---|---|---|
| Restoring one node started an epoch in a serving child | The leader took the derived state's position for a committed entry that it had lost | A position with the bootstrap's term proves nothing. My first attempt changed only the leader, and the follower then refused the snapshot forever |
| A backup overrode a surviving replica that had missed the split | `recover-shard` left the hashes to any child that was not empty | It takes them back if each child's state was split from an earlier copy than the parent's best log |

The survivors may be stopped during the restore, or have an earlier release, which refuses the request. So `restore` also leaves the backup's path in
`pending-load.json`. Until the node is ready, a replica that it did not restore, and that stays empty and leaderless for 3 s, makes it restart. It then
restores that shard into a scratch directory and salvages it, which never replaces a better copy. Each shard causes at most one restart.

## Cost

If no node answers, `restore` waits for up to two timeouts. A late load needs the shard's size twice, and a backup that the service can read.

## Tests

`restore_loads_the_shards_that_a_node_got_after_the_backup`, `restored_nodes_load_the_shards_that_returning_nodes_reveal`,
`restore_of_one_node_after_a_split_starts_no_epoch`,
`restore_does_not_override_a_survivor_that_missed_a_split` and `node_certificate_reads_the_map_and_changes_nothing`.
