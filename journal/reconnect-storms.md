# Reconnect storms

## Problem

In `storm.toml`, 20,000 devices return within 5 s, 1,020 backlogs drain, and a node crashes 3 s into that. The live p99
was 104 to 307 ms before the crash, and in seconds for about 4 s after it. Once each node was pinned to its own core, a
busy node could no longer borrow a neighbor's, so each node's own budget decides:

| Work of one surviving node in the 3 s after the crash | CPU |
|---|---|
| 3,800 logins at about 0.45 ms, if the crashed node's devices spread over four nodes | 1.7 s |
| Their short catch-ups, from a cold store | 0.3 s |
| Live traffic, well batched | 1.0 s |

That is the whole core, before any backlog. With the old placement, two nodes had 6,000 logins each.

## Method

Most runs used a scaled copy with the same load per node: 3 nodes on 3 cores of an 8-core machine, with the generators on
the other 5, where they lagged by 50 to 180 ms. Its host was noisy: the p99 without any fault varied from 10 to 40 ms.
With 4 nodes the replicas are unbalanced over 3 zones, and those runs were discarded.

## Changes

| Change | Evidence |
|---|---|
| A node's second shard takes the previous two nodes of the ring as followers, and each device gets the followers in a random order | The copysets are the same, but a crash adds 25% to four nodes instead of 50% to two. By arithmetic; it has no effect on 3 nodes, and was not run by itself |
| A device that lost its connection waits 3 s for a handshake, not 0.5 s | Timeouts after a crash at 11,000 operations/s: 16,889 before and 2,080 after, together with the row above |
| Backlogs read a page only while rounds are short; logins get 6 ms of a round instead of half | See below |
| A catch-up with live envelopes behind it is urgent up to 8,192 envelopes | See below |
| Read threads at the loop's priority, 8 instead of 4 | See below |
| Chunks are read in place instead of decoded | Not measured by itself |
| Followers redirect their devices to a leader that is back, over 5 minutes | Before, a recovered node stayed almost empty of devices. The first version moved 80 per second and replica. That was invisible on 6 nodes, but with 36 nodes it gave the generators a second of lag, and a one-core machine would have had 960 logins per second |

### The catch-up budget

The live p99 in ms in the first two seconds of the return, and the drain of the large backlogs. Each cell is one run.

| Variant | p99 | Drain, s |
|---|---|---|
| Before: 16 pages in progress, short catch-ups first | 868, 475 | 10.8 |
| At most 2 backlog pages in progress | 136, 178; 177, 1,466 | 22.8; 23.1 |
| Pages start only while rounds take under 4 ms, and live traffic promotes a catch-up | 100, 76; 104, 111; 99, 79 | 14.0; 18.5; 18.7 |

**Limiting the pages in progress was the wrong budget.** It bounds concurrency, so the drain followed the disk's latency
and not the spare CPU. It also starved the wrong devices: the members of busy conversations are more than 256 envelopes
behind after 10 s, so they queued with the backlogs, and they receive most of the live envelopes.

### Read threads

On 6 real nodes, the variant above had a login p50 of 1.8 s and a p99 of 3.6 s before the crash, with few timeouts. So
devices had their `Welcome` and waited for pages. The likely cause is that a thread at nice +5 on a saturated core waits
for the loop's scheduler slice after each disk access. The worst second of the return, without a crash, two runs each:

| Read threads | Urgent pages in progress | Worst p99, ms | Login p50, ms | Peak RSS, MiB |
|---|---|---|---|---|
| 4 at nice +5 | 8 | 201, 127 | 95, 73 | 275, 323 |
| 16 at nice +5 | 32 | 216, 168 | 91, 75 | 365, 341 |
| **8 at nice 0** | 32 | 135, 145 | 68, 64 | 300, 290 |

### Profile

The scaled copy, in percent of the relay's cores, with the round-time budget in place. Each node had 667 logins and 1,333
operations per second.

| | During the return | Only backlogs left |
|---|---|---|
| Kernel, on the loop: sockets of live traffic, logins and pages | 27 to 29 | 24 |
| Handshakes and login signatures | 13 to 15 | 1 |
| The rest of the loop | 32 to 33 | 28 |
| Store reads | 13 to 16 | 21, of which 14 copy from the page cache |
| WAL, checkpoints and compaction | 7 to 8 | 14 |
| Idle | 0 | 12 |

So a node has no slack during the return, and each checkpoint or slow sync shows in the p99. Direct reads of large values
would remove the copy. They were not tried, since they lose the readahead on which one backlog's drain depends.

### Not built

- **TLS resumption** saves 15% of the cryptography of a handshake, 17 µs of a 450 µs login, and needs shared ticket keys.
- **Refusing logins** costs a handshake, which is most of a login. They wait in the transport instead, newest first.

## Three overloaded nodes on one core

That run, at 20,000 operations/s, had not ended after 300 s. Nothing hung. The generator is open-loop and waits for every
send, and the core completes 3,750 operations/s, so 70 s of that load take 370 s on an idle machine. A repeat with 22 s of
load ended after 78 s, without a violation.

## On 6 nodes and 6 cores

Commit c3d158e, before the change of the read threads, on an idle 32-core machine. One shortened run each, without a
violation.

| Workload | Result |
|---|---|
| A crash at 19,000 operations/s (`crash.toml`) | A stall of 747 ms. The p99 was 2,375, 1,277, 191 and 33 ms in the next four seconds. Of the 23 seconds from the sixth on, 4 were above 50 ms: 86, 54, 51 and 54 ms, around the node's restart |
| `overload.toml` | 30,300 to 43,200 operations in each second of the burst, with a peak RSS of 407 MiB |
| A wiped disk at 12,000 operations/s | Ready 2.6 s after its restart, with a p99 of at most 30 ms meanwhile. It had 25 s of data, against 110 s in `failover.toml` |
| `storm.toml` | Drained in 15.2 s. The p99 was 153 ms and 3.6 s in the first two seconds of the return, and above 100 ms until 7 s after the crash. The host withheld 300 vCPU-seconds during this run |

With the read threads changed, three full runs of `storm.toml` at 8715de0 drained in 5.9, 6.8 and 5.4 s. The p99 was above 100 ms
only in the two seconds after the crash.

## The restart after a crash

`crash.toml` at 22,000 operations/s, shortened to 30 s, on 6 cores of an idle machine, at 4b00484 with thin LTO. The node is
killed at second 5 and starts at second 15. All 10 runs stalled for 284 to 378 ms, had a p99 of at most 55 ms in the third second
after the crash, and had no violation. The excess was at the restart.

I expected the two leadership transfers to cause it, since they come at the same moment and each blocks a shard. They did not:
the seconds with a transfer had a p99 of at most 28 ms in the seven runs without a rate limit. Sampling each thread's CPU time showed the cause. The leaders read the
returning node's entries from their WALs, which are not in the page cache. That took up to 17% of their cores for 2 to 3 s, at the
event loop's priority, on nodes that were already 80% busy.

| Variant | Worst p99 from second 10 on, ms | Seconds above 50 ms | Node ready after, s |
|---|---|---|---|
| Unchanged | 126; 86 | 4; 4 | 4.3; 2.6 |
| Leaderships return 5 s later, in the second run also 3 s apart | 87; 60 | 2; 2 | 2.4; 2.7 |
| **Reads at the store's low priority**, in the last two runs with the row above | 63; 62; 52 | 1; 2; 1 | 2.7; 2.6; 2.2 |
| Reads limited to twice the shard's rate of new entries | 63 | 2 | 6.6 |
| Both | 83; 42 | 3; 0 | 7.0; 7.1 |

The rate limit kept the first four seconds after the restart within 40 ms, but later seconds exceeded the target instead, and
a shard then lacks its third replica for as long again as the outage. So the low priority is the default, except when the quorum needs that
follower. The measured prototype used the store's write thread; the product has a thread of its own, so that a stalled
checkpoint cannot stop a catch-up. The rate limit is the commit "Limit the rate of a follower's catch-up", which the next one reverts.

The target of 50 ms is thus still missed in one or two seconds. With the low priority, the leaders' loops are up to 77% busy in
those seconds, against 65% before, and the store's threads take most of the rest. The restarted node also reads and writes
the disk that all six share, which was not measured apart.

## Logins with a cold store

A login read its key on the event loop, from a block of each level of the store. The benchmark's store is in the page cache, which hides
that. A read thread now reads those records first, and the loop finds them in the block cache.

A quarter of `reconnect-storm.toml` ran on 3 cores at 8,000 operations/s, as in `no-fault-stalls.md`. Each figure is one run. "Cold" is a
block cache of 2 MiB, and a shim that adds 0.5 ms to each read.

| Store | Prefetch | p99 of the return, ms | Its worst second, ms | Relay CPU per operation, µs |
|---|---|---|---|---|
| Cold | No | 96 | 118 | 294 |
| Cold | **Yes** | 73 | 80 | 335 |
| Cached | **Yes** | 44; 33; 31 | 58; 43; 36 | 312; 300; 322 |

The gain is smaller than I expected, and the CPU time is higher, from the second read and from shorter rounds. With 2 generator cores
instead of 5, an earlier build had a p99 of 627 ms on 12 nodes while the generators lagged by 512 ms.

The second in which the devices leave had a p99 of 203, 83 and 79 ms in the cached runs. Each generator closes about 1,000 sockets at once
there. In a traced run, that tick took 52 ms, the relay's longest round 17 ms, and the p99 was 88 ms.

## Devices that give up

When 90% of the devices reconnected at once, a handshake waited for seconds. Devices abandoned it after 500 ms, and opened up to 2.1 sockets per login. A device cannot tell
that queue from a paused process, whose kernel also accepts connections.

| Option | Assessment |
|---|---|
| A longer timeout once TCP has connected | Delays every failover from a paused node |
| A `HelloRetryRequest`, or a dummy record | The first needs a client without a usable key share, and clients need not accept the second before `ServerHello` |
| **Write the first byte of `ServerHello` after 50 ms** | It is always 0x16, so it is valid TLS for any client and passes TCP proxies, and costs one write. A browser and a device of version 0.2.0 do not notice it |

A round's time for handshakes also fell from 6 to 2 ms, and its logins from 32 to 16. The three changes were not measured separately. In one run of `workloads/load/login-storm.toml`, shortened to 20 s, on three cores,
40,500 devices logged in within 4.3 s with 1.001 sockets per login, and the connected ones had a p99 of 48 ms.
Version 0.2.0 took 5.5 s, with 1.56 sockets per login and 125 ms.
