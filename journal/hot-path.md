# The cost of an operation: cache misses

## Problem

`reference.toml` cost 210 µs of CPU per operation at capacity, against a target of 160, and the p99 broke with a fifth
of the CPU idle. No function had more than 3% of the profile.

A random load costs 150 to 230 ns on these virtual machines if it depends on the previous one, and 9 to 14 ns if it does
not. A round touches about 130 of a node's 10,000 connections, and its socket writes alone pass half of the 1 MiB L2 cache.
So everything is cold, and the time goes to chains of pointers: about 180 dependent misses per operation in Ruvo's own
code, by my estimate.

## Method

The host's other tenants changed the CPU time of one binary by up to 25% between runs, which hides a gain of 3%. The
kernel's `send` suffers alike, and no change here affects it. So each change is measured as a ratio within one profile:
the event loop's user time over its time in `send`. The runs are half of `reference.toml` on 3 pinned nodes of an 8-core
machine, at 9,500 or 10,000 operations/s, near its limit.

## Changes

| Build | User time / `send` | All CPU time / `send` |
|---|---|---|
| 800a5e8 | 1.22 | 2.88 |
| 6881d09: only traffic keys per TLS connection, shared write buffers, prefetched sockets | 1.05 | 2.76 |
| 62fb359: recipients as one flat byte string | 1.05 | 2.76 |
| d4ef6cf: a batch's accounts and connections are prefetched | 0.95 | 2.65 |
| 602bb94: so are log entries; interleaved walks of the envelope log in checkpoints | 0.90; 0.85; 0.90 | 2.54; 2.50; 2.57 |
| That, with fat LTO and one codegen unit | 0.85; 0.86; 0.80 | 2.49; 2.50; 2.44 |
| That, with thin LTO and jemalloc | 0.89; 0.94; 0.92 | 2.56; 2.58; 2.60 |

The first four rows are single runs, so a difference of 0.05 there means nothing.

**TLS.** rustls reaches an expanded AES key through three allocations, 3.5 KiB in all, and allocates a buffer per record:
1.4 µs for a small record. After the handshake, rustls's interface for kernel TLS hands over the traffic keys, and
`tls_records.rs` frames the records around aws-lc's AEAD. It expands the key for each use, which takes about 0.2 µs and no
miss. The price is 200 lines of protocol code in Ruvo. The alternative, a rustls provider whose cipher holds an unexpanded
key, would have removed one of the three misses and none of the copies; I did not build it.

**Flat recipients gained nothing by themselves.** I expected 5%, since allocation, reference counts and Protobuf had 9% of
the profile. Those functions were only the first to touch cold memory, and the misses moved to the next ones. The format
stays because it lets a pass over an entry list its accounts without decoding them twice.

**Prefetching** had gained under 1% in `mailbox-storage.md`, as loads that touched one line of each account. It now uses
prefetch instructions for whole structures, in one pass per pointer level. My first loop's length depended on the
address's alignment, so its branch waited for the miss that it was meant to hide.

**The allocator.** 85% of the samples in mimalloc's fast path are the load of the next free block. jemalloc's thread cache
avoids that load, and was no faster: the miss moves to the first write. It uses 50 MiB less, which decided for it.

**Fat LTO** gains 2% and doubles the time of a release build.

## Why the p99 broke with idle CPU

At nice +5, a checkpoint took a quarter of the node's core for several hundred milliseconds, which overloads a loop that
needs more than three quarters. A lower priority had shown nothing while nodes shared their cores. With pinned nodes, at
9,000 operations/s on the 8-core machine, the runs fall into two groups by the host's state:

| Store threads | Slow host (about 3,650 per CPU-second): p50, p99 | Faster host (4,100 to 4,600) |
|---|---|---|
| nice +5 | 23, 75 | 12, 40; 14, 63 |
| nice +5, and short scheduler slices for the WAL thread and the loop | 22, 85 | 12, 45; 10, 29 |
| **nice +10** | 18, 49; 25, 59 | 9, 26 |
| nice +10 and those slices | 20, 51; 21, 60 | 10, 25 |

`SCHED_IDLE` was no better than nice +12 in an earlier series, and would starve the store in an overload. The slices gained
nothing measurable. A real-time priority for the WAL thread lowered the p50 from 16.5 to 14.8 ms in one pair of runs on the
32-core machine, but needs a privilege.

## What remains

The capacity is 5,250 per core against 6,250. Per CPU-second, 6,250 is reached. On an earlier machine, 32,000 operations/s
had a p99 of 38 ms with 18% of the CPU idle, and I predicted 36,000 to 38,000 from that. On the final one, 34,928 had a p99 of
52 ms over 60 s, and this is the profile of 36,000:

| Share of 6 cores | Work |
|---|---|
| 41% | `send`, of which 21% is loopback's receive path: the device's TCP stack and the returning acknowledgement |
| 34% | The event loop's user code: copies 4.3, AES-GCM at least 2.3, apply 2.3, prefetching accounts 2.1, nothing else above 1.3 |
| 10% | The store |
| 6% | The rest of the kernel: `recv` 3.0, epoll 1.1 |
| 3.5% | The WAL |
| 5% | Idle |

The target needs about 130 µs per operation, so that 37,500 operations/s leave 18% idle, or a shorter pipeline. Not tried:

- Batched writes through io_uring. The prototype showed no gain, and system call entry is about 1% here.
- Forwarding before the source has committed, which would save three of the eight rounds. A destination could then apply
  an operation that its source loses.
- Smaller account slots. Prefetching one is seven cache lines, of which an append needs about half.
- Profile-guided optimization, which needs a profile in the repository or a build in two steps.
