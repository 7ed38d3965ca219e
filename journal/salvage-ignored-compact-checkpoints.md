# A salvage ignored compact checkpoints

- **Found by** an independent model tester, before a release. With one flipped bit on each of three disks, `salvage --incomplete` lost a group
  message for 1,280 devices, although two disks had it intact.
- **Cause:** the [merge](merged-salvage.md) and [compact checkpoints](compact-checkpoints.md) were written at the same time. The merge knew only
  chunks, so it took nothing from another copy's log, and ranked a copy with an intact log like one that had lost it.
- **Fix:** another copy's log fills gaps. A mailbox's last envelopes join the base's own log, since their copies may not fit, and earlier ones
  become chunks. A mailbox's record counts its logged envelopes, so that merging a chunk need not decode the log. The rank counts the log too.
- **Test:** `salvage_merges_and_ranks_any_mix_of_compact_checkpoints_and_chunks`.
- **Cost:** 2 bytes per mailbox in a compact checkpoint.
