# A returning device could not be decrypted

**Found by** an independent model tester, on a real cluster with advanced clocks. A tablet returned after 14 days, deleted a message and
sent another. Both were acknowledged, and the laptop kept showing the deleted text. A restored phone did the same with a friend's device.

**Cause.** Each daily audit or retry of a gap starts an Olm session, and a device kept the 8 most recently used per peer. After 8 days,
the laptop had deleted the only session that the tablet knew.

**Fix.** The peer sends in the session that it used last, and may stop anywhere in its mailbox. So an unanswered session is neither evicted
nor counted until the peer answers a later one. Only the peer's own progress now displaces a session.

| Option | Verdict |
|---|---|
| Keep more sessions | Moves the threshold |
| Also keep the last session that received a message | Fails if the tablet reads half of its mailbox, and then sends |
| Always reuse an unanswered session | vodozemac refuses a gap of over 2,000 messages, so after an expiry the rest of the session could be lost too. Used only from 64 sessions, to bound the store |

**The same mistake,** found by reading: an inbound Megolm session was deleted 28 days after its last use. A sender that encrypted a message,
lost its connection and returned later uploads the same bytes. A session now ends only after its sender has used a much later one.

**Tests.** `crypto::olm::tests::returning_peer_is_decryptable_at_every_point_of_its_mailbox`,
`session_count_is_bounded_while_the_peer_is_absent_and_falls_when_it_answers`, and
`crypto::inbound_megolm::tests::session_expires_only_after_its_sender_has_used_a_much_later_one`.

**Cost.** Up to 64 Olm sessions per absent peer instead of 8, and a silent sender's last Megolm ratchets stay. They open no stored message.
The fix is on the receiving side: a laptop with an earlier version still evicts.

**Checked** on a real cluster with three devices: the laptop edited a message that the offline phone deleted, and the tablet returned
after 14 days and edited another before it synced. All three and the peer showed the same history, without a gap.
