# Live traffic while backlogs drain

## Problem

Live traffic had a p99 of 150 to 400 ms while large backlogs drained. Their budget (`reconnect-storms.md`) looked only at the length of the
node's rounds, which does not show a queue in the disk, the network or an I/O thread.

The method is that of `no-fault-stalls.md`, with 5 backlogs of 300,000 envelopes and 250 of 2,000. Each figure is one run.

## The disk

The disk's readahead was 8 MiB, and one page of 384 KiB made the kernel read up to 22 MiB. The machine's disk hides most of that,
so a shim modelled one of 250 MB/s and 0.5 ms, whose syncs wait for the queued reads. At 3,000 operations/s, with 2 generator cores:

| Readahead | Most read for a page, MiB | Slowest WAL append, ms | Worst second's p99 at the relay, ms | Drain, s |
|---|---|---|---|---|
| The kernel's | 15.6; 15.5 | 90; 67 | 92; 109 | 3.3; 7.2 with starved generators |
| **256 KiB, per scan and file** | 1.4 | 20 | 14 | 3.0 |

The second build also had the prefetch of logins and the order by deadlines, and a higher priority over the machine's other work. The
effect on a rebuild or backup of a large cold store was not measured.

## The network

Each node's link was limited to 500 Mbit/s with a deep queue (`tbf`, 30 MB), at 7,000 operations/s:

| Time between two pages | Worst second's p99, ms | Refusals | Drain, s |
|---|---|---|---|
| None while rounds are short | 5,406 | 7,849 | 8.5 |
| **The commit time of sends above 10 ms** | 499 | 0 | 8.3 |

Without a limit, the worst p99 in the drain's first three seconds was 69 and 48 ms without that rule, and 57 and 37 ms with it. The drains took 4.6
and 3.4 s, against 2.7 and 3.4 s.

**A saturated link thus still misses 100 ms.** The likely cause is that the rule oscillates: once commits are fast, pages start at the
speed of the CPU until the next slow ones are seen. An interval that shrinks by only a fraction per page should damp that, and was not tried.

The threshold is absolute, so it needs no estimate of a baseline. A cluster whose commits always take 30 ms drains 50 pages, or 19 MiB, per
second and node. The mean answer time of forwards was no usable signal: it is the gap between two answers, which pipelining keeps short.

## I/O threads

They encrypt and write the pages, and up to 16 MiB could wait for one while the node's rounds were short. The age of the oldest
waiting output now counts as the round's length. This came from reading the code, and was not measured.

## Later

The absolute threshold made a large cluster drain at 14 MB/s per node. [A rate that follows the added delay](storage-targets.md#backlogs-that-return-together) has replaced it.
