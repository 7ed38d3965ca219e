# What the fixes of version 0.2.0 cost the relay

Commits 624efec and 4731ca0 ran alternately on an otherwise idle machine with 32 cores:

```sh
ruvo bench --workload workloads/reference.toml --nodes 6 --relay-cpus 0-5 --generator-cpus 6-31 --rate 9400
```

| Commit | Operations per CPU-second | Delivery p50, ms | p99, ms | p99.9, ms | Peak RSS, MiB |
|---|---|---|---|---|---|
| 624efec | 2,035; 2,057; 2,057 | 4.9; 4.5; 4.6 | 12.3; 10.2; 10.6 | 17.7; 17.8; 19.1 | 208; 213; 209 |
| 4731ca0 | 2,086; 2,061; 2,047 | 4.0; 4.5; 4.9 | 9.2; 10.0; 12.4 | 15.2; 18.3; 70.1 | 220; 214; 217 |

No run had a violation. CPU use and the p99 are within the earlier range, and memory is about 8 MiB higher. The cause of the third
run's p99.9 is unknown. Capacity, faults and the device SDK were not measured.
