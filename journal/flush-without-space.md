# A flush without space ended the node

- **Found by** an independent model tester, who filled a disk between a commit and its flush. A review added quotas and inodes, which the
  reading of the free space did not show.
- **Cause:** fjall flushes in its workers, and poisons the database after any failure there or in its journal. Ruvo checked the free space
  first, but another writer could take it, and a user's quota is not in `statvfs`.
- **Fix:** the commit that fills a memtable also flushes it, removes the partial output of a failure, and repeats it every second. It holds
  lsm-tree's flush lock, so the worker finds nothing to flush. The journal's space is allocated before each write. A start that cannot flush
  what it recovered reports a full disk, and waits. Each free inode above 16 counts as at most 16 MiB of free space.
- **Tests:** `ruvo-storage/tests/exceeded_quota.rs`, and `full_disk::disk_without_inodes_refuses_sends_and_then_recovers`. No test has a real
  quota, or a start whose recovered memtable does not fit.
- **Cost:** a flush no longer overlaps the next commit, and each commit lists the store's directory. Not timed.
- **Rejected:** running fjall without workers, since only they can rotate its journal. Reopening the database, since snapshots keep it locked.
- **A trap:** after a failure that has already switched the `current` file, the worker's own attempt would overwrite the version that it names,
  while the process exits. The flush lock is therefore never released in that case.

## The next journal

The worker creates it after 64 MB, at a flush, and a failure ends the node without a loss. So a commit that may cause that first creates an unnamed file, and
waits while that fails for lack of space (`commit_waits_while_the_next_journal_cannot_be_created`). That covers a quota of inodes.

It does not cover a disk that fills between that probe and the worker's call, or the first write to the new journal:
`commit_waits_if_the_disk_fills_just_before_the_next_journal_is_created` fails. The journal cannot be created in advance, since fjall requires that it does not
exist, and its rotation is private.
