# A SIGKILL during a commit quarantined an intact disk

- **Found by** an independent model tester, before a release. With three nodes killed between two writes of a batch, every disk was
  quarantined, and 0 of 2,910 acknowledged envelopes were delivered.
- **Cause:** the [check of damaged journals](start-truncated-damaged-journal.md) read the tables' commit marker from a copy without a journal.
  fjall recovers its sequence number from the tables only if a journal exists, so the copy read as empty. The tests' stores were small
  and still had commit 1 in their first journal, which hid that.
- **Fix:** each copy has a journal, if only an empty one; salvage had the same mistake. A torn batch after the required commits now passes
  on the journals alone, without a copy. A copy that does not open proves nothing, so the store itself is then opened.
- **Checked in fjall 3.1.14:** a batch reaches the memtable under the journal's lock, so tables end at a commit. Journals are deleted oldest
  first, once the tables have them. A journal is synced before its successor exists, so a crash tears only the last one.
- **Test:** `ruvo-storage/tests/torn_journal.rs` tears 60 random batches on a store with compacted tables and deleted, sealed and empty journals.
- **Cost:** none.
- **Rejected:** letting fjall truncate and restoring the bytes afterwards. A crash in between loses them, and fjall flushes a truncated
  sealed journal at once.
