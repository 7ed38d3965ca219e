# Less work for the event loop, and what limits one machine

It continues [threads.md](threads.md), [million-connections.md](million-connections.md) and [short-logins.md](short-logins.md). All builds are without LTO, and no run had a violation.
*Xeon* is a shared virtual machine whose other cores were overloaded, and *EPYC* one with nothing else on it.

## The targets

| Measure | Target | 3954f13c | Now | Machine |
|---|---|---|---|---|
| Capacity of 3 nodes on 12 cores, in thousands per second | Twice 9b613f5's 38; 32; 32 | 46; 52; 58 | **Missed:** 44 to 50, and in two of three runs a lower step also exceeded 50 ms | EPYC, but the baselines are from another day |
| The same against 12 nodes | No less | 12 nodes: 40; 46; 46 | Not measured again | |
| CPU per reconnect, µs | 0.6 times | 0.59 times | 189; 192; 187 against 438; 290; 270: **0.65 by the medians** | Xeon |
| Relay and kernel memory per device | 7 KB | 7.3 KB in this series | **7.1 KB** | Xeon; the kernel's 5,190 bytes are computed |
| The longest round of 1 M in-memory connections at a leader change, ms | 20 | 13 to 76 | **44**, and 15 when the leader returns | Xeon, one run |
| The same at a split | 20 | 200 | **22** | The same run |
| The same at a peer's failure | 20 | 11 to 17 | Not measured again | |
| An idle node, % of a core | 0.2 | 0.90; 0.94; 0.89 | **0.50; 0.60; 0.50** | Xeon; 9b613f5 had 0.84; 0.90; 0.84 beside them |

The login code is unchanged. 9b613f5's generators lagged by 750 to 880 ms on their three cores, which gives its relay larger batches, so that ratio is probably too high.

## Where the loop's time went

`reference.toml` with 39,000 connections at 30,000 operations/s, on three nodes with one I/O and one apply thread each. The loops took 68 µs per operation.

| Share, % | Work | What was done |
|---|---|---|
| 14 | The peers' sockets and TLS | The peer thread |
| 15 | Events, mailbox reads and frames for devices | A prefetch was repaired |
| 12 | Applying the leaders' entries | |
| 8 | Decoding entries and naming their records, over half of it as a follower | The followers' part is on the apply threads |
| 8 | Waking other threads, and sleeping | |
| 6 | Preparing checkpoints | It is paced, and the followers' part is on the apply threads |
| 5 | Devices' sends and `Ack`s | |
| 32 | Peers' messages, Raft, forwarding and the rest | |

**Sessions on the I/O threads were again not built, so `DevicesView` and the two tables of connections remain.** They could take part of the 15 and the 5%, and would put it on the threads that turned out to saturate first.

The mean hid the checkpoints. In windows of 50 ms, the loop was 68% busy, except for 100 to 150 ms in every 1.4 s, when it was saturated and spent half of its time on them. An account took 8 µs, and not the 2 that the size of a step assumed.

## Each change's gain

| Change | Gain by itself | Cost |
|---|---|---|
| The peer thread | The loop: 69 to 62 µs on the Xeon, and 45 to 49 against 40 on the EPYC, where one run of three had 48 | 12 to 17 µs on that thread, so 5 to 8% more in total |
| A checkpoint's steps take at most 500 ms, at 100 µs per account | With the next row, no window at 26,000/s was over 68% busy. Alone, its one run had a p99 of 84 ms against 43, with equal medians of the stages and a slower generator, so **no gain in latency is shown** | A checkpoint holds its memory for up to 500 ms longer |
| Idle followers' steps on the apply threads | With the pacing, the checkpoints' share of the loop fell from 6 to 1 or 2% | |
| One task applies an idle follower's batch and decodes the next | `peer.toml` at 45,000/s: the loop from 42.3 to 40.5 µs, one run each | That follower is one batch of 64 KiB further behind |
| A prefetch that no longer reads the connection | Not measured alone. The read was 3% of the loop | |

**The peer links are lent, and not given, to their thread.** A permanent thread would double the wake-ups of an idle or lightly loaded node. The sockets move between the two threads' epoll instances instead, and a new registration
reports what is ready. The thread stops reading when the loop does not take its events, so its keepalives hide no stall. The first rule for lending used the pacer's busy share, which includes waiting for a core: it lent
the links of a loop that ran for 6% of the time on an overloaded machine. The rule now uses CPU time.

## Capacity

`ruvo bench --workload workloads/multicore.toml --relay-cpus 0-11 --generator-cpus 12-25` on the EPYC, alternately. The benchmark of the million connections ran on the other six cores during the first two of three rounds.
Cells are the p99 in ms. This build had the older, more frequent checkpoints.

| Operations/s | With the peer thread | Without, the default on four cores | With it, and smaller entries (below) |
|---|---|---|---|
| 38,000 | 39; 40; 43 | 31; 55; 34 | 28; 33 |
| 44,000 | 54; 65; 31 | 29; 30; 62 | 32; 47 |
| 50,000 | 49; 61; 38 | 50; 51; 48 | 43; 41 |
| 56,000 | 93; 116; 72 | 55; 176; 72 | 54; 114 |
| 62,000 | Not run; not run; 236 | 430; not run; 598 | 145; not run |
| µs per operation at 50,000 | 189; 189; 185 | 173; 179; 176 | 184; 183 |

The runs of 9b613f5 failed, because the new benchmark's SDK sample cannot create a group on that relay. Run an old relay with its own benchmark.

**I expected the loop to be the limit, and it no longer is.** With the peer thread it takes 40 µs, which permits 75,000 operations/s, but all variants collapse at 56,000 to 62,000. The I/O threads take 91 to 97 µs, so the six of them are saturated
at about 64,000. So the peer thread is off by default below six cores per node. Its gain above that, and in a large cluster, is not measured.

**What stands in the way:** twice 9b613f5 is 64,000 to 76,000 operations/s. At the 165 µs of a saturated node, that is 10.6 to 12.5 of the 12 cores, and over half of it is the devices' sockets. A third I/O thread per node could use the two idle cores, and was not tried.

## A split

One round used to reassign every connection of the shard. Now the parent's lists and index stay as they are, lookups consult them after those of the two halves, and each round moves 256 connections. A session that is used earlier corrects its shard then.

| Option | Assessment |
|---|---|
| One index by account for the whole node | A parent that has not split yet can overlap a child's replica on the same node, whose events would reach the parent's sessions |
| An index that is ordered by hash, and splits at once | A tree lookup for every event |
| Divide the lists before the split | A replica that is behind learns of the split only when it commits |

Three rare cases still visit all remaining connections in one round: a half splits again or is retired within those rounds, or the child is not loaded on this node. The split's checkpoint is now prepared in steps too.
The longest round that remains had 1,024 inputs of devices, just after the new shards had been loaded.

## A leader change

No part of its longest round follows the number of connections: with 60,000 it takes 24 ms. It applies and delivers all sends that waited for the election, with 5,400 effects.

Entries of 128 KiB instead of 512, with a `max_applied_bytes_per_flush` of 256 KiB instead of 2 MiB, lowered that to 14.5 ms. With a million connections it still took 28 ms, on the EPYC beside the capacity runs. They cost no capacity above, but **I did not keep them**:
the same budget limits how far ahead records are loaded, which a large population with a cold disk needs and which I did not measure. The round follows an election of more than a second. A budget of envelopes, and not of bytes, would be the right one, but they are counted only after applying.

## Memory

The growth of three nodes' RSS from 2,250 to 22,500 online devices, 70% of them phones, in bytes per device.

| Build | Default allocator | Without huge pages and delayed purging |
|---|---|---|
| 3954f13c | 2,131, and 2,544 in the earlier series | 2,115 |
| Now | 1,956; 2,072 | 1,879 |

A build between them had 2,748, so one run can be wrong by several hundred bytes. The sizes are exact: the node's `Connection` fell from the allocator's class of 640 bytes to that of 384, and the transport's slot from 448 to 384, with 1.3 of each per device.
Their rarely used fields are in a `SparseBox`. That also frees the queues of a connection that has sent, which it used to keep, and which this idle workload does not show.

**What stands in the way:** the kernel's 5,190 bytes leave 1,810. The two structures and the TLS secrets have 1,120. I did not divide the rest among the indexes, the cached keys and the push tokens on three replicas.

## An idle node

After 5 s without activity, the node's timers share the wake-ups of Raft's tick. That lowers the loop's wake-ups from 44 to 24 per second, and changes no message and no timeout of Raft.

**What stands in the way:** a wake-up takes 185 µs with cold caches, with a flat profile, and the other threads take 0.06%. So 0.2% permits 8 wake-ups per second. Raft's ticks alone are 10, and the heartbeats of two peers, at 300 ms, are 7 more.
Fewer need leases that stop while a shard is quiescent. The first send after a silent failure would then wait for its whole detection, and every timeout that counts ticks would change. It would save 0.2 cores on 60 machines, and only while they have no traffic, so it was not built.
