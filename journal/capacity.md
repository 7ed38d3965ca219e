# Capacity after the first speed work

Commit 9c680d2 against `baseline`, alternately, on the machine of `baseline.md`: `reference.toml`, 6 nodes on 6 cores.
The baseline ran at a fixed rate, since its own capacity search had been measured half an hour earlier (4,626, 6,308 and
6,308 operations/s). No run had a violation.

| Commit | Operations/s | Per CPU-second | p50, ms | p99, ms |
|---|---|---|---|---|
| `baseline` | 12,000, fixed | 2,406; 2,434; 2,533 | 11.3; 11.2; 8.4 | 250; 170; 145 |
| 9c680d2 | Capacity: 22,046; 22,500; 23,285 | 4,652; 4,850; 4,762 | 15.2; 14.5; 17.2 | 37; 32; 44 |

That is 3.6 times the baseline's median capacity, and 60% of the target of 6,250 per core. The steps, each described in
its own entry: the value log and direct I/O, adaptive batching and no I/O thread on a shared core, and the envelope log.

Full runs at 24,495, 27,000 and 30,000 operations/s had a p99 of 55, 58 and 133 ms. A profile near saturation, on 3 nodes
with the value log, had 36% of the CPU in the event loop's system calls, about a third in its own code with no function
above 3%, and 8% in the store. The hot functions are those that touch a connection or an account first, which suggests
cache misses; these machines have no hardware counters to confirm it.

Not tried yet: fewer structures per connection between the node and the socket, decoding log entries without
allocation, and a CPU budget for catch-up.

## `peer.toml`

The side-by-side run with Valkey and PostgreSQL did not complete: Ruvo's capacity search passed 54,000 operations/s for
5 s, then failed all four of its 20 s runs (p99 192, 54, 60 and 72 ms at 54,000, 48,600, 40,500 and 29,701), and
`compare.sh` stops at a failed case. The generators lagged by 3 to 5 ms in those runs. Minutes later the same binary had a
p99 of 22 ms at 48,000, with a lag of 0.5 ms, so I suspect the host, but did not establish it.

## After the work on the hot path

Commit 8715de0 with fat LTO, alternating with 800a5e8 and `baseline`, each with its own benchmark code. Only the newest pins
its nodes. The older commit's capacity is confirmed by 20 s runs, the newer one's by 60 s. `hot-path.md` has the changes.

| Commit | Operations/s | Per CPU-second | p99, ms | vCPU-seconds that the host withheld |
|---|---|---|---|---|
| `baseline` | 12,000, fixed | 2,609; 2,768; 2,429 | 111; 397; 148 | Included below |
| 800a5e8 | 7,817; 7,407; 27,092 | 2,281; 2,246; 5,305 | 13; 12; 46 | 1,611; 635; 2 |
| 8715de0 | 27,018; 31,605; 31,480 | 5,391; 6,247; 6,378 | 39; 46; 35 | 476; 2; 2 |

The newest generator has a mean fan-out of 8.0 instead of 7.9.
Only the third round is a fair comparison: **16% more capacity, and 20% more per CPU-second**. The first two searches of
800a5e8 measured the host. They also explain the failed search on `peer.toml` above, plausibly but without proof.

This machine's profile shows the AVX versions of `memmove` and AES-GCM, and not the AVX-512 ones of the machines on which
the changes were developed, so it is another processor model than those.

## Version 0.3.0 against ef1c5a8

`reference.toml` on 6 nodes and 6 cores of an otherwise idle machine, alternately, each with its own benchmark code. Runs had 5 s of warm-up and 20 s of traffic. None had a violation.

| Commit | Capacity, operations/s | Per CPU-second |
|---|---|---|
| ef1c5a8 | 8,980; 7,514; 8,977 | 1,964; 1,702; 1,938 |
| 3954f13c | 27,019; a search that a timeout of 420 s ended while it tested 32,488; 29,906 | 5,435; none; 5,839 |

[cpu-floor.md](cpu-floor.md#the-targets) has the later builds.
