# A reissued read marker caused a false `DigestMismatch`

**Found by** an independent model tester, after a relay restore. A marker waited in the outbox while the account's devices synced. Both reported a mismatch and sent
each other the whole conversation.

**Cause.** A reissue makes a sealed marker pending again, which removes it from the version vector. The stored union of the sealed markers only grows, so the digest
still covered it.

**Fix.** While such a marker is pending, the digest takes the union from the sealed markers themselves. Correcting the stored union at the reissue would have read all
markers for each reissued one, and missed stores that are already in that state.

**Test.** `digest_ignores_a_marker_that_is_pending_again_after_its_reissue`.

**Cost.** A digest reads the conversation's pending private operations, and in that state all of its markers.
