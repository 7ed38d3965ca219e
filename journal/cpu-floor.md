# The distance to the CPU floor

## Problem

The goal was an operation within 1.3 times the floor of 90 µs, and 1.5 times the capacity of 9b613f5 on `reference.toml`. After [the commit interval and its tuning](cost-per-operation.md),
the capacity was 1.0 to 1.1 times. [The targets](#the-targets) are at the end.

## Method

The virtual machine (Emerald Rapids) has no hardware counters, and other builds changed one binary's CPU time by up to 30%. So the variants of a comparison ran **as nodes of one cluster**, at the same time.
A variant's cost is its CPU time divided by its event loop's kernel time, which no variant changes. That ratio still varied by about 3% between runs. Builds have thin LTO unless stated. No run had a violation.

| Name | Workload |
|---|---|
| Dense | Half of `reference.toml`, 3 nodes on 3 cores, 18,000 operations/s, one node per variant |
| Large | `large-population.toml` with 70,000 accounts, the same nodes and rate |
| Sparse | `sparse.toml` with 6,000 accounts, 24 nodes on 5 cores, 4,000 operations/s. Most forwards have one item, as in a large cluster |

## Where the time goes

Profiles of 3954f13c, in µs per operation. Dense ran at 23,000 to 26,000 operations/s here, which saturates it.

| Work | Floor | Dense | Sparse |
|---|---|---|---|
| `send`, with loopback's receive path. Dense: 5.5 to devices. Sparse: also 4.4 to peers | 75, with the next two rows | 45.5 | 111 |
| `recv` and epoll | | 4.6 | 36 |
| TLS records, WebSocket and peer framing | | 8 | 45 |
| The WAL thread | 7 | 3.7 | 50 |
| Encoding and decoding peer frames, and Raft | 4 | 5 | 122 |
| Decoding and applying entries on three replicas | 1 | 18.5 | 67 |
| Decoding and admitting devices' frames | | 4 | 21 |
| Finding connections, building their frames, and forwarding | | 10 | 36 |
| Checkpoints: on the loop; on the store's thread | 3 | 1.5; 9.2 | 2; 25 |
| Handshakes, catch-up reads, timers, interrupts and the rest | | 10 | 119 |
| **Total** | **90** | **120** | **634** |

The floor was measured on another processor, where the first three rows take 75 µs instead of 58. **Here it is about 73 µs, and a saturated node is at 1.65 times that.**
Below saturation the rounds are smaller: 160 µs at 12,000 operations/s, 138 at 16,000 and 122 at 20,000.

No line of Ruvo has more than 1.4% of either profile, apart from the prefetch instruction at 3%. In the dense one, the time goes to data that is not in the CPU's caches: an operation touches about 17 accounts on
its three replicas, and about 30 KB are copied for it (counted from the code). In the sparse one it goes to code that is not, since a node runs each path once between two sleeps.

## What each change gains

| Change | Dense | Large | Sparse | Kept |
|---|---|---|---|---|
| Profile-guided optimization, with fat LTO and one codegen unit | 10%; 10% | | 18% | [No](#build-profiles) |
| Fat LTO and one codegen unit | 1%; 8%; 8% | | 5%; 7%; 9% | Yes, in every release build |
| Thin LTO and one codegen unit | | | 8% | No: it was measured last |
| A checkpoint's accounts are encoded at once, and their records prefetched | 4% | 5% | | Yes |
| `checkpoint_bytes` of 96 MiB instead of 48, and `checkpoint_distance_bytes` of 256 MiB instead of 128; after the previous row | 2% | 4% | | Yes |
| `checkpoint_bytes` of 128 MiB alone; before that row | 5%; 5% | | | |
| Boxed events and outbox operations, 2 KiB for a new batch of commands, and a run's body count during its walk | Not measured | | At most 5%, see below | Yes |
| Prefetching a sender's list of pending sends | 0.7% | | | Yes |
| [Delayed writes to busy devices](#delayed-writes) | Under 1% fewer writes | | | No |

**Accounts.** A checkpoint built a record of 600 bytes per account on the loop, which the store's thread encoded and freed seconds later, with a miss at each pointer. Encoding it
at once reuses one hot allocation, and keeps about 150 bytes. The store's threads fell from 22.8 to 18.8 µs in Large, and the loop did not rise.

**Fewer checkpoints** cost about 100 MiB of memory under load, and a restart replays up to twice as much WAL. That time was not measured. A low disk keeps the earlier distance.

### Build profiles

The profile-guided build was trained on other sizes and rates than the measured ones. Two thirds of its gain are in the event loop's own code: 244 µs instead of 357 in Sparse.

`cargo build --release` cannot have it. A profile matches only the symbols of one compiler version and one set of features, so a committed one would lose its effect without a message.
`release/optimize` therefore builds twice. `release/build` calls it if `LLVM_PROFDATA` is set. It is not the default, and CI only lints it: it needs that tool, doubles the build, and two builds from it are not identical.

### Delayed writes

@DELAY@

## What failed, and wrong guesses

The first four were switched at random every 100 ms within two dense runs, with an error of 0.3% of the CPU time.

| Tried | Result |
|---|---|
| Prefetching into L2 instead of L1, for more misses in flight | None |
| Prefetching the free space of the envelope log | None |
| Prefetching the senders of a `ForwardAck` before their `SendAck`s | None: the misses move to the next access |
| AES-GCM from `ring`, whose key needs no allocation and whose code is smaller | None, also in Sparse. I had expected 2% |
| jemalloc with a decay of 60 s and a thread cache up to 256 KiB | None in Dense and Sparse. The page faults that suggested it were a young heap's growth |
| `max_flush_interval = "1ms"` near capacity | 40% more rounds, and no lower p99, in one noisy run |
| Comparing 18 nodes of one binary with 6 of another | The 18 share their code in the caches, which alone may explain the 5% of the boxed events. Later comparisons had equal numbers |

| Not built | Reason |
|---|---|
| Devices send their TCP acknowledgement when they read, instead of in the receive path | About 8% of the relay's cores would move to the generator's. That gain exists only on loopback |
| A parser of log entries that borrows instead of counting references | About 2%, for a second definition of four commands |
| Peer frames as lists of buffers, without two of their copies | About 1%. The first and the last copy of an entry pay its misses, and they remain |
| `-C target-cpu` | AES, SHA, CRC and copies already select their instructions at run time. Not measured |

## The targets

@TARGETS@
