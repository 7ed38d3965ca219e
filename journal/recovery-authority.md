# Who may start an epoch or delete a replica

## Problem

Three drained nodes, two of them empty, created replicas from an old map, started an epoch and acknowledged sends. If the
real replicas were paused for 12 s, they then deleted themselves. After a second bootstrap, 7 to 12 of 16 recipients
lost their account. A map that a node merely had, or a timeout, counted as authority.

## Decisions

| Before | Now | Why |
|---|---|---|
| A map that was confirmed once since the start | A linearizable read for each recovery, then a new survey | The former nodes' own controller confirmed their map |
| `first_start_delay` | Every node answers, and a random `bootstrap_id` separates the rest | A pause outlasts any delay |
| The later bootstrap wins | A conflict, which an operator resolves | The later one is usually the empty one |
| A superseded replica is deleted | It is copied to a file first | It may be the only copy |
| A forced recovery takes back the children's range | Only if the children are empty | They had lost nothing |

On real processes, one run each: one leader and no lost message, also with the pause; 0 of 16 recipients lack the message.

## What failed

- Treating every unknown committed position as proof of a loss. Two empty replicas that are forced together each start
  at index 1 in a random term, so the leader stepped down for the other's "entry". Index 1 is now no proof.
- Stopping for any two nodes of another bootstrap. One old disk and an empty node that adopted its ID stopped intact nodes.
- Retiring children only through the map. A controller that lost the split too left the child running, and reused its ID.
- Map versions order only one history. A controller on old disks reuses them, so a delta omitted nodes that its shard
  rows named, and the stored map was invalid. A delta now includes those nodes.
- A rebooted majority first needed no confirmation, to keep shards independent of the controller ([relay-limits.md](relay-limits.md)).

## A stale controller

Drained voters with two old disks and an empty one, or with a backup, started an epoch. Its map had a version from the
wall clock, the current nodes adopted it, and both sides acknowledged sends without end. So did removed nodes.

| Option | Result |
|---|---|
| A recovery records its voters, their configuration and its last node | Chosen. In one run of each case, the stale side stopped and `discard-history` restored a healthy cluster |
| Only the controller's configuration | Not enough: shards can move to later nodes while the controller stays |
| A check of deltas alone | Not enough: a replication message of the new generation supersedes replicas too, so each frame is checked |
| An ancestry in each shard's configuration | Not built. It covers a stale controller that keeps its epoch, but the stale side has the higher version, so the current replicas would be the ones to stop |
| A record of every resumption after a reboot | Not built. It misses machines that resume from snapshots, and each power loss would add one |
| **Also a record before a leader first confirms a shard's epoch** | Chosen. The same refutation then covers that controller |

- Nodes that the stale map lists need no conflict: the controller's automatic epoch now waits for their answers.
- Former nodes acknowledged a send in their first second, since gossip contacted them every 2 s. With a contact every
  200 ms and no login in the first second after a reboot, the same run has no conflict.
- The first notice of a removal had no effect: the old map does not list its sender, so the node dropped it.
- The list was first in every frame, as JSON, which each receiver decoded. A frame now has the last ID, and the list only until
  the peer has shown the same ID.
- A test expected a forgotten child in a superseded file, and found none. I assumed that it was deleted without a copy. In fact the
  returning node's map had brought its row back, and it started an epoch inside its parent's range. Nodes now create no replica
  for such a row, and the controller retires it. At first nodes also retired their replicas by the map alone, and a parent's row from a
  lost history then superseded an intact child. A leader that had only observed such a row reported it, with the same result.
- With only the controller's nodes contacting former ones, removed nodes served while those three were paused. Three others now do too.
- A node with an old map took a recovered configuration from a frame, then the current map, and carried the epoch to the other
  side. It now adopts a frame's recoveries with the frame.
- A recovery rewrote the retention along with the rows. It now has its own version, which peers exchange on connecting.
- The simulator's oracle still excuses losses in a range with a quorum of old disks.

## A controller on machine snapshots

In seed 4096652 of d914177, bootstrapped voters asked the nodes of the first map. One then returned from a snapshot and won the
election. Its map listed the current nodes, but it confirmed epochs for three shards without asking them. Seed 5066450 of 39a9c53
had the same cause without a bootstrap, and was first taken for a limit. The simulator's snapshots restart the process.
Seed 6177714 of 0f9d066 needed none: a voter that had been absent returned beside two bootstrapped ones.

| Option | Result |
|---|---|
| The leader of a new epoch of the controller asks again | Not built. The second seed has no such epoch, and a leader cannot tell whether an operator forced its own |
| Before it confirms a shard's epoch, a leader waits for every node | Not built. One dead node anywhere would make each such recovery need a command |
| **It waits until the silent nodes cannot be a shard's majority** | Chosen. All three seeds pass on their commits. One node or zone may be down |

The cost is one more retry of the read, about 200 ms, and a command for each such shard while nodes of two zones are down.
A rebooted majority's confirmation at first had no such poll ([relay-limits.md](relay-limits.md)). A process that
resumes from a snapshot of its memory can use answers that were up to about 5 s old in that snapshot.

## RaftCore

Handling an output can cause another transition, as when an appended configuration changes the members. A returned
`Ready` batch would then send later messages before earlier ones, so the core has one queue, polled in durability order.
`ruvo simulate --seed 0 --seed-count 100` gave the same trace hash before and after.
