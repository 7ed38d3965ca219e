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

**Fix.** Before `finalize-upgrade`, a node with 0 takes the ID of any member, until all of its replication peers have sent 0 too. Until
then some of them run 0.1.0, which checks no ID anyway. A delta with such a 0 applies to a map with any ID, since that node may have led the controller.

Drawing no ID at feature version 1 was rejected again on paper. The files of a 0.1.0 cluster keep that version after `finalize-upgrade`,
so no such cluster would ever notice a second bootstrap.

**Tests.** `node_that_has_only_run_the_first_release_takes_the_id_of_its_cluster` and `id_0_is_final_once_all_replication_peers_have_it`.

**Cost.** One store key. A disk that missed the whole upgrade joins a second bootstrap that its map lists, as it would under 0.1.0.
