# A notification showed a deleted message

**Found by** an independent model tester. A restored backup sent a message again that its device had since deleted, and the recipient's preview showed the text.

**Cause.** A preview applied only the mailbox's changes of members, and read no earlier envelope for a direct conversation.

**Fix.** It applies the message's deletes too, in every conversation. I did not include first copies: a collapsed wake-up could then leave a message without any notification.

**Test.** `notification_hides_a_restored_copy_that_follows_its_delete_in_the_mailbox`.

**Cost.** One more connection if unstored envelopes precede a direct message.

## Behind a backlog

Another model tester put 270 KB before the delete. The relay refuses to return that much, and the preview then showed a direct message unchecked. By reading, so it did if
the delete came from a device of the author that the recipient did not know yet.

The first case is now `Unavailable`, as in a group. In the second, the preview fetches the author's device list, and is `Unavailable` if the envelope stays unreadable.
Checking only restored copies would have cost less, but the copy of an operation that the backup had already sealed carries no mark.

**Tests.** `notification_behind_a_large_backlog_hides_a_restored_copy_that_follows_its_delete`, `unreadable_envelope_of_the_authors_account_prevents_a_preview`.

**Cost.** Behind more than 256 unstored envelopes, or 256 KiB, every direct message gets a generic notification until the app syncs.
