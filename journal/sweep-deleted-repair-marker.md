# The sweep deleted the marker of a salvaged gap

- **Found by** reading the sweep while fixing [waiting checkpoints](waiting-checkpoint-held-deletions.md).
- **Cause:** the sweep assumed that markers precede all chunks, but `salvage --incomplete` puts one wherever a chunk is lost. When the chunk before it
  expired, the marker was merged into that chunk's key. The lost sequences then had no cover, which a read takes for corruption.
- **Fix:** a marker after an expired chunk counts as an expired chunk.
- **Test:** `sweep_keeps_a_repaired_gap_after_an_expired_chunk` in `ruvo-shard/src/tests/reclamations.rs`.
- **Cost:** none.
