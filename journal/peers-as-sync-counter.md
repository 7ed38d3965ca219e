# A reverted disk voted although a running peer had heard of its later writes

A model's review found that a disk which is reverted with its sync counter votes once the voter with its entries has been silent for 1 s. The same
holds for a resumed snapshot, and for a majority that reboots with old disks beside a third voter that lacks only the last entries. Acknowledged
sends were then lost in the same epoch. [The argument](old-disks.md) that this equals a crash overlooked the third voter: it has usually heard from the
reverted node after the snapshot, for any shard.

## Fix

Each message names its sender's last durable WAL record, and where that process began. A peer remembers the last record of each claimed incarnation.
If a message lacks it, the peer returns it, and the sender checks it against its own disk. All of its replicas then recover as lost, before the vote
that the same message may request. The sender decides, because to its peer a late message looks like a rollback.

Returning the record in every message would be simpler, but costs 22 more bytes in each. Storing it in the peer's WAL would outlast that peer's restart. I did
not build that: a single old disk would then start an epoch at each power loss of all nodes, although nothing can be lost.

A leader can now be the one that recovers. Its followers ignored its fence until their election timeout, which made
`a_forced_recovery_of_a_conflicting_group_supersedes_the_other` miss its 1 s. They now forget a leader that sends one.

At first the controller's replica counted as lost too. `idle_source_reveals_that_its_destination_was_rolled_back` then stopped on real processes: the other
three nodes revealed all three old disks, and the controller waited for `recover-shard`. It has no sends and its own checks, so it recovers as after a reboot.

## Tests

`peer_reveals_a_disk_that_is_reverted_with_its_sync_counter` and `peer_reveals_a_majority_that_reboots_with_old_disks` fail without the check. No test resumes a
running process from a snapshot.

## Cost

About 12 bytes in each replication message. An old disk that a peer reveals counts as lost instead of rebooted. So a majority of them starts an epoch even if the
third voter has every entry.
