# Many Raft groups on one node

## Problem

A node has a replica of many shards. In prototype measurements a sync cost 60 to 100 µs of CPU and a packet up to
140 µs, against under 1 µs of Raft for a command in a packed entry. So syncs and packets must not grow with the number
of shards. Memory must not grow with a follower's lag, and acknowledgements may stall for 1 s after a crash and 2 s after
a partition.

## Library

Prototype measurements, in µs of CPU for a 300-byte proposal on three replicas, with 100 groups:

| | Batch of 1 | 8 | 64 |
|---|---|---|---|
| `openraft` 0.10 | 212 | 29 | 5.1 |
| raft-rs 0.7, one `propose` for each command | 5.4 | 4.9 | 5.8 |
| raft-rs 0.7, the batch packed into one entry, with encoding | 10.3 | 0.99 | 0.54 |

raft-rs is also sans-IO, which the simulator needs. We use its `Raft` type instead of `RawNode`. `RawNode` panics if a
committed entry is not in memory, so a restart would have to load the whole log after the checkpoint. It also applies an
entry only after the local sync, so a leader's slow disk would delay every acknowledgement. Its `hup` and its commit by
vote read unbounded ranges of the log, so we call `campaign` directly and leave the commit index out of votes.

## Commit notification

raft-rs can broadcast each commit as an empty append, which is acknowledged: 8 messages for a batch instead of 4 in the
prototype. We turn that off, and send a one-way notification only to followers that have devices.

## Failover

A short election timeout would meet the 1 s target, but a saturated node would look dead. Instead the timeout stays at
1.1 s, a closed connection starts the election after a crash, and a node skips the ticks that it missed. The election
timer is our own, which also avoids the hidden setter that seeded timeouts in raft-rs need.

| Longest stall | Crash | Partition |
|---|---|---|
| Simulation, 100 seeds, first version | 1,035 ms | 1,235 ms |
| The same, checking a disconnected peer again after two ticks | 340 ms | 1,235 ms |
| One run of 6 processes at 6,000 operations/s, dev profile, load average 70 | 296 ms | 1,651 ms for a zone; 1,158 ms for a pause |

The first version assumed that a disconnection is the last thing heard from a peer. A message that arrived just after it
renewed the dead leader's lease. Three nodes that shared one core, overloaded at 20,000 operations/s with a load average
of 110, held no election after the first in the five minutes until the run was interrupted.

## Lagging followers

Entries leave memory when every replica has them, or when the node exceeds 32 MiB. A follower is then served by WAL
reads, with at most two appends in flight. That limit caused a stall in 18 of 3,000 seeds: raft-rs detects lost appends
by sending the next one after a heartbeat response, and the next one was not in memory. The leader now sends an empty
append in that case.

Keeping the last 1 GiB of WAL unconditionally would be simpler, but costs that disk space and its replay at every start.
Instead, heartbeats carry the index that all replicas have, and each replica compacts up to it.

## Snapshots

The receiver pulls chunks. With pushes, a wiped node would get a stream from the leader of each of its shards at once,
and no sender could bound their sum. Pulling also makes a repeated request the only recovery from loss. The transfer
bypasses the snapshot message of raft-rs, which refuses a snapshot below the commit index; a replica from a lost history
needs exactly that.
