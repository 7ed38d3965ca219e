# A restore from an old backup repeated forwards

- **Found by** a model's review. A source that was restored from before its last 1,024 leaders, or as few as 8 in a large cluster, forwarded
  its restored outbox again, and the recipients got those envelopes twice. Only the SDK deduplicated them.
- **Cause:** each checkpoint writes all watermarks in the shard's record, so a destination deleted those of old branches. The restore starts
  an epoch, so the source's progress no longer stood for them.
- **Fix:** from feature version 3, an evicted watermark goes to a key of its own, which is written once. The first batch of an unknown branch
  reads it. A split copies those keys. The shard's record has the feature version, so that all replicas start at the same entry.
- **Rejected:** numbering the branches, and dropping a batch from below the oldest kept one. After two rollbacks, such a branch may never have
  been forwarded, and its sends would be reported as complete.
- **Test:** `source_that_returns_to_an_evicted_branch_repeats_no_forward`, which was expected to fail before.
- **Cost:** about 80 bytes in a destination for each leader of each source, for good, and one read of the store per new branch.
- **Limit:** watermarks that were deleted before `finalize-upgrade` are gone.
