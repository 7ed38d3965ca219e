# A failed temporary file was taken for corruption

- **Found by** an independent model tester, before a release. Another program took all but two inodes during a flush. The node exited with
  "corrupt disk", and in 1 of 3 runs its next start quarantined the intact disk.
- **Cause:** an error counted as one of the environment only if it had an error number. lsm-tree replaces its `current` file through `tempfile`,
  which keeps only the kind. Compactions had that mistake before, and flushes got it when they [left fjall's workers](flush-without-space.md).
- **Fix:** the kind alone decides. So a lack of space makes the flush wait, and `EMFILE` or `EIO` there ends the process without a quarantine.
- **Test:** `error_of_a_temporary_file_is_no_corruption`.
