# An acknowledged burst suspended a node forever

- **Found by** an independent model tester, before a release. One node had 200 MiB and the others 2 GiB. All devices acknowledged a burst
  of group messages before any checkpoint, yet the node stayed suspended, and later filled its disk with those envelopes.
- **Cause:** [counting unstored copies](group-copies-filled-disks.md) also fed the suspension and the throttle of catch-ups. Both drop appends,
  including the trims that cancel those copies.
- **Fix:** unstored copies still withdraw the replica and refuse sends. Appends are dropped only by the space that is really used or
  reserved, or once a waiting checkpoint has taken the node to its memory limit, three times `checkpoint_bytes`.
- **Test:** `full_disk::copies_that_exceed_one_disk_suspend_no_replica_before_their_trims`, with a restart for the throttle.
- **Cost:** none beyond that memory. If the limit comes before the trims, the replica is suspended as if the copies had filled its disk.
- **Rejected:** ignoring unstored copies without the memory limit. The shard keeps accepting sends, and a waiting checkpoint frees nothing.
