# One node on several cores

## Problem

Three nodes on 12 cores served less than 12 nodes on the same cores. The plan was *connection threads*: each would own its devices' sessions, with
authentication, pings, credit and encoding, and exchange batches with the event loop. The target was twice the capacity of 9b613f5, and no less than that of 12 nodes.

## Where the loop's time goes

`reference.toml` with 26,000 accounts, which makes 39,000 connections. Three nodes with one I/O thread each, at 28,000 operations/s, without LTO. I/O threads already had
the device sockets and TLS, 67 µs per operation. The three loops together took 75 µs, so they would saturate at 40,000 operations/s.

| Share of the loop, % | Work | Could a connection thread do it? |
|---|---|---|
| 28 | Applying entries, two thirds of it as a follower | No |
| 8 | Decoding entries and naming their records | No |
| 5 | Copying accounts for checkpoints | No |
| 16 | Peers: sockets, TLS, encoding and decoding frames | No |
| 9.5 | Devices' frames: decoding 2.8, validating 1.9, admission and submitting 4.8 | The first two |
| 14 | Finding the connections of an event, reading their mailboxes, `SendAck`s, building frames | About a third. The mailbox and the send state are in the shard |
| 19 | Raft, forwarding, jobs, wake-ups, timers, logins (0.5) | No |

**Sessions on their own threads would have taken about a tenth from the loop, so they were not built.** They would also need a copy of each envelope and of each change of
the send state in a queue, and a protocol for revocations, splits and credit across it. The shard's work is four times as large.

## What was built

**I/O threads decode and validate sends and `Ack`s** (`DecodedFrame`). That needs no state, so it has no races. The gating of old feature versions moved behind it.

**Apply threads decode and apply followers' entries.** The loop *lends* a shard with its queued entries, and any use of the shard takes it back and does the remaining
work itself. So the 80 places that read a shard are unchanged, and no result depends on whether a task runs. The simulator runs tasks at once, late or never.

| µs per operation, one run each on 7 cores | Loops | Apply threads | I/O threads | All | p99, ms |
|---|---|---|---|---|---|
| Before, 26,000/s, on 6 cores | 71 | | 58 | 152 | 148 |
| Sends decoded on I/O threads, 26,000/s | 76 | | 70 | 167 | 22 |
| The same, 32,000/s | 67 | | 66 | 155 | 48 |
| With apply threads, 26,000/s | 66 | 16 | 70 | 175 | 23 |
| The same, 32,000/s | 57 | 16 | 71 | 169 | 60 |

The first row ran 50 minutes earlier, and the machine's speed varied by more than the decoding gains. Within one profile, devices' frames fell from 9.5 to 6.6% of the loop.
Apply threads take 13 to 15% from the loop, and **add 5 to 9% to the total**, partly because a loop with slack makes smaller rounds. So they start at four cores per node.

## Capacity

The same workload on an otherwise idle AMD EPYC with 32 cores: relays on 12, generators on 20. Release builds of 9b613f5 and db9d0294, alternately, three times. Steps of 7 s, which overstate a
sustained capacity. No run had a violation. Cells are the p99 of each run in ms.

| Operations/s | 9b613f5, 3 nodes | 3 nodes | The same without apply threads | 12 nodes |
|---|---|---|---|---|
| 28,000 | 37; 36; 34 | 13; 14; 16 | 15; 17; 14 | 39; 39; 39 |
| 32,000 for 9b613f5, else 34,000 | 35; 37; 40 | 31; 20; 29 | 27; 50; 32 | 33; 32; 32 |
| 38,000 for 9b613f5, else 40,000 | 42; 53; 71 | 27; 38; 24 | 50; 35; 41 | 35; 70; 34 |
| 44,000 for 9b613f5, else 46,000 | 66; 69; 59 | 36; 43; 26 | 51; 32; 34 | 54; 45; 47 |
| 52,000 | | 56; 40; 45 | 121; 45; 40 | 89; 67; 71 |
| 58,000 | | 220; 196; 38 | 287; 47; 94 | 81; 55; 55 |
| **Highest step within 50 ms, in thousands** | **38; 32; 32** | **46; 52; 58** | 40; 58; 52 | **40; 46; 46** |
| p50 at 52,000, ms | | 22; 16; 14 | 34; 20; 20 | 28; 23; 22 |
| CPU per operation at 52,000, µs | | 167; 160; 154 | 157; 147; 145 | 189; 182; 174 |

**Three nodes now serve more than 12, and 1.6 times what 9b613f5 does. The target of twice is missed.** Most of that gain is from other changes since 9b613f5: on four cores per node, the apply threads lower
the median by a quarter, and their effect on the capacity is within the noise.

I then guessed that the cores were the limit, since 64,000 operations/s need 9.6 of the 12. **They are not: 18 cores gave no higher capacity.** The one loop probably still is. Two runs each, with steps of 6 s and the generators on 14 cores:

| 3 nodes on 18 cores: p50, p99 in ms | With an apply thread | Without |
|---|---|---|
| 46,000 operations/s | 11, 28; 10, 26 | 16, 35; 13, 28 |
| 54,000 | 17, 52; 15, 48 | 28, 75; 18, 50 |
| 62,000 | 22, 67; 20, 64 | 49, 204; 37, 71 |
| 70,000 | 72, 258; 32, 79 | 102, 268; 68, 352 |
| Acknowledged of 78,000 | 67,600; 75,100 | 62,700; 65,800 |

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| Offloading only followers without devices, which need no events in time | In a run with 1,000 takeovers it offloaded nothing: one device on a follower ends it. Load shedding puts devices on followers, so the gain would have vanished in an overload. Now such a follower's task runs beside the leaders' entries, and the round waits for it |
| Starting tasks as effects, at the end of a round | Too late for that, so the runtime supplies an executor |
| Measuring capacity with the generators on cores that builds shared | They lagged by 0.4 to 2.8 s |

## What stands in the way

The loop's profile is flat now: deliveries and their events 19%, peers 15%, applying 14%, sends 7%, preparing entries 7%, checkpoints 7%.

| Not built | Expected gain for the loop | Cost |
|---|---|---|
| A thread for the peer links | 15% | Two more wake-ups per peer frame, which dominate a node of a large cluster. Its keepalives would hide a stalled loop |
| Followers' checkpoints on the apply threads | 5% | Small |
| Several loops that share the WAL and the links | All of it | Connections would have to move to their shard's loop after the login |

At full size a node has 2,000 operations/s, and its loop's 213 µs per operation go mostly to rounds and peer packets. Neither change affects those.
