# An acknowledgement before the key of an omitted device

**Found by** two independent model testers, on real processes and without a fault.

**Symptom.** A recipient replaced its phone. The sender waited for the acknowledgement and closed. The new phone showed only a gap until
the sender connected again. The randomized checks missed it, because every sender returned at their end.

**Cause.** The completion of a send planned the backfill and removed the outbox entry in one call. Only keys that were deferred at
sealing delayed the acknowledgement.

**Fix.** A backfill stays stored until its own send is complete, and an operation is acknowledged only when none of its readers has one.

| Option | Assessment |
|---|---|
| Wait for the backfills of the operation's Megolm session | An add also needs the session of the group's control operations, and a message needs its predecessors, which may be in other sessions |
| Wait until all sends through the key's are complete, as deferred keys did | An unrelated unavailable shard would delay ordinary messages |
| **Wait for the backfills of the operation's readers** | Chosen. It needs no new table. A session that ends before a backfill completes makes the next one repeat it, which receivers ignore |

**Test.** `acknowledgement_waits_for_the_key_of_a_device_that_the_sender_did_not_know`.

**Cost.** The first operation to an account with a new device is acknowledged three round trips later: its list, a prekey, and the key.
