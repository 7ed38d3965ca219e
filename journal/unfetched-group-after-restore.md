# A group that a restored mailbox revealed had no gap

| | |
|---|---|
| Found by | An independent model tester, with two scripts |
| Symptom | A group's creation was in the reader's mailbox at the backup, and a member wrote afterwards. After the restore, the reader lacked the message without a gap, and its answer closed the creator's gap too |
| Cause | A loss on the relay was extended to a group that sync revealed, but not to one whose add came from the mailbox, "which is usually new". The mailbox's senders hid that for the creator's own messages, except below feature version 2 |
| Fix | Any add that is dated before the device noticed the loss extends it to the group's members |
| Test | `group_that_a_restored_mailbox_reveals_has_a_gap_until_its_members_answer` |
| Cost | A mailbox does not mark where its epoch starts. So a group that was created between the restore and the device's return also has a gap and a hold, until a member without the gap has answered |

The loss of a store needs no such rule. The other copy trims its mailbox in order, so an add that is still there is followed by all of its group's envelopes.

An independent model tester then found the sibling: the restored mailbox had the add of another account, to a group that the reader knew. Such an add now extends the loss too, unless the reader joins
only afterwards (`add_of_another_account_in_a_restored_mailbox_opens_a_gap_for_that_account`).
