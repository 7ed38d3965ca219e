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

The independent check noticed that full disks in one zone stop all sends, although every shard has a majority with space.
A dead node costs less. We kept that, for these reasons; neither alternative was built.

| Alternative | Why not |
|---|---|
| The full replica stops appending, like a dead one | Replicas have the same data, so equal disks fill together. The first would miss the trims that free the others, and then lack the space for a snapshot: the common case would no longer recover by itself |
| The controller moves replicas off the node | It knows no free space, only a flag. A receiver can fill up in turn, and the balancer refills the emptied node. It needs placement by bytes first |

On 4 local nodes with one low disk, stopping that node let every shard serve, and so did `drain-node`, after 4 s. The runbook names both.
