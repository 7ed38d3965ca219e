# A restored shard served suspended and deleted accounts

- **Found by** two independent model testers. In 2 of 42 restores, a device that reconnected every 20 ms read its mailbox and sent. And after
  the restore of a backup from before `finalize-upgrade`, the accounts stayed active for good.
- **Cause:** a thread outside the event loop [repeated the changes](account-changes-after-a-restore.md) once a poll showed the shard as available, and
  nothing held the logins. It dropped a change that the feature version did not permit.
- **Fix:** the node itself has the changes. After its read-index check, a login is refused with `unavailable` if its account lacks one.
  `inspect-mailbox` shows the state that the change will set. A change stays until it is committed, also across `finalize-upgrade`.
  With feature version 2, a lost account is changed as soon as it is registered again, before its login completes.
- **Nodes that were not restored** do not have the list. So a replica submits the changes in the round in which it learns of a leader, which is
  safe on an outdated state because each names its predecessor. A restored leader thus logs them before the `StartIncarnation` that every
  sending or receiving login needs in the new epoch.
- **Two regressions of the first version,** found by another model tester. With a restored map of feature version 1, it kept the changes until `finalize-upgrade`.
  An account that had been suspended and resumed was refused until then, and a node without the backup served a deleted one. A change proves that the upgrade
  was finalized, so the node submits it [once no member runs 0.1.0](restored-change-stops-first-release.md).
- **Rejected:** holding the leader's read indexes. That stops the whole shard while one change cannot be applied, and the leadership can move
  to a node without the list.
- **Tests:** `restore_from_before_the_upgrade_repeats_the_changes_also_for_nodes_without_the_backup` and `account_that_a_restore_has_lost_stays_suspended_with_feature_version_2`
  fail without the fix. `deletion_of_an_account_outlasts_a_restore` asserts the first answer again. The tester's script saw no login in 20 restores.
- **Cost:** while changes remain, the event loop reads their accounts once per second and at each change of a leader. Not timed.
- **Limit:** a node that was not restored serves those accounts until the changes are committed if its own old disk leads. Its logins that only peek or
  recover are protected only by the changes' place at the start of the leader's term.
  Before feature version 3, only a restored node can refuse an account that is newer than the backup, and only while it has that shard.
