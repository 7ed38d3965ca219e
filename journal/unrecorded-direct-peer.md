# A direct conversation without a creation vanished after a recovery

**Found by** an independent model tester with a second client that follows `docs/protocol.md`. Its conversation was missing, without a gap,
after the recipient restored a backup or recovered its account.

**Cause.** Only an operation of the control lane marked the recovery record as stale. The SDK starts each direct conversation with one, but
the protocol does not require that, so the sender was in no record when its envelope was acknowledged.

**Fix.** The first operation of any direct conversation marks the record too.

**Test.** `device::tests::receiving::direct_conversation_without_a_creation_is_recorded_before_it_is_acknowledged`.

**Cost.** One lookup per direct conversation in each applied batch; not measured.
