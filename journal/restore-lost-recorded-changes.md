# Three ways in which a restore lost a recorded account change

Independent model testers found them. The first two were regressions of repeating [only the changes that a backup can lack](account-changes-after-a-restore.md).

| Trigger | Cause | Fix |
|---|---|---|
| A suspension was repeated after a timeout | The restore dropped the changes from before the backup, so the node took the restored account's change for a later command | They stay as predecessors of a change that is repeated |
| A backup directly followed `finalize-upgrade` after a restore | It counted the waiting deletions as part of its shards, up to 1 s before they were submitted | It does so only if every member has first answered that it has no restored change |
| A shard moved before `finalize-upgrade` | The deletion of a lost account waits for feature version 3, but nodes shared and kept their changes only before version 2 | They do so before version 3 |

**Tests:** `suspension_after_an_unrecorded_change_outlasts_a_restore` and `deletion_of_a_lost_account_waits_for_the_upgrade_across_a_move_and_a_backup`. The second checks what a backup would count, not the race itself.

**Cost:** a backup first asks every node, if the workstation has a record. While a member is down, it marks no change as earlier, so its restore repeats all of them, also a test cluster's.
Until `finalize-upgrade`, a restored node sends each change of a shard that it lacks once per second, which can cost the receiver a store commit.
