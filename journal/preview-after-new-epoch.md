# No group message had a preview after a new epoch

**Found by** an independent model tester. It was a regression of the fix that reads a message's preceding envelopes for a removal.

**Cause.** The device counted them from its cursor, or from 0 in a new epoch, and the relay refuses more than 256. The mailbox had only a few.

**Fix.** Above that limit, the device first checks whether the mailbox has the envelope 257 before the message. If not, it asks for 256.

**Test.** `notification_counts_only_the_preceding_envelopes_that_the_mailbox_has`. **Cost.** One more request in that case.

## Envelopes that a restore brings back

**Found by** a model tester, as a lead. If the backup held more than 256 envelopes that the device received later, every preview was `Unavailable` until its next sync.

**Cause.** Without a valid cursor, the stored envelopes count as preceding ones too.

**Fix.** The device then reads up to 2,048, in pages. Beyond that the result stays `Unavailable`, as for any large backlog.

Stopping at the first envelope that the device has already decrypted would need no limit. I rejected it: another shard can forward such an envelope again after a new delete or removal.

**Test.** `notification_reads_past_the_stored_envelopes_that_a_relay_restore_has_brought_back`. **Cost.** Up to 7 more connections and 2 MiB for such a preview.
