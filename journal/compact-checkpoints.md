# A checkpoint that waited for space caused five outages

**Found** by an independent model tester, with default settings and disks of 150 to 400 MiB, after the
[count of group copies](group-copies-filled-disks.md) had made such a checkpoint wait in memory.

| Trigger during the wait | Effect |
|---|---|
| Devices acknowledge one by one | The checkpoint started at a quarter of the minimum free space. Replicas are suspended below half, and missed the other trims |
| 170 MiB of acknowledged traffic | Only a checkpoint freed it from memory, so the node was suspended at the memory limit |
| The recipients are deleted | The capture preceded the deletions, so sends were refused until the expiry |
| `backup` | It timed out after 300 s |
| A [split](split-on-full-disks.md) | A follower applied nothing more, including the trims for which the split's checkpoint waited |

**Cause.** Everything that frees memory or the WAL, a backup and a split all need a checkpoint. Its size was that of the copies, which can
be thousands of times that of the accepted sends.

**Fix.** No checkpoint waits for copies. If they would make the disk low, it stores the untrimmed part of the envelope log as one value,
with each body once, and rebuilds the log in memory from that part. The copies still count against the disk, so admission is unchanged.

| Option | Why not, or why |
|---|---|
| Repair each case: another threshold, a new capture, a backup from memory | Not built. The wait would still hold the whole node's WAL, and a split must be stored at its own position |
| Chunks that refer to shared bodies | Not built. Reads, deletions and salvage would all change, and a split would have to copy an unbounded number of bodies |
| **Store the log itself** | Chosen. Memory bounds it, no read changes, and each checkpoint replaces it, so it needs no collection |

The first version judged each checkpoint by its own copies. A test then failed on a loaded machine with 8 of 256 MiB free: by our reading, the
first part of a burst had been written down to the minimum, and later traffic took the rest. The node's other pending copies now count too.

The same test then failed in 2 of 9 runs on four contended cores, with a suspension of under a second. The retained memory included acknowledged
envelopes whose trims take 1 s. It now counts as exhausted only after 10 s and a second measurement, or at twice the limit.

**Tests.** `ruvo-shard/src/tests/compact_checkpoints.rs`, and in `full_disk.rs` `copies_that_exceed_the_disks_prevent_no_backup_and_outlast_a_restart`
and `follower_whose_copies_exceed_its_disk_applies_traffic_a_split_and_gradual_trims`.

**Costs.**

- Feature version 3, and shard format 6 while a checkpoint is compact. Before `finalize-upgrade`, checkpoints wait as before.
- On a low disk, each checkpoint writes the retained envelopes again, and the event loop copies them three times. Not timed.
- They take up to three times `checkpoint_bytes` of memory, or six for 10 s, in addition to the limit for other changes.
- Expired ones stop counting at the next checkpoint, within 30 s, instead of at once.
