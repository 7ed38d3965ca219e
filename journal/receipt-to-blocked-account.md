# A blocked account got delivery receipts

**Found by** an independent model tester. A newly linked phone sent a receipt for a blocked stranger's earlier message, which showed that the account was online.

**Cause.** Receipts did not consult the blocks, unlike sync requests.

**Fix.** They wait for the list of blocked accounts, and stay due while their author is blocked.

**Test.** `blocked_account_gets_its_receipt_only_after_the_unblock`.
