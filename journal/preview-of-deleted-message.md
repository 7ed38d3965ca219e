# A notification showed a deleted message

**Found by** an independent model tester. A restored backup sent a message again that its device had since deleted, and the recipient's preview showed the text.

**Cause.** A preview applied only the mailbox's changes of members, and read no earlier envelope for a direct conversation.

**Fix.** It applies the message's deletes too, in every conversation. I did not include first copies: a collapsed wake-up could then leave a message without any notification.

**Test.** `notification_hides_a_restored_copy_that_follows_its_delete_in_the_mailbox`.

**Cost and limit.** One more connection if unstored envelopes precede a direct message. Beyond 256 of them, or 256 KiB, such a message is shown unchecked.
