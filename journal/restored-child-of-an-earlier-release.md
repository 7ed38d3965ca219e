# A restored node of an earlier release never caught up on a child

An independent model tester restored one node of 624efec during a rolling upgrade, from a backup that preceded a split. Its replica of the child stayed `lost` until the node was upgraded.
Nothing was lost, but that shard tolerated no failure, and `status` said only that the node was catching up.

## Cause

The child's part of such a backup has a synthetic position. A leader of 624efec takes that for a lost entry, and starts an epoch. [This version](restore-after-moves.md) offers a snapshot in
the same epoch instead, which 624efec ignores. An offer without the position would not help: that release then finds its index above the snapshot's, and cancels the transfer.

## Fix

If the follower's messages have no incarnation, the leader starts an epoch as that release's leader would. The cost is that release's needless resync of the shard's devices, only for such a follower.
The tester confirmed that resync, and that the child stops beside two intact nodes if the follower dies just after the leader has stepped down. I kept the change: that window is one survey,
whereas without it any second failure stopped the child until the node was upgraded. That release replaces such a state in no other way.

## Test

`restored_replica_of_a_child_starts_an_epoch_only_if_it_has_an_earlier_release`. It removes the later fields from one node's messages. The tester's script ran the earlier executable.
