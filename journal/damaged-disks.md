# Swapped, failing and damaged disks

Three faults appeared on real processes, and none in the simulator, which did not create their conditions.

| Fault | Cause | Decision |
|---|---|---|
| After disks were swapped and swapped back, 0 of 12 shards served | A disk had no node ID | An `owner` file, checked before any write. A released disk has none, so its replica records decide. fjall has no read-only mode, so they are read from a copy that shares the tables |
| One failed sync made a later clean reboot quarantine the disk | Linux marks a page clean when its write fails. fjall replayed it from the cache and appended after it | A start rewrites, syncs and evicts the journals and the WAL's last record. The simulated disk has the same behavior |
| `check-restart` approved an outage beside a blocked disk | Readiness ignored the WAL | A status request probes the WAL. Timing only real writes would miss an idle node, which never syncs |

The first fix of the failed sync evicted the pages before it rewrote them. That failed, because ext4 then fails their read.
Eviction alone is insufficient too: it is advisory, and does not reach the device's cache.

## Salvage

Salvage is an operator's command and not another automatic recovery path. It loads replicas as lost ones, like a restore, so
the existing survey chooses the best log and starts the epoch.

An incomplete state cannot keep its log position. Raft takes equal positions as equal states, so three replicas that each
lost another chunk would differ for good. It gets the bootstrap's term, which no leader has, and an index offset by its node
ID. Every real log exceeds it, and the other replicas take a snapshot of the winner. The cost is that incomplete copies are
not merged, and that the node ID and not the amount of damage chooses between them.

On real processes, with 205 queued envelopes: a flipped bit in each node's WAL lost none. A flipped bit at a different offset
of each value log lost fewer than 40, and `ResyncRequired` named exactly those.

A review then flipped a bit in each metadata file. Without the manifest's salt, salvage silently read no WAL record, and reported
empty shards as loaded. A header's CRC is affine in the salt, so the first header now yields an equivalent one. Damage to fjall's own
keyspace made the whole store unreadable, although that keyspace has only a name and options, so a new store now gets the old tables
and journals. A damaged list of tables is not rebuilt: only the journals are read then.

## Copies from before a split

A forced recovery gave such a copy either its whole former range or only its present one. With one serving child, the empty
children then started without accounts that the copy had.

| Option | Result |
|---|---|
| The recovery takes back the hashes up to the first serving child | Not built. A range is contiguous, so an empty child after that one still gets nothing |
| The recovery's entry creates the empty children | Not built. An entry creates one child, never an existing ID, and it would need a new feature version |
| The salvage applies the copy's log offline, and splits it with the shard's own code | Chosen. No online path changes |

The child's state gets the bootstrap's term, like an incomplete one, so every real log of the child wins. Its index orders the
copies by the parent's index, and then by node ID. It has no epoch, so its first leader draws one. The parent's term is not kept,
since that of a fork would depose a serving child's leader.
