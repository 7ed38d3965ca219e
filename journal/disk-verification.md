# Detecting an old or damaged disk

## Problem

A replica that votes after losing writes that it confirmed can elect a leader without a committed entry. So each start
must decide whether the disk still has everything, and any flipped bit or truncation must be harmless or detected. Two
components write independently, our WAL and fjall, and both treat an unreadable end of a log as a torn write.

## Decisions

**The sync counter is a file written with `pwrite`, not a mapping.** The design called for a memory-mapped file. One
36-byte write to tmpfs is small beside the 60 to 100 µs of CPU of the sync before it (prototype measurements). It needs
no `unsafe`, carries a checksum, and runs on the simulated file system unchanged.

**It counts store commits too.** With WAL records alone, a store that lost its last commit looks current, although that
commit may have installed a snapshot, or allowed a WAL release.

**Each side records the other's progress**, in WAL headers, the manifest and the store's commit marker. After a reboot
there is no counter, and this still rejects a store that is older than the WAL needs.

**One marker key per commit, which the next commit deletes.** A single counter key would miss a hole: fjall truncates a
sealed journal at a bad entry and then replays the next journal. With markers, a hole leaves two. They also catch a
flipped sequence number, which fjall's journal checksum does not cover.

**Checksums per 4 KiB block** cost 0.1% of space, and let a leader read one entry of a large group commit for a lagging
follower without trusting unverified bytes.

**A disk that is behind keeps its data.** The first version quarantined it like a corrupt one. But it is consistent:
starting from it avoids a snapshot, and a shard whose replicas all have old disks can still resume, with a new epoch.

## What the tests found

The first damage test sampled 24 offsets per file and passed. That was misleading: the run over every offset did not.

| Finding in fjall 3.1.14 | Effect | Fix |
|---|---|---|
| The checksum of a keyspace's table list is written but never checked | One flipped bit dropped a table silently, which is **a wrong answer**; others panicked, which would repeat at each start | Verify it before opening |
| A debug assertion in the journal decoder | 632 panics, in unoptimized builds only | Build fjall without debug assertions |
| A flush or compaction that ends during a commit publishes a later sequence number | A new snapshot showed **half of a batch**, in 5 or more of 60 runs of the conformance test on a loaded machine | Readers use a snapshot from before the commit while it runs: 0 of 40 runs of a stricter test |

After the first two fixes, damage at every used offset of every file was harmless or detected. With the value log, that
is 200,888 damaged disks.
