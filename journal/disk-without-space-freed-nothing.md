# A disk without its last few MiB freed nothing

- **Found by** a model's review. After another program had filled the disk, the node stayed suspended although the devices had acknowledged its envelopes.
- **Cause:** deleting is a commit of the store, and each commit waited until the disk had space for the next flush.
- **Fix:** the store keeps 2 MiB of its journal allocated beyond each commit. A commit that fits there and into the memtable needs no free space, and the
  collector then removes each value file without a live value. Three changes leave that reserve to deletions. Below 1 MiB, where every commit
  waited before, no checkpoint starts, so the shard only reclaims. A reclamation without a change commits nothing. And the sweep records no progress alone.
- **Rejected:** a reserve file that is deleted on a full disk. The other program, the WAL or a checkpoint would take its space first.
- **Test:** `full_disk::disk_without_a_free_block_deletes_trimmed_envelopes`. `journal_has_allocated_space_beyond_each_commit` now requires the 2 MiB.
- **Cost:** 2 MiB of disk space. While a checkpoint waits, each reclamation repeats the sweep's scan since its last deletion. Not timed.
- **Limit:** the deletions must empty a value file before they use up the reserve or fill the memtable. A write that had started when the disk filled still
  waits for space, and so do the commits after it.
