# A preview missed a removal that preceded its message

**Found.** An independent model tester got previews of a removed member's message, after a new admin's removal and after a
restore of the relay.

**Cause.** Only unreadable envelopes of stored admins counted, and the number of unapplied envelopes came from the cursor of
the former epoch.

**Fix.** Admins that unapplied operations appoint count too. The cursor is ignored if its epoch differs, or if it is not
below the envelope's sequence.

**A failed attempt.** That alone broke the test of a first message in an existing group: the one fetched device list was the
sender's, and the admin's was then missing. A preview now fetches up to 4 lists.

**Test.** `unreadable_envelope_of_an_admin_that_is_not_stored_yet_prevents_a_preview` and
`preview_reads_the_preceding_envelopes_of_a_new_epoch`.

**Cost and limits.** After a rollback within one epoch, and until the next sync, an envelope beyond the cursor is still
previewed without those below it.
