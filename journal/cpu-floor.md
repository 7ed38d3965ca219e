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
| Fat LTO and one codegen unit | 1%; 8%; 8% | | 5%; 7%; 9% | In release archives, as before |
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

**Fat LTO was the `release` profile from 67dd07ab until that was reverted.** The build took 665 s instead of 211 on 32 idle cores. It remains the `distribution` profile. On the EPYC, `reference.toml` shows no gain from it: 164; 179; 167 µs at 30,000 operations/s, against 172; 167; 165
half an hour earlier. `peer.toml` at 90,000 took 83; 81 µs against 86; 86; 86. Neither pair alternated. Thin LTO with one codegen unit has most of the gain in Sparse, and is probably the better choice. Its build time was not measured.

**Profile-guided optimization gains the most, and users do not get it.** It was measured on a program that has only the relay, trained on other sizes and rates. The event loop's own code took 244 µs instead of 357 in Sparse.
A profile matches only the symbols of one compiler version and one set of features, so a committed one would lose its effect without a message. A script that builds twice failed: the benchmark kills its nodes, so it used
LLVM's continuous mode (`%c`, with `-runtime-counter-relocation`), and `llvm-profdata` rejected the files as truncated. Value profiles may be the cause. The measured program wrote its profile from a thread instead.

### Delayed writes

On `peer.toml`, writes to devices are a third of the relay's CPU time, and a device gets dozens of envelopes a second. In commit 270a916e, the third of three close envelopes waited for others, for the part of
`max_commit_interval` that the rate had made unnecessary: about 15 ms. The next commit removes that. Three alternating runs on 16 cores of the EPYC, which the generators shared:

| | Immediate | Delayed |
|---|---|---|
| Writes per operation | 3.36; 3.36; 3.20 | 2.86; 2.77; 2.79 |
| µs per operation on the I/O threads; on the loop | 40.2; 17.2 | 36.7; 18.3 |
| p99 at 70,000 operations/s, ms | 26; 31; 32 | 34; 34; 33 |
| At 90,000 | 37; 43; 46 | 39; 53; 43 |
| At 110,000 | 103; 75; 151 | 74; 98; 72 |

I expected 14% of the CPU time, and got about 2% and no capacity. A write to a busy socket is probably cheap, since its memory is cached, and long rounds already merge writes.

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

No run had a violation. *EPYC* is 841e7406 with fat LTO against 9b613f5 with thin LTO, alternately, on an otherwise idle 32-core machine. *Xeon* is 86a5632f without LTO, on six cores of a machine whose others were overloaded.

| Measure | Target | 9b613f5 | Now | Met | Machine |
|---|---|---|---|---|---|
| `reference.toml` on 6 cores: highest step of 9 s within 50 ms | 1.5 times | Below 24,000; 27,000; 24,000 | 30,000; 27,000; 27,000 | **No: about 1.1** | EPYC |
| The same with thin LTO, half an hour earlier, in steps of 7 s, with the delayed writes | | 26,000; 30,000; 26,000 | 30,000; 34,000; 30,000 | **No: 1.15** | EPYC |
| CPU per operation at 30,000, µs | 117 | 182; 189; 190 | 164; 179; 167 | **No** | EPYC |
| `large-population.toml` on 3 cores: highest step of 12 s | 3 times | Below 2,500; 2,500; below 2,500 | 22,000, the last step; 18,000. A third run exceeded its time limit while draining | Yes: 7 times | Xeon |
| CPU per operation with 160,000 accounts against 16,000, at 9,000/s and 30,000 connections | 1.25 times | Not repeated | 151; 163 µs against 208; 198: 0.77 | Yes, but the small population has four times the writes | Xeon |
| `cold-disk.toml`, 800,000 accounts: p99 | 50 ms | Not repeated | 42 ms at 919 operations/s, with no read on the event loop. One run | Yes | Xeon |
| `sparse.toml` on 30 nodes: CPU per operation, µs | Half | 2,924; 2,755; 2,725 | 1,285; 1,408; 1,340: 0.44 to 0.51, with five voters instead of three | By the medians: 0.49 | EPYC |
| Its p99, ms | 50 | 8; 7; 7 | 38; 38; 40 | Yes | EPYC |
| Peak RSS with 160,000 accounts, MiB | 1,113 | 323; 333; 332 | 614; 643 | Yes | Xeon |
| With 800,000 | 1,192 | | 851 | Yes | Xeon |

With the 30 nodes of `sparse.toml` on five cores of the Xeon, the ratio was only 0.83 and 0.57, at a p99 of 52 and 49 ms. Nodes that wait for a core batch by themselves.

## What stands in the way

- **`reference.toml` needs about 130 µs at 39,000 operations/s, and took 140 and 143 there** in the two runs that kept up. The p99 breaks at about 85% of the cores. Socket calls are about half of the time, for 5.4 writes that no delay combines.
  Profile-guided optimization and everything under *Not built* would gain under a tenth more. The rest needs fewer packets, as with UDP, or followers that do not apply.
- **`peer.toml` is no faster than in 9b613f5.** With thin LTO, both pass 90,000 operations/s and fail 110,000 in steps of 5 s, and an operation takes 86 µs instead of 77. The generators take 45% of the shared cores, so the total CPU time decides.
  The peer and apply threads take 5 and 7 µs of it; I did not measure how much they add. Five times Valkey's rate allows about 90 µs for the relay and the generator together, which now take about 130.
- **A node of a large cluster** was not measured again. Its profile has the shape of Sparse, where only the build profile gained more than 5%.
