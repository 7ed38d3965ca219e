# Large values in a value log, and direct I/O

## Problem

A profile of `reference.toml` at saturation charged 105 of 285 µs per operation to the store, against a budget of 22 to
39 in the roofline. Most was page cache allocation and copying: an offline envelope passed through fjall's journal, its
memtable, a flush and each compaction. The kernel also accounted about 2 MB of writes per WAL sync.

## Method

`reference.toml` at 15,000 operations/s for 5 + 25 s, 6 nodes on 6 cores, with the switches of `[storage]` in one binary.
CPU is the total of the named threads over the whole run, with its setup and final drain, in seconds; 1 s is about 2.2
µs per operation. Other cores were busy (load average 44 to 127), so latencies are omitted. Every run is listed. The runs
are short, which favors the LSM tree: it had few levels to compact.

| Large values | Store: write, flush, compact, collect | Store reads | WAL | Written, GB | Peak disk, GB | Peak RSS, MiB |
|---|---|---|---|---|---|---|
| In the LSM tree | 20.4, 19.5 | 3.5, 3.3 | 15.4, 15.3 | 9.8, 9.8 | 4.6, 4.6 | 337, 340 |
| In fjall's blob files | 17.2 | 3.9 | 16.7 | 7.0 | 3.2 | 322 |
| **In our value log** | **7.0, 7.5, 7.5** | 6.3, 5.9, 6.4 | 16.6, 17.4, 17.3 | **5.1, 5.1, 5.1** | 3.1, 3.1, 3.1 | **277, 279, 277** |
| The same, without deferred encoding | 7.6 | 7.2 | 17.0 | 4.9 | 3.1 | 285 |
| The same, without direct I/O | 7.6 | 4.2 | 22.1 | 85.7 | 3.1 | 280 |

`backlog.toml` (300,000 envelopes, 3 nodes, cold page cache), in alternating runs, drained in 0.150, 0.143 and 0.170 s
from the value log, and in 0.219, 0.157 and 0.135 s from the LSM tree. Peak RSS was 177 to 186 MiB against 250 to 307.

## Decisions

**The value log is the default.** It writes a value once, and cuts the store's write side from about 44 to 16 µs per
operation. Reads cost more, since nothing that it wrote is in the page cache. fjall's blob files save only the
compactions: values still pass through the journal and the memtable. Both alternatives remain as `value_placement`.

**Direct I/O is the default.** It saves a quarter of the WAL's CPU, and gives a part of that back in reads. The 85.7 GB
without it is consistent with each small write dirtying a whole large folio of the segment; we did not check how much of
it reached the device.

**Liveness comes from a periodic scan, not from counting.** Counting needs the old reference at each deletion: a lookup
in a tree without filters, at 45 to 100 µs in the prototype measurements. It also needs counts that survive crashes. The
scan of all references took 0.7 to 0.9 s in these runs, and needs no hint from the caller, so snapshots and restores use
the value log too. The cost is that space returns only at the next scan, which a large store runs less often.

**The value log lies above the commit markers.** A relocation is then a counted commit like any other. Below them, damage
to its journal entry could have revived a deleted value unnoticed.

**Chunks are encoded while they are written.** We expected to save 5 µs per operation, since copying was half of the
write thread. The gain in CPU is within the noise, and RSS fell by about 7 MiB. It stays because it bounds memory: chunks
repeat the bodies that the envelope log shares, so a batch for large groups was many times the log's size. A comparison on
`large-groups.toml` was inconclusive, since both runs were overloaded.

## Not measured

The threshold of 512 bytes was chosen to keep account records (150 to 400 bytes) inline, and was not varied. With
millions of mailboxes per node, most chunks hold one small envelope and stay in the LSM tree, so the gain will be lower.
A backlog that grew slowly, over many checkpoints, needs one random read per chunk, unlike that of `backlog.toml`.
