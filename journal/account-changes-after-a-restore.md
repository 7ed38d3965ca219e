# A restore reverted suspensions and deletions

## Problem

A model's review found that an operator's suspension or deletion is shard state like any other, so a restore reverts it. The documents said to keep a
list and repeat the commands. An independent model tester then found that this fails for an account that is newer than the backup: the shard does not know
it, and its device registers it again.

## Fix

If every disk is lost, only the workstation and the backup remain. So the commands record each change on the workstation, and in each of its
backups. `restore` stores that list, and the node submits the missing changes once their shards serve. Each names the change that it replaces, so none
reverts a later command from another workstation.

From feature version 3, a change can apply to an account that does not exist. The shard stores it apart from the accounts, and only a sign-up reads it. The
commands do that only for an account in their record, so a mistyped ID is still refused.

| Rejected | Reason |
|---|---|
| Change the restored state offline | It would differ from a surviving replica at the same log position |
| List the changes in the cluster map | It is lost with the controller, and every node would store every deleted account forever |
| An account record without devices | Contacts would take a suspended account for a deleted one, and replace it as a group's admin |

Another model tester showed that a copy of the workstation's directory overwrote the original's changes in a shared backup. Each update now only appends to that
file (`copied_workstation_adds_to_the_changes_in_a_backup`).

That tester also read that a copy which administers a restored test cluster writes its deletions into the real backups, whose restore would delete real
accounts. Both clusters have one ID, so each change now names a node's address. A backup keeps that only if its own map has another, and such a change is
repeated only by a restore at that address (`change_in_a_cluster_at_other_addresses_does_not_reach_the_original`). Not writing it at all would revert it in a
cluster that has really moved. A further tester restored the real cluster on the test's machines, which deleted the account. So such a deletion was then repeated
as a suspension, with a warning. A test cluster with the original's addresses, in an isolated network, still cannot be told from it.

## A move or a test

A model's review noted that this weakened a promise: a deletion in a cluster that had really moved could be resumed after a restore. That the cluster was
started from the backup is no evidence, since a restore is also the only way to give a node another address. Two other facts usually differ, and the command now records them:

- A move keeps the workstation's directory, and a test uses a copy. Each backup has the inode and creation time of the directory that took it. A path would not do, since a standby site has the same one.
- The original serves during a test, and is gone after a move. The command asks the nodes at the backup's addresses.

If both indicate a move, a restore at the new addresses repeats the deletion. If both indicate a test, it repeats nothing. Otherwise it suspends, which destroys nothing and serves no abuser.

**Proof for the rest.** The original is unreachable. The operator restores its backup at other addresses, deletes an account there, and later restores the same backup on those machines again. In one execution the
first restore was the recovery, and the account must stay deleted. In the other it was a test, and the account must be active. The commands, files and messages are the same, whichever directory both use; a test can also
have devices. Only the operator's intention differs, so no record can decide. With a copied directory both executions get a suspension. With the original directory both get the deletion, which is why
the manual asks for a copy in a test. The backup still has the account then, and a restore without that entry returns it.

**Rejected:** a `restore` that fails until the operator decides. It would stop a recovery, on every node, for a question that can wait.

**Cost:** while a listed backup has addresses that the cluster has left, each account command asks those nodes, and waits for its `--timeout` if they are silent.

**Tests:** `change_in_a_cluster_at_other_addresses_does_not_reach_the_original` (the move), `restore_on_the_machines_of_a_test_cluster_repeats_none_of_its_changes` and
`deletion_in_a_cluster_that_may_be_a_test_is_repeated_as_a_suspension`. The last showed that a test's resumption must be repeated if its suspension is.

## What remains

A backup that was moved has only the changes until then. The first version [served the accounts briefly](restored-shard-served-suspended-accounts.md).

A device's own revocation or deletion reaches only its shard and its account's devices. If the shard loses it, nothing at the relay can tell the
restored state from a current one until such a device [gives it back](../docs/device.md#a-restored-relay). Refusing every login until then would lock out
each account that has lost a device.

## Tests

`deletion_of_an_account_outlasts_a_restore`, `account_that_a_restore_has_lost_stays_suspended_or_deleted` and
`only_the_last_change_is_repeated_and_only_after_an_earlier_one`.
