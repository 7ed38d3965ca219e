# The cost of an operation, after the commit interval

## Problem

`reference.toml` had gained almost no capacity over 9b613f5, against a goal of 1.5 times. At full size an operation took 378 µs on 75 nodes, against a goal of 300: 216 on the
event loop, 114 on the I/O threads, 23 in the store and 15 in the WAL. [commit-slots.md](commit-slots.md) has the largest change for low rates.

## Where the time went

Half of `reference.toml` on three nodes at 9,000 operations/s, with frame pointers and without LTO, after the first change below. Other builds loaded the machine.

| Share of the nodes' CPU time, % | Work |
|---|---|
| 37 | `send`: 5.6 writes to devices per operation, with loopback's receive path |
| 12.5 | Applying entries on three replicas |
| 5 | Decoding them and naming their records |
| 8 | `recv`, epoll and decryption |
| 8 | Building and encrypting frames |
| 6 | Decoding and handling the frames of devices and peers |
| 3.4 | TLS handshakes and closes |
| 6; 4.7 | The store; the WAL |

The loop is busy, so it needs less to do. But outside the kernel, only copies (5% in all) exceed 2.5%.

## Each change's gain

A *pair* is two clusters that ran at the same time on separate cores of the loaded machine, once. Trust its counts more than its times.

| Change | Workload | Before | After |
|---|---|---|---|
| Deferred entries do not ride on other traffic; rounds for replication only; followers apply in batches; no wake-up by a writable link; fewer disk levels. Not measured apart | Sparse, 15 nodes, a pair | 2,780 µs, 11.1 rounds, 3.7 syncs | 2,602 µs, 9.7 rounds, 3.0 syncs |
| I/O threads wait for the next commit too | 4 nodes with two such threads at 625 operations/s each, a pair | 253 µs on those threads | 193 µs |
| `statfs` twice a second on a disk with 32 GiB free, instead of 40 times | Sparse, a pair | 61 µs | 8 µs |
| One copy less of each entry; its list of commands has its final size; fewer searches of the outbox; a TCP acknowledgement waits for the next request | Sparse, the same pair, while the host withheld half of the cores | 2,044 µs on the event loop, 28.9 packets | 1,983 µs, 28.4 packets: within the noise |
| 3 s between a busy device's `Ack`s | 16,000 accounts, 9,000 operations/s, idle machine, one run each | 197 µs, 2.70 device reads | 194 µs, 1.78 reads |

**Deferred entries.** A trace of one node's system calls showed an exchange without an end. A follower's answer took along the entries that it had deferred as the leader of
another shard. The receiver synced them, and its answer took along its own.

**`Ack`s.** Each one saved is two packets, which limit the full-size run; the CPU time is within the noise. The costs: more envelopes of connected devices reach the store, and more devices count as urgent
in a takeover, since they have unacknowledged envelopes. Neither was measured. A device in production mostly gets isolated envelopes, and for those nothing changes.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| The program's code on huge pages, since empty functions had samples | 3,342 µs against 2,964 in a sparse pair. Each process then has its own copy, so the misses are the caches' and not the TLB's |
| A wake-up for replication reads no other socket | 2,374 µs against 2,420, and a login took 45 ms instead of 17. Removed |
| I expected rounds for replication only to halve their cost | Most of it is the wake-up, TLS and Protobuf, which remain |
| I expected delayed TCP acknowledgements to cause tail loss probes | They are about 0.1% of the packets |

## Results

An otherwise idle virtual machine with 32 cores, three voters. No run had a violation.

| `reference.toml`, 6 nodes on 6 cores, steps of 10 s | p99 of 9b613f5, ms | Now | CPU per operation of 9b613f5, µs | Now |
|---|---|---|---|---|
| 21,000 operations/s | 28; 20; 24 | | 238; 232; 234 | |
| 26,000 | 71; 30; 40 | 37; 33; 26 | 207; 200; 203 | 180; 177; 170 |
| 31,000 | | 78; 110; 138 | | 165; 176; 190 |
| 36,000 | | 94; 1,925 | | 152; 168 |
| 41,000 | | 198 | | 137 |

The host withheld about 100 s of CPU time in the second and third runs of the new build, and 44 s in the third of 9b613f5.

The runs below have three nodes, and ran once. The last ran beside the others, on other cores and the same disk.

| Workload | CPU per operation, µs | p99, ms | Peak RSS, MiB |
|---|---|---|---|
| `large-population.toml`, 9,000 operations/s | 152 | 29 | 509 |
| With a tenth of its accounts and the same connections, which then get ten times the deliveries | 194 | 26 | 227 |
| `large-population.toml`, steps of 20 s at 14,000; 18,000; 22,000; 26,000 | 152; 134; 124; 115 | 23; 60; 78; 2,703 | 592 |
| `cold-disk.toml` with its 800,000 accounts, 30 s | 465 | **51** | 831 |

The cold disk's event loop made no read, and all 781 loaded records were read on other threads. Its p99 is two slots and a commit of up to 9 ms, so it misses 50 ms by the interval and not by the disk.

## What stands in the way

**`reference.toml` misses its goal.** 1.5 times is about 39,000 operations/s. With the fifth of the cores idle that a p99 of 50 ms has needed, that allows 123 µs per operation. The
kernel's socket calls take about half of that, for 5.4 writes that no batching combines: a connected device gets two or three frames a second. Everything else would have to fall from about 85 µs to 60.

| Not built | Expected gain |
|---|---|
| Profile-guided optimization | Perhaps a tenth. A profile matches only the symbols of one exact build, so it needs two steps in the release script and cannot help `cargo build` |
| Fat LTO for `release`, as in `distribution` | 2% here, and probably more at low rates |
| Applying entries without decoding them into messages | At most 5% |
| Encoding a replication message straight into its frame | One copy of each entry per follower, under 1% |
| No wake-up for a leader's own sync while no follower has answered | 2 to 3% at low rates without slots |

## Open

- One simulated seed had a delivery of 179 ms after a device had moved, beside a slow disk. Later commits changed its timing, and it was not traced. A possible cause, from reading the code: a follower asks for
  commit notifications just after a tick has deferred one. The leader counts that as sent, and holds it with its entries for up to three ticks. `handle_heartbeat_response` should then release them.
- All figures are for three voters. The default with two log-only voters commits on both full followers, and was not measured.
- In the simulator, six nodes in slots sync 1.7 times per slot, and real ones 1.25 times. The difference was not explained.
