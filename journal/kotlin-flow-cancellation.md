# A cancelled Kotlin flow dropped an event

**Found.** An independent model tester cancelled collections of one subscription with timeouts, and events were missing
without `Lagged`.

**Cause.** The `emit` of the `flow` builder throws in a cancelled coroutine, after the event was taken.

**Fix.** `asFlow` implements `Flow` itself, and checks for a cancellation only before it takes an event.

**Test.** `cancelledCollectionLosesNoEvent`.

**Cost and limits.** An operator that buffers can still drop what it holds. `withTimeout` can discard any value that
its block returns, such as [a recovery key](discarded-recovery-key.md).
