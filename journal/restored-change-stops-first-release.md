# A restored account change stopped the nodes of 0.1.0

- **Found by** an independent model tester. A backup from before `finalize-upgrade` was restored, and the nodes started as 0.1.0. When one was upgraded, the two others exited, and every shard stopped.
- **Cause:** a regression of [an earlier fix](restored-shard-served-suspended-accounts.md). The upgraded node logged the repeated suspension, which needs feature version 2, although the map had version 1.
- **Fix:** with that map, a node logs the changes only while every member has sent it a clock reading on its current connection in the last 10 s. 0.1.0 sends none, and both later versions answer a request for one.
  Members without a replica of the shard count too, since they can get one.
- **Meanwhile** a restored node refuses the logins, and sends all changes to each peer that connects, and each to the nodes of its shard once per second. Those refuse the logins too, end the existing ones, and submit the change when they can.
  They store it too, but pass it on only to a peer that connects, since a periodic message could circulate forever. An account that already has the state of its last change is not refused.
- **A regression of the first version,** found by another model tester: only the voters in the map got the changes, so a replica that had just moved served logins, which then lasted.
  `waiting_change_from_a_node_without_the_shard_ends_an_earlier_login` tests the end of a login. Only the tester's script tests the move.
  The peers also kept the changes only in memory, so they were lost once the restored nodes had been replaced and the others restarted. That test now ends without the restored node.
- **Rejected:** waiting for `finalize-upgrade`. The usual restore, with only upgraded nodes, would then leave the accounts undeleted and answer `unavailable` instead of the final error.
- **Test:** `restore_from_before_the_upgrade_logs_no_change_while_a_node_may_run_the_first_release`, in which a stopped member stands for 0.1.0. The tester's script, with that release, passes.
- **Cost:** one peer message, which earlier releases ignore. During the wait, a restored node keeps a connection to every member. A member that is down delays the changes as it delays `finalize-upgrade`.
- **Limit:** nodes of 0.1.0 serve those accounts. Once the changes are logged, a downgraded node exits, although `status` says that the upgrade is not finalized.
