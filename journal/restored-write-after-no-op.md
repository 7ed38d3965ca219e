# A restored outbox lost its last write of a group's state

**Found by** an independent model tester. A backup's outbox had two writes of one key, of which the original store uploaded only the first. After the restore, every device showed the first for good.

**Cause.** The restored device fetched the first copy, saw that it was overwritten, and replaced its reissue with a no-op. That is no copy of the write, so it kept the backup's minimum timestamp.
The second write followed it there, and so counted as older than the first copy.

**Fix.** A no-op in place of an operation with a sealed copy takes that copy's display timestamp as its minimum. That changes only what the device seals, so stored histories show the same.

**Test.** `restored_write_replaces_the_first_copy_of_the_write_before_it_in_a_group`.

**Limit.** A write that was lost this way before the upgrade must be made again.
