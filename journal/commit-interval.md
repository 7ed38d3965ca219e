# The commit interval, and acknowledging before progress is logged

## Problem

At full size a node made 637 syncs for 994 sends a second ([time-budget.md](time-budget.md)). `sparse.toml` on 30 nodes has the load of a node in a
still larger cluster, 50 operations/s. There an operation took 19.3 rounds, 6.5 WAL appends and 11.8 peer writes. The profile is flat: each wake-up runs
with cold caches, so the cost follows those counts and no function stands out. The WAL thread had 28% of the CPU time.

## What was built

1. **`SendAck` at the last `ForwardAck`.** The leader marks each queue's items as answered in volatile state. A send with results, with a part in a backlog or from a
   device on a follower still waits for the log, and its progress is submitted within 2 ms. Other progress waits up to 50 ms for an entry to share.
2. **One commit per interval** for all shards that a node leads. It starts at once if the last one is an interval old.
3. **Input waits with it.** A second epoll instance has only the replication links and the jobs' waker, and the loop blocks on that until the next commit is
   possible. Sends and forwards lose nothing by this, since they would wait for that commit anyway.

## Measurements

Single runs on a machine that other builds loaded, so trust the counts more than the times. No run had a violation or a refusal.

| `sparse.toml`, 30 nodes on 8 cores, 15 s | Rounds | WAL appends | Peer writes | CPU, ms | Delivery p50, p99, ms | `SendAck` p50, ms |
|---|---|---|---|---|---|---|
| 9b613f5 | 19.3 | 6.5 | 11.8 | 2.83 | 4.0, 22 | 5.6 |
| Change 1 | 17.8 | 5.7 | 11.4 | 2.92 | 5.1, 26 | 3.5 |
| All, 12 ms | 12.0 | 4.1 | 9.8 | 2.50; 2.47 | 15, 34; 15, 31 | 14 |
| All, 18 ms | 9.6 | 3.2 | 8.8 | 2.14 | 22, 41 | 21 |

| Half of `reference.toml`, 3 nodes on 3 cores, 20 s | Rounds | WAL appends | Peer writes | CPU, µs | Delivery p50, p99, ms |
|---|---|---|---|---|---|
| 4,000/s, change 1 | 1.76 | 1.19 | 3.64 | 529 | 3.9, 14 |
| 4,000/s, all | 0.52 | 0.15 | 0.46 | 264 | 26, 41 |
| 12,000/s, change 1 | 0.15 | 0.17 | 0.44 | 214 | 13, 50 |
| 12,000/s, all | 0.15 | 0.07 | 0.23 | 196 | 16, 125 |

The last p99 comes from four seconds of the run; the others had 24 to 56 ms. Changes 2 and 3 were not measured apart. The rows with all changes still had the early start below.

### On an idle machine

`sparse.toml` on 30 nodes and 16 cores of a Zen 3 virtual machine, for 20 s, three times alternately. The later build has the interval of 16 ms, and every other change up to it.

| Build | CPU per operation, µs | Delivery p50, ms | p99 |
|---|---|---|---|
| 9b613f5 | 2,883; 2,929; 2,669 | 4 | 11; 11; 9 |
| b0b0ff85 | 1,916; 1,967; 1,974 | 18 | 35; 35; 35 |

That is 0.68 times the CPU time, against a goal of half, for 14 ms more latency.

### Near capacity

`reference.toml` on six nodes and six cores of an otherwise idle Zen 3 virtual machine, in steps of 14 s, 9b613f5 and c76f10b3 alternately. The later build also has
resident accounts, mailbox runs and the new admission. The host withheld CPU time in the first pair and in the second run of 9b613f5. A dash is a step that was not reached. No run had a violation.

| Operations/s | p99 of 9b613f5, ms | p99 of c76f10b3 | CPU per operation of 9b613f5, µs | Of c76f10b3 |
|---|---|---|---|---|
| 18,000 | 33; 37; 23 | 36; 25; 26 | 276; 277; 268 | 241; 213; 224 |
| 22,000 | 84; 99; 38 | 83; 27; 38 | 248; 243; 225 | 224; 197; 205 |
| 26,000 | 216; 99; 56 | 105; 35; 86 | 219; 216; 198 | 212; 185; 192 |
| 30,000 | 1,196; 7,537; 90 | 123; 47; 60 | 198; 191; 177 | 193; 167; 177 |
| 34,000 | -; -; 153 | 455; 52; 85 | -; -; 166 | 172; 156; 164 |
| 38,000 | -; -; 11,665 | -; 70; 389 | -; -; 164 | -; 146; 153 |

The highest step within 50 ms was 18,000; 18,000; 22,000 before and 18,000; 30,000; 22,000 after, so no gain in capacity is shown. As expected, the interval saves CPU time
only below capacity: a saturated loop batches by itself, and device writes dominate. These steps are shorter than those of the capacity search.

## What failed, and wrong guesses

- **Starting a commit early to share a follower's sync.** A node with entries to append proposed its own if two thirds, or half, of the interval had passed.
  The nodes did fall into phase, but saved no sync: 4.12 and 4.07 per operation on 30 nodes, and 3.2 per commit on three. The neighbors' entries arrive
  while the first sync runs. And in phase, a forward waits for a whole interval instead of half: the p50 of 26 ms above. It was removed.
- **I expected the early `SendAck` to save a seventh of the CPU time.** It saves 12% of the syncs and a third of the acknowledgement's latency, but no measurable CPU time by itself.
- **An early `SendAck` without a branch repeated an acknowledged send.** At feature version 1 the watermarks hold only within an epoch. The simulator found it, and such a
  shard now waits for the log.
- **The early `SendAck` is visible.** For up to 50 ms, or until a new leader has forwarded again, the replicated state still has the send as pending. A `Welcome`
  can therefore list it, which the promise check had forbidden and now permits for a send without a result. A backup can have it in the outbox, where the watermarks drop it.
- **An interval that follows the rate alone would penalize a client that waits for each acknowledgement,** which then looks like load. So it follows the number of distinct senders.

## What stands in the way at 50 operations/s per node

[Commit slots](commit-slots.md) have since reached the goal.

- Half of the remaining peer writes are forwards and their answers. Two nodes exchange 4 messages a second, so there is nothing to share a packet with.
- A node's two shards have different followers, which spreads a failure over four nodes. Each commit therefore causes 1.7 syncs on followers. One common follower
  would save about a fifth of the counts (computed), and would give that node half of a failed node's devices. Not built.
- A longer interval leaves no margin for a p99 of 50 ms: a delivery waits for up to two.
