# A cursor that was committed without its operations

**Found by** an independent model tester, on real processes with a full tmpfs.

**Symptom.** A query during a large catch-up failed on a disk that was full for a moment. Five of five direct conversations then lacked
their acknowledged message for good, without a gap. If the disk stayed full, messages appeared twice or counted as damaged.

**Cause.** A catch-up keeps one transaction open across steps. A query can make SQLite write changed pages, and after `SQLITE_FULL` it
rolls back the whole transaction. The device still believed in it, so later statements committed one by one, including the cursor.

**Fix.** Before a step, a query or a commit uses the open transaction, the device asks SQLite whether it still exists. If not, it
restores its memory as after any rollback, and ends the session. The check is where the transaction is used and not where a read fails,
because several reads do not pass through `run_query`. A commit hook that refuses implicit commits was considered; no code ignores a
database error within a step, so the hook would never fire.

**Test.** `device::tests::aborted_transactions`, which aborts the transaction with `INSERT OR ROLLBACK` and so needs no timing.

**Cost.** None in format or availability: the relay still has the envelopes.
