# A full disk

## Problem

A node with a full disk must refuse sends, keep delivering and trimming, and recover when space returns. fjall poisons
the database on any failed write, and the WAL needs space for the trims themselves.

## What was tried

1. **A WAL reserve, and store commits that wait for space.** The reserve is a preallocated file that is renamed to a
   segment; deleting it to make room would let another writer take the space. This passes the test in which another
   program fills the disk to the last block.
2. **A full compaction under disk pressure.** In the prototype measurements, deleting half of a 3 GB store left 3.3 GB:
   only writes trigger fjall's compactions, and a node that refuses sends has none. So a thread rewrites the store once
   the live data fits. We expected that to be enough.
3. It was not. With 3 nodes on a 1.5 GB tmpfs, sends were refused at 300 MB free, after 215 MB of envelopes. fjall's own
   level 0 compaction then needed as much as the whole store, failed with `ENOSPC`, poisoned the database and left its
   partial output, so 0 bytes stayed free and the cluster never recovered. A restart would have repeated it.

| Option | Why not, or why |
|---|---|
| A strategy that checks the space | `CompactionStrategy` has private types in its signature, and fjall recreates the strategy by name |
| A compaction filter that blocks until there is space | It blocks with its inputs chosen and its output half written, and excludes the full compaction that would free space |
| Refusing sends earlier | Needs a margin of the store's size on small disks, and does not cover another writer |
| **Never merging in fjall's workers, and calling the leveled strategy from our thread** | Chosen. It checks the space first, removes partial output, and poisons nothing |

The same test now recovers once the backlog is trimmed. Our thread also sees why a compaction failed. Before, a damaged
block gave only `Poisoned`, and telling it from an I/O error took a scan of the whole store.

The cost is more use of fjall's hidden API, which is why its version is pinned.

## A disk that fills faster than it is measured

The test of a backlog failed in some runs, more often on an idle machine. The log went from the normal level to 0 free bytes in one
reading: three nodes wrote more than the margin of 300 MiB in the 500 ms between two. The checkpoint that would free the trimmed
envelopes then waits for space for good.

| Reading | Runs that never recovered | Free MiB 2 s after the first refusal |
|---|---|---|
| Every 500 ms | 3 of 9 | 0 to 274 |
| **Every 25 ms, reported early when an eighth of the free space is gone** | 0 of 18 | 223 to 349 |

Reporting every reading would multiply the messages to the peers by 20. If another program takes the last block, trims still free nothing
until an operator frees some space.

## One full disk among three

At first a shard refused sends if any of its replicas had a low disk, so a full node cost more than a dead one. We had kept that for two
reasons, and the present design answers each.

| Objection | Answer |
|---|---|
| Equal disks fill together. A replica that stops appending misses the trims that free the others, so the common case no longer recovers by itself | A low replica is only withdrawn, and still appends. It is suspended at half of the minimum, and only while the shard has a quorum of normal disks. Equal disks are all low by then |
| The controller knows only a flag. A receiver fills in turn, and the balancer refills the emptied node | Nodes report their spare bytes, and every move needs twice the shard's size there |

| Option for the full replica | Why not, or why |
|---|---|
| Only withdraw it, like a slow one | Its WAL takes the reserve within seconds. It can then store no vote, so the other two cannot elect a leader after one of them reboots. Its leader also keeps 8 times the WAL for a snapshot that never ends |
| The follower decides alone | Two full followers would both stop |
| **The leader states whether a quorum has space, and the follower drops appends** | Chosen. To Raft it is message loss, so it needs no safety argument and no feature version |
| Also delete its state, to make room for a snapshot | It would recover a small disk that its own backlog has filled. But the replica becomes `lost`, and one reboot of another node then starts an epoch. Not built |

The leader's verdict has three values. With two, a second low disk would resume the suspended replica, which would spend its reserve on
entries that no quorum needs from it.

### Measurements

`full-disk.toml`, shortened to 25 s without space, with 12 nodes on 6 CPUs of a busy machine, 35,000 connections and 6,000 operations/s.
The figures are upper bounds. The later build also has withdrawal and standby connections.

| Build | Refused sends | Worst second's p99, ms | The same from 5 s after the fault |
|---|---|---|---|
| Any low disk refuses | 50,382; 49,043 | 28,312; 27,918 | 23,200; 23,069 |
| Withdrawal and suspension | 0; 0; 0 | 183; 184; 73 | 84; 154; 55 |

The 154 ms came 4 s after the space returned, about when the leaderships move back. Three earlier runs competed with compilers for their
CPUs: 34,865 ms before the change, and 4,555 and 1,155 ms after it, without standby connections. In the worse one, the median login took 1.3 s.
Withdrawal was not measured without suspension.

### Exits that the refusal had hidden

Refusing all sends had kept the WAL from running out. A test with one full node and continuing sends showed two exits:

- A record that is longer than a new segment extends the file, and that write failed. Young segments have only 256 KiB. We first blamed a
  sparse copy of the reserve in the test.
- By reading: an append failed once the reserve was used up.

Both now wait for space. A start that fails on a full disk now retries, and a failed flush ends the process only once there is space,
since the next start would repeat it. No test covers those two.

### A catch-up that fills the disk again

The test of one full disk timed out in 6 of 10 concurrent runs on a busy machine. We suspected a start that was not retried, or an endless
withdrawal. In fact the replicas resumed, and their catch-up took the free space from 244 MB to 1 MB in 0.3 s, since each entry goes to the
WAL and to the store. The next suspension came after its delay of 1 s. The checkpoint that would free the WAL then waited for space forever,
although nearly all of the data had been trimmed on the leaders.

| Option | Why not, or why |
|---|---|
| Suspend without a delay | Not built. Accepted entries still go to the store, and the log showed 8 MB at the first full reading |
| **Drop a catch-up's appends while the entries outside of checkpoints exceed half of the headroom** | Chosen: 0 of 20 runs timed out. To Raft it is message loss, and it applies only while a quorum commits without the replica |

[Open until later](suspended-replica-missed-trims.md): a snapshot is not throttled, nor is a catch-up whose shard has no quorum with space. A replica whose own data fills its disk
misses the trims, and needs an operator if no other node can take it. `status` says so, and a test follows the documented rebuild.

### Replacement

The timeout is `dead_node_timeout`: version 0.1.0 refuses a policy with an unknown key, and a suspended replica costs as much redundancy
as a dead one. In the controller's model, a receiver first took two replicas with space for one, because a move ended before the
receiver's next report. Real reports lag by under a second of a copy, which the factor of 2 must cover; the model now counts a
replica from the start of its copy.
