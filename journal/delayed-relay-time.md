# A removal that was dated before an acknowledged message

**Found by** an independent model tester, with a proxy that delayed one login by 1 s.

**Symptom.** An admin that had blocked a member removed it half a second after that member's message was acknowledged. The message
vanished on every device.

**Cause.** After a gap, a confirmation spares only what has an earlier timestamp. The device estimates the relay's time from the last
`Welcome` or `Pong`, and that estimate is early by the frame's delay until the next `Pong`.

**Fix.** A confirmation requests a ping once its removal is accepted, and is sealed after the `Pong`. It learns that from a second check
of the mailbox, because the relay answers in order and a `Pong` causes no step. Adding half a round trip to every estimate was rejected: an
asymmetric delay would date messages too late, and the same rule would void them.

**Test.** `confirmation_of_a_removal_is_dated_by_a_later_reading_of_the_relays_clock`.

**Cost.** One more round trip for each removal, demotion or leaving.
