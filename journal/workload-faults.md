# Uneven CPUs, distances and cold disks in the benchmark

**Problem.** The hard cases of 0.2.0 were found with programs outside the project: a TCP delay proxy, a preloaded library that delays `pread`, busy
loops, and an edited cluster map. They had to become workload keys that also work on an earlier release, so no mechanism may change the relay.

| Need | Rejected | Chosen | Why |
|---|---|---|---|
| Distance | The TCP proxy; netem | A queue on a TUN device in the router's namespace | A proxy hides handshakes, slow start and windows, and needs a port per pair of nodes. The development kernel has no netem. With segmentation offload, the queue passes up to 64 KiB per system call |
| Slow reads | `LD_PRELOAD`; delaying only cache misses | The seccomp listener that already delayed syncs | It needs no C compiler, and counts reads by thread. Delaying every `pread` is stricter, works on tmpfs, and gives no credit for the kernel's readahead |
| A machine that loses 60% of its CPU | A fraction of one core; a fixed duty cycle | A fraction of the node's share of the relay's CPUs, per 10 ms | 30 nodes on 9 cores need less than 0.4 cores each, so neither of the others would overload a node |
| A hot shard | Editing the map | Deriving account keys until the ID falls into the shard | It also works on an existing cluster. It costs one key derivation per shard of the map for each account |
| Aged backlogs | Files written by a tool | Closed-loop batches on nodes with 4 KiB checkpoints and skipped syncs, and then a restart | It takes the real write path of any version |

## Do they reproduce the findings?

Single runs of 9b613f5, on a machine with four runnable threads per core, so times are upper bounds.

| Workload | Here | Outside the project |
|---|---|---|
| `outages/power-loss.toml` | 0 of 18 shards serve until the dead nodes return | The same |
| `outages/dead-and-shut-down.toml` | 0 of 6, likewise | The same |
| `regions/round-trips.toml` | Median acknowledgement 3.5 round trips, delivery 2.6 | 4.1 and 2.0 |
| `storage/aged-backlog.toml` | 28 s, with 24,000 reads | 54 s, with 74,000 |

The aged backlog is the weaker one. Its other mailboxes get about 13 KB per checkpoint instead of 67 KB, which keeps a node's store near 2 GB. I infer that
the old value log's readahead then covers several chunks. Raise the second backlog's `operation_count` fivefold for the harder case. After 20,480 batches, the leader had
committed 21,552 writes to its store and each follower about 14,500, so a follower's checkpoints have about six envelopes instead of four.

The files in `load/`, and the other files in `storage/`, were not run at full size for this entry.

## What stands in the way

- Aging is a closed loop, and took 19 minutes for 75,000 batches on that machine. Every run repeats it, since the generators' records cannot be saved with a copy of the disks.
- All nodes use one `--dir`, so one node cannot be on a disk while its peers are on tmpfs.
- All devices have the same round trip to every node, and no link has loss or a limit of bandwidth.
- `reboot` closes connections and keeps unsynced writes. Only the simulator loses those.

## The real SDK's traffic

`workloads/sdk/` has the measured sizes of 0.2.0's bodies and key headers, its audits, prekey claims, mailbox checks and receipts. A simulated device does not wait for the answer to its
`CheckMailbox`, because a device's sends must keep the order of its schedule for the check and for a generator's restart. The relay's work is the same, and a group message's latency lacks one
round trip. The size of a receipt is assumed. Measure the files again when the SDK's traffic changes.
