# The targets for load, and what stands in the way

Commit 0e1ab5f0 without LTO, default settings, one run of each workload in `workloads/load/`, shortened. Three nodes had one core each, on a machine whose other cores were overloaded. A ramp gave a p99 of
36, 65, 90 and 432 ms at 14,000, 17,000, 20,000 and 23,000 operations/s, so the rates assume a capacity of 16,000. No run had a violation.

| Case | Target | Measured | Met |
|---|---|---|---|
| Half a core, at 14,000/s | From 5 s on, twice the p99 with a dead node, and no relapse | At most 108 ms in a second, and 58 from 6 s on. The dead node had 156 ms overall. The worst second, 255 ms, was 4 s after the fault. No relapse in 21 s | Yes |
| A tenth of 30 nodes lose 60%, at 14,000/s on 9 cores (a3389665) | 100 ms, no refusal | 287, 131 and 144 ms, without a refusal. 3954f13c had [69 ms](#moving-slowness) | No |
| A hot shard, at 13,600/s | 100 ms within 30 s | 80 ms over the first 30 s, without shedding. Then three seconds of 317 to 438 ms while the node shed 58%, and at most 44 after that | Except for those 3 s |
| 200 large sends and 7,800 direct ones | 100 ms; 10 s | 139 ms; 3.8 s. A run of an earlier build had 130 ms; 4.1 s | The large ones only |
| 48,000/s for 10 s | 1.5 times the wait in a FIFO queue | 17.6 s against 9.7, so 1.8 times, with 12,715 refusals. [Two runs of a3389665](#overload) had 1.4 and 1.7 times | In one run of three |
| 90% reconnect, at 8,000/s | 1.05 sockets per login; 100 ms | 1.00; 54 ms | Yes |
| 75 machines at the peak (114159f3 with LTO) | Twice the probe's p99 of 438 ms | 2.0 s, with 2,974 refusals. A run of the old rules, without LTO, had 7.0 s beside a probe of 449 ms | No |
| 5% of those lose power | Recovery in 10 s | A p99 of 32 s, and a stall of 11.5 s | No |

## What stands in the way

- **The first seconds of a slowdown.** A backlog builds before shedding starts, and the moves then cost more than a second of CPU time. A node just below its capacity sheds only when something pushes it over, as the hot shard's did after 31 s.
- **Large sends.** Every replica applies one in a single round, and the generators lagged by 28 ms. Pacing could be slower, since the large sends use only 4 s of their 10: a [fixed rate](overload.md#pacing-large-sends) once gave 66 ms and 11 s.
- **Overload.** The ratio to a FIFO queue [rises with the backlog](#overload), which fills half of `max_queued_send_bytes`.
- **Load moves only among a shard's three full replicas,** and a node shares those with four peers. At the peak, 15% of the nodes lost more than 1.5 of their 4 cores in any second. Where neighbors are slow together, nobody
  has room: one machine that lost power shared its shards with two that had already shed 72 to 98%. That needs replicas that move within seconds, a scattered placement, or more spare capacity.
- **A starved node still gets every entry and forward,** so its own sends bear the whole shortage.

## Overload

At 36,000/s the wait was once [1.15 to 1.25 times](overload.md#pacing-large-sends) that of a FIFO queue. To learn whether the [new budget](slow-machines.md#slow-relay-nodes) had made it worse, `overload-3x.toml` ran for 32 s
with both relays alternately, on three cores, with the same generators on nine others. The goodput during the burst is the run's capacity, and the FIFO wait is computed from the acknowledged rates. No run had a violation.

| Relay, in the order of the runs | Goodput, operations/s | Longest wait, s | FIFO, s | Ratio | Refusals |
|---|---|---|---|---|---|
| a3389665 | 23,000 | 14.3 | 8.5 | 1.68 | 12,129 |
| 3954f13c, without the budget | 26,900 | 10.5 | 6.9 | 1.53 | 7,471 |
| a3389665 with a `max_queued_send_bytes` of 1 GiB | 29,800 | 7.5 | 5.0 | 1.50 | 0 |
| a3389665 | 27,900 | 8.2 | 6.0 | 1.38 | 2,786 |
| 3954f13c | 25,100 | 14.1 | 8.0 | 1.77 | 10,028 |
| a3389665 at 36,000/s | 31,900 | 3.2 | 1.2 | 2.7 | 0 |

These runs show no regression: both relays refuse sends and exceed 1.5, and the refusals follow the backlog, whichever relay runs. The machine's speed varied by more than any difference between them.
The run with the larger queue also had a higher goodput, so it does not show that this setting would meet the target. In the last run the FIFO wait was so short that an excess of 2 s dominated the ratio.

## Moving slowness

`moving-slowness.toml` ran in full with `--rate 14000 --nodes 30 --relay-cpus 0-8 --generator-cpus 9-11`. The rate is 57% of an [earlier capacity](load-following.md#the-cases-at-their-stated-loads) per core; the capacity was not
measured again. No run had a refusal or a violation.

| Relay, in the order of the runs | Delivery p99, ms | Worst second, ms | Logins in the first 2 s of each fault | Relay CPU time, s |
|---|---|---|---|---|
| a3389665 | 287 | 422 | 147 + 815; 298 + 746; 511 + 436 | 418 |
| a3389665 | 131 | 225 | 275 + 582; 278 + 814; 316 + 659 | 405 |
| 3954f13c | 69 | 255 | 1,138 + 311; 376 + 987; 858 + 624 | 372 |
| a3389665 | 144 | 287 | 383 + 394; 224 + 629; 471 + 676 | 411 |

**This is probably a regression.** The first run had seconds of 380 ms before any fault, so the machine disturbed it. But the other two of a3389665 had 9 and 8 seconds above 125 ms, against 2 in the one run of 3954f13c, and moved a third fewer devices
at the start of each fault. The likely cause is that 92b2ac2a paces moves and delays withdrawal where devices have little traffic ([slow-machines.md](slow-machines.md)). That was not isolated.

A run takes 110 s. An earlier one exceeded five minutes and left no log. That did not recur, and a build that still waited without a timeout for standby connections finished the same setup in 32 s on an overloaded machine.
