# A failed restore did not name the damaged file

**Found by** an independent model tester. With one damaged file in a backup, `restore` named only the directory, so the operator could not tell
which file to fetch from another copy.

**Cause.** `restore_backup` reads all files in one call, and its error has no path.

**Fix.** `restore_files` records the file that is being read, for `restore` and for a node's later load.

**Test.** `restore_refuses_a_used_disk_and_a_damaged_or_foreign_backup` requires the file's path.

The same tester saw `status` report "the loss of its disk" for a replica that a plain move had just created. Both have the condition `lost`, so the
text now names both cases.
