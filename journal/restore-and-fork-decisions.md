# Two commands destroyed data on an inference

## A restore repeated a test cluster's deletion

A backup's `account-changes.json` gets every later deletion, also from a copy of the workstation that administers a test cluster. Earlier fixes
([one](account-changes-after-a-restore.md), [another](account-changes-of-other-backups.md)) refined the evidence: addresses, the directory's inode, whether the original answers.
A test at the original's addresses leaves none, and an independent model tester's script showed a real account deleted for good, without a warning.

No evidence can be enough, so a restore now repeats every deletion as a suspension.

| Option for remembering that it waits | Verdict |
|---|---|
| The workstation's record | It lacks a test's deletion, which only the backup's file has |
| A list on the restored nodes only | Lost when the shard moves or is restored again, after which `resume-account` would revive a deleted account |
| A new account state | Needs feature version 4, but a backup may have any |
| **A reserved prefix of the suspension's change ID** | Replicated, backed up, and understood as a suspension by every release |

Restored nodes also keep the list, for `status`. If every replica of the shard moves away, `status` no longer asks, but the refusal remains. A real deletion now needs one command after a
restore, and one that followed two unrecorded changes is not repeated, as is the case for a suspension.

## `recover-shard --keep parent` superseded intact children

The command compared each child with the copy, kept only the worst result, and took back the copy's whole range. It now takes back the hashes through the last disputed child, with a
new recovery scope that ends before the next one.

A shard's range has no holes, so an intact child below a forked one cannot stay. Cutting the forked child's hashes from the copy as a shard of their own would keep it, but the
controller has no operation that replaces a child. The command instead refuses until `--supersede` names that child. Only a unit test of the plan covers this order.

## Tests

`deletion_in_a_test_cluster_at_the_same_addresses_loses_no_envelope`, `parent_that_is_kept_supersedes_only_its_forked_child` and
`parent_takes_back_only_the_hashes_through_its_last_disputed_child` are new. The last replaces `advice_for_a_fork_names_every_child_that_the_parent_would_supersede`. The tests in
`restored_accounts.rs` that expected a repeated deletion now expect a suspension, and the known-issue test of a deletion that is not final is gone, since that is now the rule.
