# A backup repeated the wrong account changes

An independent model tester found both bugs by following the manual.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A moved backup got a copy of the workstation's record, and a deletion returned as a suspension, with a false warning | Each entry of that record has an origin, which only the update of a backup removed | `restore` compares each origin with the backup's map | `deletion_outlasts_the_restore_of_a_moved_backup_with_the_workstations_record` |
| A test's directory later administered the real cluster. Its next backup got the test's deletion, and a restore deleted the real account | Each new backup got the whole record as changes to repeat | A change that was recorded before the backup began is marked, and is not repeated: the shards have it, unless the cluster did not | `later_backup_repeats_no_deletion_that_only_a_test_cluster_had` |

Both tests failed without the fixes. Asking the cluster for each recorded account was rejected, because a backup would then wait for every unavailable shard.

**What remains.** An incomplete backup, one from before `finalize-upgrade`, and a moved one that gets the workstation's file have no marks, since their shards may lack a real
change. They repeat the test's deletion, so the manual says to discard the test's directory.
