# Kotlin's `close` left the client running

**Found.** An independent model tester closed a client while a suspend call waited. The directory stayed locked, and the
request was sent later.

**Cause.** The generated `close` only frees a handle, and the call's future has another reference.

**Fix.** `close.sed` makes `close` and `destroy`, which uniffi's `use` calls, run the SDK's `close`.

**Test.** `closeEndsARunningCall`.

**Cost and limits.** The closed handle is freed by the garbage collector. A call after `close` throws `RuvoException.Closed`,
not `IllegalStateException`.
