# A refused approval left the device in the second account's list

**Found.** An independent model tester noted it as a lead.

**Cause.** The list changed before the relay refused the link record, which another account had stored.

**Fix.** The approval fails first if the stored record names another account. If two approvals race, the refused one revokes
the device.

**Test.** `code_that_another_account_has_approved_adds_no_device`. The race has no test.

**Cost and limits.** None.
