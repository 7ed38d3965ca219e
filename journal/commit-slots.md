# Commit slots

## Problem

With the [commit interval](commit-interval.md), `sparse.toml` on 30 nodes took 0.68 times the CPU time of 9b613f5, against a goal of half. A node still ran
10 rounds and 3.6 syncs for each of its commits, since each of its leaders committed at a time of its own.

The profile is flat, and 57% of it is user time: 150 µs in a round that does almost nothing, and 60 µs around each WAL append. A node sleeps for milliseconds
between rounds, and then finds nothing in its caches. So the CPU time follows the number of wake-ups.

## Each change's gain

`sparse.toml`, 30 nodes on 16 cores of an otherwise idle virtual machine, three voters, 10 s after 4 s of warm-up. Each series alternated its builds. The host withheld CPU time in
the third run of the first series, and in the second run of its later build, though not necessarily during this workload. No run had a violation or a refusal.

| Build | Series | CPU per operation, µs | Rounds | Syncs | Peer writes | Delivery p50, p99, ms |
|---|---|---|---|---|---|---|
| 9b613f5 | 1 | 2,877; 2,525; 2,731 | 20.6 | 6.7 | 11.9 | 4; 7 to 57 |
| The commit interval | An earlier one | 1,916; 1,967; 1,974 | | | | 18; 35 |
| With [shorter rounds](cost-per-operation.md) | 1 | 1,683; 1,631; 1,910 | 9.9 | 3.3 | 8.2 | 18; 35 |
| With slots | 1 | 1,252; 1,342; 1,607 | 6.5 | 1.7 | 8.0 | 28; 38 |
| 9b613f5 | 2 | 2,808; 2,539; 2,764 | 20.7 | 6.8 | 11.9 | 4; 7 to 10 |
| With slots | 2 | 1,293; 1,253 | 6.4 | 1.7 | 8.0 | 28; 38 |
| With ticks at the start of a slot | 2 | **1,229; 1,198; 1,233** | 5.6 | 1.6 | 7.9 | 28; 38 |

That is 0.44 to 0.47 times. Slots save a fifth of the CPU time, and add 10 ms to the median delivery and 3 ms to the p99: a forward now always waits for most of an interval, and
before it did so only in the tail. `SendAck` has a p99 of 48 ms instead of 42, and a login a p50 of 32 ms instead of 19.

## Options

The first attempt at sharing syncs had put the nodes in phase, and saved none: the neighbors' entries arrived while the first sync ran. **What it lacked was the wait before the sync.**
Only the last row below was built.

| How the nodes agree on the time | Assessment |
|---|---|
| Multiples of the wall clock | Perfect in a benchmark on one machine. The machines of the full-size run differ by up to 7 ms, which is twice the wait |
| Commit when a leader's entries arrive | Any entry outside a slot, such as a reading of the shard's clock, would start a wave of early commits around the whole ring |
| Average the neighbors' phases | It needs a filter for delayed messages, and a ring can settle with a constant difference between neighbors |
| **Follow the clock that is furthest ahead** | A delay only makes a reading useless. It needs one field and no filter, and neighbors differ by at most the time of one message |

| Other ways to the goal | Assessment |
|---|---|
| An interval of 22 ms | About 13% (extrapolated), with a p99 of 46 ms |
| One follower for both of a node's shards | About a fifth (computed), but that node would get half of a failed node's devices |
| A deadline per operation instead of an interval | About 30% fewer commits at 50 operations/s (computed), and nothing at higher rates. Every delivery would be near the limit |

## Costs and limits

- The waits are fixed parts of the slot. If a message takes more than about 1.5 ms, its entries miss the first wait and get a sync of their own, as before. Slots were measured only on one machine.
- A forward that misses its slot waits for another whole one. So with a commit and a hop of more than 16 ms together, a delivery takes three slots.
- The waits count as delay of the links, about 1 ms after [its divisor](load-following.md), and can raise the estimate of a round trip by up to 5 ms. Neither was measured.
- Above about 2,300 sends per second a node has a shorter interval and no slots. Its rounds are then long enough to batch by themselves.
- Ticks are up to a tenth shorter in slots: 4% with the defaults.
