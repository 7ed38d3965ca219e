# Two damaged replicas of one shard could not be rebuilt

- **Found by** an independent model tester, who flipped a bit in two replicas of a shard. `rebuild-replica` refused both, and `check-restart` every node.
- **Cause:** the [rebuild](rebuild-of-one-replica.md) counted no damaged replica towards the majority. That was needed: the leadership returns to the
  preferred replica, so the other damaged one could supply the snapshot, exit, and leave a single copy.
- **Fix:** replication knows which local replicas are damaged. Such a leader transfers to an undamaged follower, and such a follower sets the flag
  with which a node that catches up already declines the leadership, so earlier leaders respect it too. A damaged replica still votes and stores
  entries. So the command counts it, once it has read the leader's whole state without an error. A flag alone would not prove that, since a restart forgets it.
- **A regression,** found by another model tester: two concurrent commands each counted the other's replica, and deleted a majority. The command now reserves
  its node before its last survey, as `check-restart` does. Only the tester's script shows that race;
  `rebuild_reserves_its_node_while_it_checks_the_others` checks the reservation.
- **Rejected:** clearing `can_lead`, which also removes the replica from the fit quorum and from membership changes.
- **Test:** `two_damaged_replicas_are_rebuilt_from_the_third`. The unit test of `status` now damages all three replicas to get the advice without a rebuild.
- **Cost:** a transfer of the leadership at each finding, and one more read of the shard per rebuild beside another damaged replica. Not timed.
- **Limit:** if the undamaged leader fails during the snapshot, the other damaged replica cannot be elected without it, so the shard waits for that node.
