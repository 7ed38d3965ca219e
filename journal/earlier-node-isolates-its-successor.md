# A node from before a restore cut off the machine that had got its ID

- **Found by** an independent model tester. A node was added after the backup, and was down during the restore. `add-node` gave its ID to a new machine, and the earlier one booted. The other nodes then
  ignored the new one, its devices' sends waited for the whole 39 s of the observation, and `status` was critical without a cause.
- **Cause:** a regression of [keeping such a node apart](restore-superseded-an-added-node.md). The restored nodes dropped every frame with its ID. Since it also ignored them, the fence by incarnations could no longer stop it.
- **Fix:** they drop only frames whose sender does not descend from the restore. If they get both kinds from one ID within a few seconds, they tell that ID so. Only a process that keeps its replicas apart from that restore
  obeys, so the notice is harmless on the successor's connection. It stops like any duplicate process, and keeps its disk. Accepting the successor's frames alone would leave the two replacing each other's connections.
- **Test:** `added_node_stops_if_the_restored_cluster_has_its_id_on_another_machine`. The tester's script passes.
- **Cost:** one peer message, which earlier releases ignore.
- **Limit:** `status` does not name the stopped machine, whose address no other node knows.
