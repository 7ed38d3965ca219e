# A preview missed a removal that preceded its message

**Found.** An independent model tester got previews of a removed member's message, after a new admin's removal and after a
restore of the relay.

**Cause.** Only unreadable envelopes of stored admins counted, and the number of unapplied envelopes came from the cursor of
the former epoch.

**Fix.** Admins that unapplied operations appoint count too. The preview logs in with the cursor's epoch and position, and
ignores the cursor if the relay reports a new epoch or a rollback, or if it is not below the envelope's sequence.

**A failed attempt.** That alone broke the test of a first message in an existing group: the one fetched device list was the
sender's, and the admin's was then missing. A preview now fetches up to 4 lists.

**Test.** `unreadable_envelope_of_an_admin_that_is_not_stored_yet_prevents_a_preview`,
`preview_reads_the_preceding_envelopes_of_a_new_epoch` and `a_preview_reads_the_envelopes_whose_sequences_were_reused`.

**Cost and limits.** One more connection for each preview between a restore or a rollback and the device's next sync.

## A removal that is not confirmed yet

By a model's review: a message between the two steps of its author's removal was previewed, and then voided. A former member's message that is not voided is now `Unavailable`:
`unconfirmed_removal_of_the_author_prevents_a_preview`. That includes the rare one that a confirmation before it has spared.

A message that precedes both steps in the mailbox stays a preview. The admin's shard may have accepted the removal and be cut off from the recipient's, so that nothing within the recipient's
reach differs from a group without a removal. There, the preview must show the message. Asking every admin's shard first would let any one of them disable the group's notifications.
