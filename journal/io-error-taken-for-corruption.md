# One failed system call quarantined an intact disk

- **Found by** an independent model tester with strace's fault injection: one `EIO` while a start listed `data/store`.
- **Causes:**
  1. walkdir's conversion to `io::Error` drops the error number, and an error without one counts as damage.
  2. Found by reading fjall: if the read of an item's compression byte fails, the error has another type than that of all other reads,
     and fjall truncates the journal there.
  3. Found by the new test, in the first version of the check of damaged journals: `create_dir_all` reports a failed `statx` as `AlreadyExists`.
- **Fix:** the error number is kept. After fjall has opened the store, a journal that lost valid batches gets its bytes back, and the start
  fails with `EIO`. Since the third cause showed that no list of such conversions is complete, a store is corrupt only if it fails twice.
- **Test:** `ruvo-storage/tests/failed_call.rs` fails each file operation of a start in turn, and then requires a current disk with every record.
  A sweep with strace over a real node's start, 851 runs that each failed the n-th call of one kind in every thread, left the disk current each time.
- **Cost:** a corrupt store is opened twice.
