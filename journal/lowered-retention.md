# A lowered retention left envelopes that were hours too old

- **Found by** an independent model tester. After `set-retention 20s`, an envelope of 48 s was delivered.
- **Cause:** an envelope has only the number of its period, and ages from that period's end. A period lasted a hundredth of the old
  retention, 7.2 hours by default, and the change merely ended it.
- **Fix:** from feature version 3, the leader logs a reading within 1 s of each envelope, and every reading ends a period. Two periods merge
  once they last at most a hundredth of their age. The merged one has the later end, so nothing expires early.
- **Rejected:** aging a period from its start, which expires envelopes early; and a time in each envelope, which changes every chunk.
- **Test:** `lowered_retention_expires_no_envelope_early_and_none_later_than_a_hundredth_of_it`.
- **Cost:** one more log entry per second in a shard with traffic. A shard's record has up to about 2,200 periods instead of 100, and a stored
  envelope's period takes up to 4 bytes instead of 2.
- **Limit:** envelopes from before `finalize-upgrade` keep their long periods, since nothing recorded their ages.
