# A replica whose own data filled its disk missed the trims

- **Found by** a model's fault test, and listed as a limit in [full-disk.md](full-disk.md). The node stayed suspended after the other replicas had
  become empty, until an operator wiped it.
- **Cause:** trims and expiry are log entries, and a suspended replica drops all appends.
- **Fix:** a follower that applies nothing on a low disk pages through the stored accounts of its leader, 512 per tick. It takes their trimmed
  sequences as early trims, which checkpoints already had, and deletes by the leader's expiry. The leader answers only if its history includes
  the follower's position. That expiry counts only while the follower stays at that position: after a recovery, new envelopes can get a period
  that had expired on the leader.
- **Rejected:** a snapshot, which needs space for a second copy; and deleting the state first, after which one reboot elsewhere starts an epoch.
- **Tests:** `ruvo-shard/src/tests/early_trims.rs`, and `full_disk::disk_that_its_own_backlog_fills_recovers_when_the_other_replicas_trim_it`.
- **Cost:** two peer messages, which earlier versions ignore. While a node is suspended, its leaders read about 5,000 accounts per second for it.

## Snapshots and catch-ups refilled the disk

A snapshot was not throttled, nor was a catch-up whose shard had no quorum with space. Either could take the space that the deleting checkpoint needs.

| Writer | Now | Test |
|---|---|---|
| A snapshot | Pauses below a quarter of the minimum. A smaller one than the free space continues, since its quorum may need it | `snapshot_pauses_at_the_reserve_and_completes_with_the_space` |
| Such a catch-up | Waits for its own checkpoint while the free space is 2 to 6 times the entries outside of checkpoints | `catch_up_that_the_quorum_needs_leaves_space_for_its_checkpoints_and_completes` |

Below twice that size, or while a checkpoint waits, the catch-up continues. Waiting would then never end, and only later entries can free space.

Later fixes cover [a missed split](suspended-replica-missed-a-split.md) and [a disk without any space](disk-without-space-freed-nothing.md).
