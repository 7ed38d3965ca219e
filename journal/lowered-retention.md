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

## Envelopes from before the upgrade

They keep their long periods, and no fix exists. Take two executions on 624efec, with a retention of 30 days. A period ends at second 0. In the
first, an envelope is sent at second 60, and in the second at second 3,590. At second 3,600 the operator upgrades, finalizes, and sets a
retention of 60 s. At second 3,630 the first envelope must have expired, and the second must be delivered.

Once a checkpoint has released the log, both executions have left the same period ends, and the same period in the envelope. No node has stored
its time. The sender's timestamp is encrypted and untrusted, and that device may never return. A record that this version adds comes too late, because
the earlier release accepted the envelope. So the shard must treat both alike, and it chooses to expire nothing early.

That proof does not cover an envelope that an upgraded node accepts before `finalize-upgrade`. There, a replica of 624efec must still compute the same
periods from the log, and its release has no entry that ends one.
