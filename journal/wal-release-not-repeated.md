# A WAL release that met a full disk was not repeated

- **Found by** an independent model tester: another file took the last block for 5 s while two nodes retained 400 MiB of WAL for a third.
  The cluster then refused every send, although that WAL could be released.
- **Cause:** the segment counted as released before the job ran. The next attempt needed a later segment, which refused sends never produce.
- **Fix:** `release_before` returns whether it succeeded, and the next tick repeats it otherwise.
- **Test:** `release_that_a_full_disk_prevents_is_repeated`.
- **Cost:** on a disk without a free block, one failed write of the manifest per tick.
