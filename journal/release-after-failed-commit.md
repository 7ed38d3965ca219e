# A WAL release could follow a failed commit

- **Found by** a relay simulator seed, which quarantined an intact disk after one failed sync; the cause is from reading the code.
- **Cause:** the removal of a replica queues its tombstone's commit, and then the release of its WAL records. Only the order of the queue
  protects them. A node's queue stops at an error, but the storage itself did not refuse the release, and the next start found a log with a hole.
- **Fix:** after a failed commit, every release fails.
- **Test:** `release_after_a_failed_commit_discards_nothing`.
- **Cost:** none, since a failed commit ends the node anyway.
