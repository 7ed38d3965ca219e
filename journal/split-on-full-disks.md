# A split on full disks stopped its shard

**Found.** An independent model tester ran `split-shard` while the shard's checkpoint waited for space. The shard stopped
delivering, trimming and expiring, also after restarts.

**Cause.** A committed split pauses applying until its checkpoint is written, and that checkpoint waited for unapplied trims.
Only the planner checked the disks.

**Fix.** A leader proposes a split only while its disk level is normal. Requiring that of every voter would keep the shard
splitting, and the controller replaces no full node of a splitting shard.

**Test.** `split_waits_for_the_trims_that_its_checkpoint_needs`.

**Limits.** A follower with a smaller disk, or a burst just before the proposal, still ended that way, until
[compact checkpoints](compact-checkpoints.md).
