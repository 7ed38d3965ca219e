# A cancelled `open_device` kept waiting

**Found by** an independent model tester. Each cancelled call's thread waited for the lock until its own timeout, and then held the directory for a moment, so that
later opens with a timeout of 0 failed.

**Cause.** The wait for the lock took a duration. `open_device` passed it its timeout, and the enrollments passed their remaining time at the start.

**Fix.** It takes the call's deadline, and checks for a cancellation before each further attempt.

**Test.** `cancellation_ends_the_wait_for_the_lock`.
