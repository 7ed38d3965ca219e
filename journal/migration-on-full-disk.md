# An upgraded store did not open on a full disk

**Found by** an independent model tester. With 48 KiB free, the earlier version showed the history, and every call of the new one failed with `io_failure`.

**Cause.** Queries need the current tables, and the open needed the migration's commit.

**Fix.** If that commit fails, the open repeats the migration and leaves its transaction open, with the changed pages in memory. Queries run inside it. Each change first tries the real migration
again, and fails if that does. The files keep their format until then, so a kill loses nothing.

A copy of the database in memory would have needed no open transaction, but as much memory as the database, and a reopening to write again.

**Tests.** `store_of_an_earlier_format_is_readable_while_its_migration_cannot_commit`, `staged_migration_serves_queries_and_is_committed_before_the_first_change`.

**Cost and limits.** In that state, the open and each failed change run the migration twice, and notifications are `Unavailable`. It is off on iOS, which ends a suspended app that has a transaction.
The migration from format 5 rewrites every header, and can still fail once it has more than the 256 KiB that a payload file buffers.

## The index of the log

Another model tester showed that the open still fails with less than 32 KiB free, as it does in the earlier versions. Those delete the `-shm` file when they close, and SQLite must create it to read.

**Fix.** If that file cannot be created or extended, the open uses SQLite's exclusive locking mode, which keeps the index in memory.

**Test.** `store_of_an_earlier_format_is_readable_while_no_file_can_grow`, for both released formats, with and without a key.

**Cost.** Until that client is closed, `fetch_notification` fails, and its commits make the checkpoints themselves. It is off on iOS, which ends a suspended app that has such a lock.
SQLite leaves the mode only through a rollback journal. I did not build that, because a disk that is still nearly full could fail halfway.
