# Baseline

The first complete relay, before any speed work: commit `ef1c5a84e1d41c7d735b8d9b30f980186c7de41f` (tag `baseline`).
The machine was a 32-core AMD EPYC virtual machine that ran nothing else. The two commands ran alternately, three times
each, without a warm-up run. No run is omitted, and all six exited 0.

```sh
cargo build --release
target/release/ruvo bench --workload workloads/reference.toml --report r.json --find-capacity \
    --nodes 6 --relay-cpus 0-5 --generator-cpus 6-31
target/release/ruvo bench --workload workloads/peer.toml --report r.json --find-capacity \
    --relay-cpus 0-15 --generator-cpus 0-15
```

Capacity is the highest tested rate at which the whole workload had a delivery p99 of at most 50 ms and no refusals. The
other columns describe the full run at that rate, except violations, which cover the whole search. Peak RSS is that of
the largest relay process.

| Workload | Run | Capacity (operations/s) | Operations per CPU-second | p50 (ms) | p99 (ms) | Peak RSS (MiB) | Violations | Checked envelopes |
|---|---|---|---|---|---|---|---|---|
| reference | 1 | 4,626 | 1,111 | 3.5 | 23.9 | 332 | 0 | 18,245,490 |
| reference | 2 | 6,308 | 1,454 | 4.7 | 41.5 | 335 | 0 | 15,649,389 |
| reference | 3 | 6,308 | 1,492 | 4.7 | 40.7 | 345 | 0 | 15,649,389 |
| reference | **median** | **6,308** | **1,454** | 4.7 | 40.7 | 335 | | |
| peer | 1 | 24,000 | 3,894 | 3.5 | 41.0 | 379 | 0 | 10,983,788 |
| peer | 2 | 26,561 | 4,207 | 3.9 | 42.5 | 398 | 0 | 11,573,669 |
| peer | 3 | 18,000 | 3,187 | 2.9 | 42.2 | 372 | 0 | 18,130,323 |
| peer | **median** | **24,000** | **3,894** | 3.5 | 42.2 | 379 | | |

## All steps of the searches

Delivery p99 in milliseconds; bold exceeds the limit, and a blank was not tested. No step had a refusal, and the
generators' lag p99 was at most 1.7 ms.

| reference, operations/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 20,000 for 5 s | **397.3** | **88.1** | **89.6** |
| 10,000 for 5 s | **75.3** | **126.5** | **85.5** |
| 9,171 for 5 s | **89.1** | **99.3** | **72.7** |
| 8,783 for 5 s | **81.4** | **121.3** | **64.0** |
| 8,410 for 5 s | 25.6 | 18.2 | 19.3 |
| 7,072 for 5 s | 47.6 | 24.4 | 17.7 |
| 5,000 for 5 s | 21.1 | 29.8 | 30.5 |
| 8,410 for 60 s | **103.9** | **79.9** | **53.5** |
| 7,569 for 60 s | **59.9** | **55.8** | **56.8** |
| 6,308 for 60 s | **53.8** | 41.5 | 40.7 |
| 4,626 for 60 s | 23.9 | | |

| peer, operations/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 36,000 for 5 s | **78.8** | **97.3** | **101.9** |
| 29,394 for 5 s | **67.1** | **58.9** | **67.6** |
| 27,942 for 5 s | | **61.4** | |
| 26,561 for 5 s | **51.2** | 39.7 | **54.0** |
| 25,249 for 5 s | **72.2** | | **61.7** |
| 24,000 for 5 s | 21.0 | 22.1 | 26.2 |
| 26,561 for 20 s | | 42.5 | |
| 24,000 for 20 s | 41.0 | | **54.0** |
| 21,600 for 20 s | | | **56.8** |
| 18,000 for 20 s | | | 42.2 |

## Reading the figures

- Tail latency sets the capacity, not throughput. At 20,000 operations/s the reference cluster refused nothing, and two
  of three probes had a p99 below 90 ms. At 6,308 the relay used 4.3 of its 6 cores.
- The p99 is not monotonic in the rate, so capacity varies between runs: 4,626 to 6,308, and 18,000 to 26,561. A gain
  within those ranges is not evidence.
- Operations per CPU-second rise with the rate in both workloads. Compare two versions by that figure only at one rate.
