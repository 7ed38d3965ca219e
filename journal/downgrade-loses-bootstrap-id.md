# A downgraded node came back as another bootstrap

**Found.** An independent model tester started 0.1.0 disks for the first time with this version, downgraded a node, changed the map
and upgraded the node again. `status` reported two histories, and under load no shard served.

**Cause.** Version 0.1.0 stores the map without `bootstrap_id`. The node took that for the ID 0, and preferred it to its stored ID.

**Fix.** A stored map without the field takes the stored ID, unless an operator has restored it. Drawing no ID before
`finalize-upgrade` would also work, but would hide a second bootstrap of such a cluster.

**Test.** `node_answers_replicas_only_once_their_bootstrap_id_survives_a_restart`.

**Limits.** A node that ran only 0.1.0 since such a first start has no stored ID. A second tester showed that one which is added or
emptied while all nodes are downgraded now reports the conflict, since the others regain their ID. I kept the fix, whose bug needed less.
