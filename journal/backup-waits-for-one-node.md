# One node's disk blocked a backup

## Problem

Independent model testers found that a leader with a stalled or full disk made `backup` wait 300 s for its checkpoint, and then fail without a manifest.
Followers could have supplied the shard, but were asked only after a failed download.

## Fix

After 3 s the current followers get the same request, and the first checkpoint with the required index is downloaded. A supplier is dropped if its
term ends before that index is committed. If none is left, the next round selects the new leader.

## Cost

A leader's checkpoint of more than 3 s causes checkpoints on its followers.

## Test

`backup_does_not_wait_for_a_leader_whose_disk_has_stalled`.
