# A backup that was copied over a killed app's directory

**Found by** an independent model tester, on real processes.

**Symptom.** After `kill -9` and `cp -a backup/. phone/`, the device showed 120 of 241 messages without a gap.

**Cause.** SQLite deletes its write-ahead log at a clean close, so the backup had none to overwrite that of the killed process. The next
open replayed the newer log onto the older database: a new cursor with old history.

**Fix.** No connection checkpoints or deletes the log when it closes. The store itself truncates the log at its close, so every backup
has an empty one. The index file `-shm` stays too, which lets a closed device open on a full disk. A failed erasure no longer fails the open.

Comparing the files' change times was rejected: a complete copy of a killed directory looks the same, and its log holds commits.

**Test.** `backup_of_a_closed_store_overwrites_the_log_of_a_killed_process`.

**Cost.** A closed store is 32 KiB larger. A backup from an earlier version has no log, and must be restored into an empty directory.
