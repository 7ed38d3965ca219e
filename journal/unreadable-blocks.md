# A block that the disk cannot read

**Found by** an independent model tester, who flipped one bit of `contents` on btrfs.

**Symptom.** Once another device asked for the history, every step failed and no new message was stored. After the damaged message was
deleted, the store no longer opened.

**Cause.** Only a short file or a wrong checksum counted as damage, and `EIO` was a failure of the store. An erasure reads a block
before it overwrites a part of it, and the open failed with a pending erasure.

**Fix.** A range that fails three times with `EIO` is damaged, provided that another block of the file is readable after each failure. Without that
condition, a disk that is away for a moment would make the device discard intact messages, of which it may have the only copy. An
erasure replaces an unreadable block whole, and also the file's last block, which every append changes. A failed erasure stays pending.

**A regression.** Another model tester found that the first version overwrote an intact file of one block with zeros during an outage. It took
"no other block" for proof that the disk works, and probed only once, so an outage that ended before the probe discarded items too. A probe
of another file was rejected, because a fault can affect one file. Holes prove nothing, and on Linux the probe first evicts the file from
the page cache; no test covers that eviction. Evenly spaced probes alone found only holes in a pruned file, as the tester then showed, so a scan from the end follows them.
A file whose only block was lost still stopped the device. If no other block is readable, the probe now writes one beyond the committed length and reads
it back (`unreadable_only_block_is_a_gap_until_sync_supplies_it`). Only the preloaded library has tested that: a file system that reads the last block to
extend a file keeps failing the call.

A model tester then read that this probe also succeeds on tiered storage, whose cache returns a new block while the disk behind it is away. A test
confirmed that a whole file was then discarded. The new block now counts only if exactly one block has failed
(`disk_that_reads_only_new_blocks_fails_the_call_and_discards_no_content`). Such an outage still looks like damage for a file of one block, or if the cache has another block of the file.

**Test.** `unreadable_blocks` in the device tests, with a preloaded library that fails reads.

**Cost.** One more read of each file's last block per erasure.
