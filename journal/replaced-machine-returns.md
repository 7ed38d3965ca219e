# A replaced machine returned and voted

This is the first design. [fence-by-claims.md](fence-by-claims.md) has the one that replaced it.

## Problem

An independent model tester paused a node, and started a replacement from its directory as the runbook says. The replacement
acknowledged sends with one other node. When those two crashed and the original resumed, it elected a leader with the third, and 5 to 8
of 8 recipients lost an acknowledged message. If both processes ran, each new link closed the other's, and the healthy nodes held about
150 elections per second.

Peers knew a node only by its ID, and the original's sync counter vouched for its disk.

## Fix

| Option | Verdict |
|---|---|
| An ID for each disk, refused for good once another has appeared | On paper: a node that was started before its disk was mounted could never use that disk again |
| A random ID for each recovery | On paper: a peer that has seen only the replacement would take the original for the later one |
| The fenced process exits | On paper: its supervisor restarts it, and each start closes the replacement's links again |
| **An ordered incarnation for each start that recovers; a fenced process becomes silent, or recovers if it is alone** | Built |

The number starts from the wall time, since an empty disk has no earlier one. A wrong clock costs only time: the peers name the higher
number, and the node recovers and exceeds it. No log entry changes, so it needs no new feature version.

## A reboot overtook the replacement

A second independent model tester broke the first version in six ways, on real processes.

| Fault | Cause | Fix |
|---|---|---|
| An original that booted stopped its running replacement. Shards stayed down, and one more lost disk lost acknowledged sends. The release before the fence did neither | A reboot took the wall time, like a new disk | A new disk takes the wall time times 2^20, and a reboot adds at most 4,096 |
| After one boot with a clock ahead, both machines got the same number, and sends were lost | A correction and a reboot each added 1 | A correction adds 2^20, and each step has a part that depends on the time |
| An original passed the fence at its first start after an upgrade, and sends were lost | A disk without a number counted as new | It counts as new only if none of its replicas has voted |
| A peer whose store stalled answered the replacement, crashed and forgot it, and sends were lost | The answer waited only for the WAL | A peer ignores the replication messages of a new disk until it has stored its number |
| A replacement that never joined makes the original's disk count as lost | A peer cannot tell whether it reached the third voter | Open: assuming that it did not would risk acknowledged sends |

The upgrade's test then failed in 3 of 21 runs. Until the new number was stored, the original's frames had none, and passed the fence for some
milliseconds. They now have the previous number, or 1.

One of 1,000 simulator seeds then stopped a node that had rebooted with an old disk. It now had a lower number, and its peer took the late frames
of its predecessor for a running process. The later incarnation's own frames must now span 1 s of the overlap.

One of 1,500 later seeds emptied two nodes and then reverted both. Each ignored the other's frames, including the notice of its own
fence, so their shards never recovered. That notice now counts in a fenced frame too: `node_hears_its_own_fence_from_a_peer_that_it_fences`.

A reboot that keeps the number was rejected on paper: a replacement from a copy of the disk would then equal its original.
An old disk image now waits about 4 s for its correction if the node has had another disk since, and its replicas count as lost.
By reading, so can a node that ran this version, was emptied, ran an earlier one, and is upgraded again. Before, that needed a clock ahead.

## Tests

`replaced_machine_catches_up_before_it_votes`, `original_does_not_overtake_its_replacement_by_rebooting`,
`replacement_is_answered_only_once_its_incarnation_is_stored`, `original_of_a_version_without_incarnations_is_fenced` and `process_stops_if_its_frames_alternate_with_those_of_a_later_incarnation`.

## Cost

10 bytes in each peer frame, and one store commit on each peer when an incarnation changes. A new disk waits for that commit, so it
cannot join beside a peer whose store stalls or has no space. A third tester showed that outage, also for the reboot of a node that was
added after the disk filled. I kept the wait, since the bug lost acknowledged sends. Storing the number in the WAL should avoid both. By reading, a replacement whose own store stalls still surveys without a number. An emptied node whose clock is behind its last reboot joins about 4 s later.

The first version also counted frames without a `bootstrap_id`. A simulator test then failed: a second bootstrap's number fenced a
machine of the first. Such a node has acknowledged nothing in this cluster, so those frames now count for nothing.
