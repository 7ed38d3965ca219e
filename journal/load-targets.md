# The targets for load, and what stands in the way

Commit 0e1ab5f0 without LTO, default settings, one run of each workload in `workloads/load/`, shortened. Three nodes had one core each, on a machine whose other cores were overloaded. A ramp gave a p99 of
36, 65, 90 and 432 ms at 14,000, 17,000, 20,000 and 23,000 operations/s, so the rates assume a capacity of 16,000. No run had a violation.

| Case | Target | Measured | Met |
|---|---|---|---|
| Half a core, at 14,000/s | From 5 s on, twice the p99 with a dead node, and no relapse | At most 108 ms in a second, and 58 from 6 s on. The dead node had 156 ms overall. The worst second, 255 ms, was 4 s after the fault. No relapse in 21 s | Yes |
| A tenth of 30 nodes lose 60% | 100 ms, no refusal | Not measured on this build. An earlier one had [56 ms](load-following.md#the-cases-at-their-stated-loads) | Unknown |
| A hot shard, at 13,600/s | 100 ms within 30 s | 80 ms over the first 30 s, without shedding. Then three seconds of 317 to 438 ms while the node shed 58%, and at most 44 after that | Except for those 3 s |
| 200 large sends and 7,800 direct ones | 100 ms; 10 s | 139 ms; 3.8 s. A run of an earlier build had 130 ms; 4.1 s | The large ones only |
| 48,000/s for 10 s | 1.5 times the wait in a FIFO queue | 17.6 s against 9.7, so 1.8 times, with 12,715 refusals | No |
| 90% reconnect, at 8,000/s | 1.05 sockets per login; 100 ms | 1.00; 54 ms | Yes |
| 75 machines at the peak (114159f3 with LTO) | Twice the probe's p99 of 438 ms | 2.0 s, with 2,974 refusals. A run of the old rules, without LTO, had 7.0 s beside a probe of 449 ms | No |
| 5% of those lose power | Recovery in 10 s | A p99 of 32 s, and a stall of 11.5 s | No |

## What stands in the way

- **The first seconds of a slowdown.** A backlog builds before shedding starts, and the moves then cost more than a second of CPU time. A node just below its capacity sheds only when something pushes it over, as the hot shard's did after 31 s.
- **Large sends.** Every replica applies one in a single round, and the generators lagged by 28 ms. Pacing could be slower, since the large sends use only 4 s of their 10: a [fixed rate](overload.md#pacing-large-sends) once gave 66 ms and 11 s.
- **Overload.** At 36,000/s the wait was once [1.15 to 1.25 times](overload.md#pacing-large-sends) that of a FIFO queue, without a refusal. Here the backlog was larger and sends were refused, probably because it filled half of
  `max_queued_send_bytes`. I did not separate that from the [new budget](slow-machines.md#slow-relay-nodes).
- **Load moves only among a shard's three full replicas,** and a node shares those with four peers. At the peak, 15% of the nodes lost more than 1.5 of their 4 cores in any second. Where neighbors are slow together, nobody
  has room: one machine that lost power shared its shards with two that had already shed 72 to 98%. That needs replicas that move within seconds, a scattered placement, or more spare capacity.
- **A starved node still gets every entry and forward,** so its own sends bear the whole shortage.
