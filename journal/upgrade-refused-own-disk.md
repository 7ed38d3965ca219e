# An upgraded node refused its own disk

An independent model tester restored a 0.1.0 node from a backup that preceded a move to it, and upgraded it with a reboot. It exited
at every start: without an `owner` file, the backup's configurations seemed to prove that the disk was another node's.

A replica now also fits a node if the map in the same store assigns it that shard. Reading the WAL's configurations was the first
idea, but a node that was restored and not yet started has none there.

Test: `disk_without_an_owner_file_that_was_restored_from_before_a_move_is_accepted`. No format changes.
