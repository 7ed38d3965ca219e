# What the fixes of version 0.2.0 cost the relay

Commit 624efec ran alternately with 4731ca0, and later with 7694095, on an otherwise idle machine with 32 cores:

```sh
ruvo bench --workload workloads/reference.toml --nodes 6 --relay-cpus 0-5 --generator-cpus 6-31 --rate 9400
```

| Commit | Operations per CPU-second | Delivery p50, ms | p99, ms | p99.9, ms | Peak RSS, MiB |
|---|---|---|---|---|---|
| 624efec | 2,035; 2,057; 2,057 | 4.9; 4.5; 4.6 | 12.3; 10.2; 10.6 | 17.7; 17.8; 19.1 | 208; 213; 209 |
| 4731ca0 | 2,086; 2,061; 2,047 | 4.0; 4.5; 4.9 | 9.2; 10.0; 12.4 | 15.2; 18.3; 70.1 | 220; 214; 217 |
| 624efec | 2,046; 2,050; 2,052 | 4.9; 4.8; 4.7 | 12.9; 11.1; 10.6 | 21.4; 19.3; 17.4 | 205; 213; 213 |
| 7694095 | 2,026; 2,038; 2,049 | 5.3; 5.0; 4.9 | 11.7; 11.1; 11.5 | 18.8; 21.5; 39.4 | 213; 219; 216 |

No run had a violation. At 7694095, the median is 0.6% lower for operations per CPU-second, 0.2 ms higher for the p50, and 3 MiB higher for memory. The p99 is
within the earlier range. One new run in each series has a high p99.9, whose cause is unknown. Capacity, faults and the device SDK were not measured.

## At 20,000 operations per second

The same command with `--rate 20000`, in three alternating runs:

| Commit | Operations per CPU-second | Delivery p50, ms | p99, ms | p99.9, ms | Peak RSS, MiB |
|---|---|---|---|---|---|
| 624efec | 3,942; 4,035; 4,062 | 10.2; 8.7; 8.4 | 26.5; 24.7; 22.7 | 53.2; 51.2; 50.4 | 226; 232; 228 |
| b40cdcf | 4,044; 3,959; 3,960 | 8.6; 10.0; 10.2 | 21.1; 34.8; 35.3 | 34.0; 60.4; 67.1 | 242; 238; 237 |
| 624efec | 3,828; 3,972; 4,080 | 12.9; 9.9; 8.0 | 35.1; 28.8; 23.9 | 66.6; 53.0; 47.9 | 228; 229; 228 |
| 6a9a560 | 3,937; 3,931; 4,024 | 10.5; 10.6; 9.2 | 26.9; 31.9; 35.6 | 44.0; 59.4; 100.4 | 232; 234; 236 |

No run had a violation or a refusal. At b40cdcf, the median is 1.9% lower for operations per CPU-second, 10 ms higher for the p99, and 10 MiB higher for memory. The ranges overlap,
except for memory, and I did not look for the cause of the two slower runs.
At 6a9a560, it is 0.9% lower for operations per CPU-second, 3 ms higher for the p99, and 6 MiB higher for memory.
The first run of that series waited 39 s for its virtual CPUs, and the others less than 2 s.
