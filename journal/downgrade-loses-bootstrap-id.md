# A downgraded node came back as another bootstrap

**Found.** An independent model tester started 0.1.0 disks for the first time with this version, downgraded a node, changed the map
and upgraded the node again. `status` reported two histories, and under load no shard served.

**Cause.** Version 0.1.0 stores the map without `bootstrap_id`. The node took that for the ID 0, and preferred it to its stored ID.

**Fix.** A stored map without the field takes the stored ID, unless an operator has restored it. Drawing no ID before
`finalize-upgrade` would also work, but would hide a second bootstrap of such a cluster.

**Test.** `node_answers_replicas_only_once_their_bootstrap_id_survives_a_restart`.

## A disk without the stored ID

**Found.** A second model tester added a node, or emptied one, while all nodes were downgraded. After the upgrade the others regained their
ID, and that node stopped with a conflict.

**Cause.** The ID 0 meant both "this cluster has none" and "this disk has never seen it".

**Fix.** Before `finalize-upgrade`, a node with 0 takes the ID of a member whose own disk 0.1.0 has written since it got that ID. A delta
with such a 0 applies to a map with any ID, since that node may have led the controller.

**A regression.** My first fix took the ID of any member, until all replication peers had sent 0. I reasoned that 0.1.0 checks no ID anyway.
A model tester bootstrapped such a cluster again by mistake during its upgrade, and then mounted the real disks one by one. Each joined the
empty cluster and was overwritten, while `status` said HEALTHY. That fix also preferred the stored ID to an explicit 0 in the map, so an
upgraded node conflicted with peers whose earlier release had continued with 0. Only a map without the field takes the stored ID again.

Drawing no ID at feature version 1 was rejected again on paper. The files of a 0.1.0 cluster keep that version after `finalize-upgrade`,
so no such cluster would ever notice a second bootstrap.

**Test.** `node_that_has_only_run_the_first_release_takes_the_id_of_its_cluster`.

**Cost.** One store key, and 2 bytes in the frames of such a node. A second bootstrap that is itself downgraded and upgraded again passes for the first.

**Open.** If no other node was downgraded while its map changed, the added node still reports the conflict. Nothing then tells its cluster from a second bootstrap.
