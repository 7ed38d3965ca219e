# A receipt that a block had withheld was never repeated

**Found by** a model tester, as a lead. The message stayed `Acknowledged` until its reader got another one in that conversation. By reading, an expiry had the same effect.

**Cause.** A receipt is no operation, so sync does not supply it.

**Fix.** A device that answers a request of an account with a gap sends its receipts again, for each shared conversation in which it has a message of that account.

**Test.** `receipt_that_a_block_has_withheld_is_repeated_after_the_unblock`.

**Cost.** One receipt per such conversation, request and device of the author. Like any later receipt, it also covers messages that arrived before receipts were turned on.
