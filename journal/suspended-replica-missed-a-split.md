# A suspended replica that missed a split got no trims for the child

- **Found by** an independent model tester. A backlog in the upper half of a shard filled one disk, the shard split, and the device acknowledged
  everything. The node freed nothing, and all of its replicas stayed suspended.
- **Cause:** it [asked only its own leader](suspended-replica-missed-trims.md), whose state no longer had those accounts.
- **Fix:** it also asks the nodes of each later row of the map within its range, and the child's leader answers, since it has inherited the history. Each
  row has its own cursor, so a child that does not answer delays no other. The expiry still comes only from the parent, whose periods date all of
  the replica's envelopes. `status` no longer says that a suspended replica gets no trims.
- **Test:** `full_disk::suspended_replica_that_misses_a_split_gets_the_trims_of_the_child`.
- **Cost:** a child's request goes to each of its nodes. The node still requests one page per tick.
