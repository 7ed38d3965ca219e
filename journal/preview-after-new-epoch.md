# No group message had a preview after a new epoch

**Found by** an independent model tester. It was a regression of the fix that reads a message's preceding envelopes for a removal.

**Cause.** The device counted them from its cursor, or from 0 in a new epoch, and the relay refuses more than 256. The mailbox had only a few.

**Fix.** Above that limit, the device first checks whether the mailbox has the envelope 257 before the message. If not, it asks for 256.

**Test.** `notification_counts_only_the_preceding_envelopes_that_the_mailbox_has`. **Cost.** One more request in that case.
