# Recovery of a replica that may have lost data

## Problem

Raft assumes that a replica never forgets a vote or an acknowledgement. In prototype measurements, a raft-rs follower
that returned with 10 of its 21 acknowledged entries panicked on the first heartbeat. With the commit index clamped, it
stayed at 10 while the leader counted it as 21. A replica with such a disk can also elect a leader that lacks a
committed entry.

## Options

**The starting design** had two mechanisms: a survey after a reboot, with a reset of the leader's match index, and a
rejoin as a learner under a new replica ID after a detected loss. It was not built, because reasoning found these faults:

1. Resetting the match index does not stop an acknowledgement that is still in flight from raising it again. The next
   heartbeat then commits an index at which the old disk may have another entry.
2. With five replicas, answers that only intersect every quorum can omit the leader or candidate that holds the
   forgotten promise. It can complete its quorum after the survey.
3. A new replica ID needs a configuration change, which needs a quorum of the old configuration. After two lost disks
   there is none, so a third mechanism has to rewrite the configuration.
4. "A recovery that counts a lost disk draws an epoch" depends on the order. If the lost replica recovers first, counting
   a rebooted one, the rebooted one later sees only intact replicas, and nobody draws the epoch.
5. After an epoch change, a returning replica may have committed entries that the new history lacks. Raft answers an
   append below its commit index with "matches" without comparing anything, so the two would diverge silently.

**A term fence** is one mechanism for every case ([docs/replication.md](../docs/replication.md#restart)). The replica
asks all the others and moves above their terms, which answers 1 and 2 with Raft's own rule for stale terms. No
configuration changes, which answers 3. The epoch rule counts all replicas symmetrically (4), and a follower reports its
committed position for the leader to verify (5).

| | Starting design | Term fence |
|---|---|---|
| A wiped replica, the others running | Two or more configuration entries, no election | One election for each shard |
| A reboot, the others running | No election | One election for each shard |
| A reboot with one of three dead | Waits | Waits |
| A reboot with one of five dead | Proceeds, unsafely (2) | Waits |
| An old but consistent disk | Discarded; needs a snapshot | Catches up from its log |
| Restore, forced recovery | Separate code | The same survey, with another threshold |

We chose the fence. The election is requested by the fence itself, so no timeout passes. In one run of a shortened
`failover.toml` (6 nodes on 6 cores, 6,000 operations/s, dev profile, load average 70), the longest stall around a
reboot of a zone, a wiped, an old and a corrupt disk was 536, 363, 413 and 438 ms, including the kill. The nodes were
ready after 1.6 to 4.8 s, with no violations in 4,958,900 envelopes.

[moves-and-splits.md](moves-and-splits.md) extends the survey to changing members.

## The epoch is part of the term

A durable flag "needs an epoch" would have to reach whichever replica wins the next election. A jump in the term's upper
bits reaches every replica through Raft, and makes every log of the lost history less up to date than the new one. The
generation is at least the wall clock in seconds, so that it also exceeds generations that only lost disks knew.

The epoch entry follows the surviving log, whose uncommitted tail may differ from what the lost replicas had committed.
So the old epoch is not a prefix of the new one, and no old cursor may be trusted.

## Do the checks catch faults?

Each fault was injected by itself, and run on 2,000 seeds and the scripted scenarios.

| Injected fault | Failing seeds | Also caught by a scenario |
|---|---|---|
| Acknowledge before the sync | 44 | |
| Vote before the sync | 0 | Yes, one that was added for it |
| Vote for a log below the target | 90 | |
| Take part in Raft before the survey | 555 | Yes |
| Adopt the highest term instead of a higher one | 161 | Yes |
| Never start a generation | 252 | Yes |
| Trust a rebooted disk | 94 | |
| Forget the condition at the next restart | 211 | |
| Assume that committed entries match | 7 | Yes |
| Compact beyond the checkpoint | 1,740 | Yes |
| Install a snapshot that the log covers | 0, then 7 with a check that the commit index never decreases | |
| Complete a read one entry early | 1,057 | |
| Accept appends while a snapshot is being installed | 0 | Yes, one that was added for it |

The last needs a delayed append that matches the old log during one store commit.

## What the simulation found

- 18 of 3,000 seeds: a follower never caught up. See [multi-raft.md](multi-raft.md).
- 3 of 36,000 seeds: a node refused to start, with a hole between its checkpoint and its log. The first guess was that
  a WAL segment was released while the replacement of one of its entries was not durable. The code did permit that, and
  no longer does, but the three seeds still failed. Their disks had lost the end of the WAL, which held the only copy of
  a rewritten entry. Such a replica now starts as lost.

With both fixed, seeds 0 to 29,999 pass.
