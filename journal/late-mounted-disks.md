# Disks that are mounted late count as lost

An independent model tester started nodes without their disks after a reboot, and then mounted those and restarted the processes. The sync counter
had the empty disk's ID, so the real disks counted as lost. The shards started an epoch, although nothing was lost.

## Attempt

A disk that has never claimed an [incarnation](fence-by-claims.md) has confirmed nothing. So I created no sync counter for it until its first claim, if the
machine had none. That needed no new format, and `disks_that_are_mounted_before_a_restart_keep_the_epoch` passed.

`random_faults_with_moves_and_splits_lose_nothing_and_end_in_convergence` then failed at seed 53 with a stale read. A node had started with an empty disk
after a reboot, and then got an *old* image, which now passed for a current one. So the shard lost entries in the same epoch.

## Why it stays open

The two runs differ only in whether the disk was written after the image, and only the deleted sync counter of the earlier boot knew that. The second is also the
likelier one: an operator finds the disks empty, and copies old images onto them. A needless epoch costs a resync, and a missing one hides lost sends, so I
reverted the attempt.
