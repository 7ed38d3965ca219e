# Which limits of the relay can be avoided

## Problem

The limits in `guarantees.md`, `replication.md` and `controller.md` mixed what no design avoids with what was only not built. A limit
is a fault if it loses data or answers wrongly although a running node or device has the evidence. Limits of the device alone
(holds, gaps, removals, encryption) are not judged here.

## Fixed

| Limit | Evidence that went unused | Now |
|---|---|---|
| A learner's log was never a recovery's source | The learner's entries | If the voters may have lost entries, the best log of any member is the target |
| A majority that rebooted with old disks resumed unconfirmed | The controller's configuration and target, and the new voters | It needs a confirmation |
| A disk that was reverted with its sync counter voted at once | A running voter's longer log | A restarted replica first compares the voters' logs, for up to 1 s |
| A rolled-back destination learned of it only with the next batch | An idle source's position | Each node sends positions to one destination every 2 s |
| A restore from before the last 8 leaders repeated forwards | Watermarks that the destination had deleted | It keeps up to 1,024 for each source |
| Concurrent messages after a clock correction were misordered | Both devices had the right time | Their timestamps advance from a common origin |
| A forced recovery needed a request to each replica | The forced replica's decision | The replicas that answered its survey follow it |
| A forced empty start took the range of a running child | The child's row in the map | The shard ends at the map's next row |
| Old copies of a shard that needed no new epoch served under an old controller | The later nodes that their map lists | The leader's poll precedes every confirmation |
| A removed node that joined another bootstrap ignored its removal | The notice | It counts if the controller has confirmed the sender's map |
| With more than about 10 former nodes, one served until its turn | Every current node has its address | Each is contacted within 600 ms, and more active nodes share the work |
| `restore` left a child empty beside a serving one | The parent's backup | It splits the backup, with the salvage's code |
| After a repeated term, 1 in 4,096, replicas differed without noticing | Their branches have different random IDs | Each entry names its branch, and each reading of the clock the last 8. That costs 10 bytes and one more copy for each entry |

Each has a regression test.

## Remaining

| Limit | Why it stays |
|---|---|
| The disk must honor `fdatasync`. A lost majority or a restore loses operations, and one may have reached only some mailboxes | No node has them. The new epoch reports it, and devices supply what they have |
| A lost revocation lets the device log in, until a device that has it connects | The evidence is offline. Waiting for every device would let a lost phone lock the account |
| A sender repeats unacknowledged operations after a loss | Their ciphertexts are new, so only a device can match them |
| A restore from before the last 1,024 leaders repeats forwards. Beyond about 32 shards it is fewer, down to 8 | An exact answer needs one ID for each election, without a bound. The line above already makes clients deduplicate |
| All voters reboot with old disks, and no move or split followed | It equals a power loss until a device or a source presents a position. No number of answers shows that none exists |
| A reverted disk votes if the voter with its entries is silent for 1 s | Waiting longer is the rule for reboots. For every restart, one dead node and a crash would stop the shard, and a resumed process would still pass |
| A machine that is resumed from a snapshot continues | Nothing on it differs, until its clock is set or a peer answers |
| With one replica dead, a reboot of another stops the shard | Only time is lost. The dead one may have the only copy |
| A reboot beside a lost disk starts an epoch although nothing may be lost | No survivor can show that the rebooted disk is the latest |
| Former voters of the controller, or the first nodes bootstrapped again, serve until a current node reaches them | They know no node that has the evidence ([recovery-authority.md](recovery-authority.md)) |
| The leader's poll tolerates one silent node or zone | Those are no majority, so a shard that has moved has a voter that answers, or has lost a majority of its disks |
| A node of another bootstrap ignores its removal while the sender has not heard its controller | The notice equals one from a single old disk of an abandoned cluster, which must not stop intact nodes. The receiver reports the conflict |
| A removed node that exits leaves no conflict in `status` | Only one history runs then. The devices that it served have positions that the cluster lacks, so they resync and supply their sends |
| A disk image from a history that a silent rollback lost can win the next recovery | Both histories have acknowledged sends under the same sequences, so one must lose. The new epoch reports it |
| All of a shard's nodes are bootstrapped again | As a lost majority |
| A shard without a majority cannot move | A move without one is a forced recovery |
| Expiry is late by a shard's downtime. A majority of wrong clocks reaches devices and tokens | Only wall clocks could tell, and they are what may be wrong |
| A device that lacks a message from a wrong clock writes before it | An answer must follow that message, and a position never changes. Such operations are concurrent |
| A device that only receives notices a dead machine within 55 s | Only time is lost |
| Clusters of feature version 1, and devices of version 0.1.0 | Those builds store no evidence. The upgrade ends it |
| Nodes trust each other, and see metadata | The fault model has no Byzantine nodes |
| Shards never merge, and an account is never split | Capacity, with no wrong answer |

## Options

**The learner.** Promoting it by a configuration that counts as committed was rejected on paper: the new voters would have only one
lost disk, so their survey would start no epoch. Copying its state to a voter needs a second snapshot path without a leader. Raft
already permits a leader outside the quorum, so the voters nominate it. Two wrong guesses, in 4 of 3,000 seeds of the replication tests:

- I ignored a nomination from a lower term. A rebooted learner's fence is above the voters', so nobody campaigned (3 seeds).
- I let it confirm reads, so that a voter would become current before the transfer. One read was stale, in a group with one voter, for
  which raft-rs asks no quorum. The learner now serves nothing, and transfers once a voter matches its log.

**The rebooted majority.** The cost is that such a shard waits for the controller, whose own reboot needs all of its voters. So after
a power loss of the whole cluster, one dead node of the controller stops every shard until `recover-shard controller`. Before, it
stopped only its own shards. We accept that, because the alternative acknowledges sends that are lost. A zone's power loss reboots one
replica of each shard, and needs no confirmation. A dead learner delays the shard only if the disks lack the controller's target.

**The poll for reboots.** With dead nodes in two zones, every rebooted majority now waits, also if it has no replica on them. That was the
reason to omit the poll. But those nodes are exactly what an old controller cannot tell from the shard's present majority.

**The removal.** Treating the notice as a conflict's request to stop was rejected on paper. The larger side ignores such a request, and
the smaller one ignores removed nodes, so both would serve.

**Following a forced recovery.** "A peer is in a generation without entries" is not enough: the replica may have committed in that
generation with the silent voter, and lost its disk since. The notice therefore names the receiver's survey.

**Idle sources.** A destination that asks all sources after a reboot would have no idle cost. But it misses snapshots, and a power loss
of N nodes would cause N² questions. A node needs 2 s for each shard that it has forwarded to, and batches do the same in a busy cluster.

**Old watermarks.** The source's progress cannot replace them. A position below it may belong to a fork, and taking that for a
duplicate would lose it.

**Timestamps.** A message from a wrong clock has no other time, so each later device computed no elapsed time, added 1, and account IDs
decided. A cap at the remaining lead also made timestamps fall in the last third of the lead. The origin is now the wrong time minus
the next power of two above the lead. Two writers disagree on it only if the lead crosses such a power between their messages. The rate
fell from 1/2 to 1/1,024, so that this origin adds under 0.1% to the lead.

## A removed node that never exited

`removed_nodes_with_old_disks_exit` failed once. Two nodes had destroyed all of their replicas before the notice of their removal
arrived. They then waited for a map, which their peers never send to a removed node. Such a node now stops at a notice that arrives at
least 5 s after the first.

A review by reading found no loss of data, and left these open: a peer's stale map can stop a node whose removal a merge has undone;
the time of the first notice is never reset; and the simulator still exempts removed nodes without replicas.
