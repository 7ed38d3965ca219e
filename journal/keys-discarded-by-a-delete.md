# A delete discarded the keys of other messages

**Found by** two independent model testers, on real processes with one unavailable shard.

**Symptom.** A message was sent with a deferred key. The sender then applied a delete in another conversation, its own or another
account's. The message was acknowledged, and its recipient never got the key.

**Cause.** Every erasure discarded the keys of all stored sends, and a missing key counted as a sent one.

**Fix.** The history reports which of the device's own sealed operations it has erased. Only the sessions whose stored keys decrypt one
of them lose those keys, and they end. Their backfills stay, and supply the session's unacknowledged operations over Olm, which leaves no key on the sender.

| Option | Assessment |
|---|---|
| Keep the key | It decrypts the stored ciphertext of the deleted text |
| Advance the key past the deleted message | The earlier messages are lost |
| Send the operations again in a new Megolm session | Every recipient gets them twice, with a second notification, and the relay's send counts no longer match the operations |
| **Supply them over Olm, to the devices without the key** | Chosen. Released devices accept such pages |

**A regression.** Another model tester found that a slow link then never finished: only the session knew that a backfill was queued, so each new one
queued another copy behind the stored sends. The row now holds the sequence of its last send, until it grows or a new incarnation deletes the
sends. `new_session_queues_no_second_copy_of_an_incomplete_backfill` shows it.

**Test.** `deletes_in_other_conversations_leave_a_deferred_key` and `delete_discards_the_keys_of_its_text_and_the_other_messages_stay_readable`.

**Cost.** A delete before its message's acknowledgement starts a new Megolm session. A new field of `OperationBatch` costs one more send per supplied device.

**A false gap.** At first, a device that was supplied over Olm kept the bodies that it could not decrypt. A model tester showed that their gap held its replies
until the sender returned. The sender now names the session and the number of supplied operations, and the device discards those bodies unless it has more of them,
or a key of the session. The second test above checks the gap.
