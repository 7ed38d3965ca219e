# Accounts of a pending split could not be suspended

**Found by** an independent model tester. While a backlog postponed a split, `inspect-mailbox`, `suspend-account` and `delete-account`
failed for the upper half of the shard's accounts, which kept sending.

**Cause.** The commands asked the child's row in the cluster map, whose shard did not exist yet.

**Fix.** They first ask the parent's leader, and believe it only if its own shard has the account.

**Test.** `account_in_the_range_of_a_pending_child_is_inspected_and_suspended`.
