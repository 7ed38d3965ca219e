# A Kotlin coroutine ran on the connection thread

**Found.** An independent model tester blocked in `suspend fun main` after an event, and nothing was uploaded meanwhile.

**Cause.** A coroutine without a dispatcher continues on the thread that wakes it.

**Fix.** Wake-ups go through a cached pool of daemon threads. `Dispatchers.IO` was rejected on paper: 64 of its threads that
block on SDK calls would never be woken.

**Test.** `coroutineWithoutADispatcherDoesNotBlockTheConnection`.

**Cost and limits.** One more thread switch for each wake-up, not measured.
