# Erasure of deleted data

## The problem

The manual promised that a deleted account's ciphertext leaves the disks within 1.2 retention periods, and only the runs had been considered. A test
that searches every file of three nodes for an envelope's bytes found them in other files, with no time limit on an idle node.

| Location | Why it stayed | Fix |
|---|---|---|
| The WAL's current segment | It ends only when it is full | Each `node.erasure_interval` starts a new one |
| Released segments | They are reused, and only overwritten as far as the log reaches | They are overwritten with zeros |
| fjall's journal | It is rotated only above 64 MB | Padding makes it reach that size |
| fjall's tables | A tombstone waits for a compaction | A major compaction in each interval |

## Options

| Option | Cost | Verdict |
|---|---|---|
| Rewrite a shard's runs within a day of a deletion | Ten times all other writes, since a large shard sees deletions daily (computed) | Rejected |
| A key for each account, which is deleted | The key has the same problem in the WAL and in fjall, and a shared body needs one for each recipient | Rejected |
| **A daily pass over the WAL and fjall; runs wait for their expiry** | fjall's size and about 130 MB a day (computed) | Built |

The time of the last pass is in the store, so that a node which restarts daily still erases.

## Not done

A file system or an SSD may keep the blocks of a removed file. Backups and quarantine directories are the operator's to delete.
