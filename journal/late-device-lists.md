# A late device list destroyed a message's key

**Found by** independent model testers, in five ways: a 12 s or a 15 s outage of the recipient's network, a link of 256 kbit/s, an outage of
the sender's shard, and a later new device of a sender whose list had once been late. An acknowledged first message never showed.

**Cause.** After 10 s without the sender's device list, the mailbox skipped the envelope's Olm messages and acknowledged it. The account
also stayed marked for the session, so its next device got no wait at all.

**Fix.** After the timeout, the envelope is stored whole in `deferred_envelopes`, in the cursor's transaction, and so are that device's later
ones. They are opened in order when the list is there. A longer or paused timer was rejected: it blocks every other sender, and a slow link
has no outage to pause for. Two details mattered:

- A crash between the pipeline's stages delivers a deferred envelope again. Its Olm messages must not be stored twice, since the second copy
  would be undecryptable and void an answer.
- Deferred envelopes are opened only while the pipeline is empty, so that a sync answer overtakes nothing.

**Tests.** `device::tests::receiving::envelopes_of_a_sender_with_a_late_device_list_are_applied_when_it_arrives` and
`envelope_that_is_deferred_before_a_crash_is_opened_once`.

**Cost.** Store format 7. Deferred envelopes wait for the end of the catch-up, and are decrypted on one thread.
