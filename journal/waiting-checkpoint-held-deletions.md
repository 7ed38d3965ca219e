# A checkpoint that waited for space held the deletions that would free it

- **Found by** an independent model tester. One send added 150 MiB of copies to a shard with 120 MiB free. After all stored envelopes were
  acknowledged and the new ones had expired, every shard still refused sends with `DISK_FULL`.
- **Cause:** only a checkpoint deleted chunks, and a shard has one at a time. Only trims shrank the [waiting one](group-copies-filled-disks.md).
- **Fix:** every 3 s of the wait, the shard rewrites its previous checkpoint without the trimmed and expired chunks. The format already allowed
  trims from after a checkpoint's position. Once the last captured envelope has expired, the checkpoint stores only senders, with period 0,
  which every version reads as expired. Space is reserved when the preparation of a write starts, so that a half-prepared one never waits.
- **Tests:** `ruvo-shard/src/tests/reclamations.rs`, and `full_disk::checkpoint_that_waits_for_space_gets_it_from_the_trims_of_stored_envelopes`.
- **Cost:** no format change. During a wait, one small commit and one walk of the modified accounts every 3 s.
- **Rejected:** markers for the expired envelopes, because older chunks may precede them and released versions sweep that order wrongly.
  Dropping the copies of a device that is revoked after the capture: the checkpoint precedes the revocation, so they count until they expire.
