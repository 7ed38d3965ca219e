# The backlog for an unavailable shard

## The problem

With 2 of 12 shards down, conversations between the other shards stopped too. A device's sends are accepted in order, so
any limit that refuses one send blocks all of that device's later ones. I expected one such limit, and found seven.

| What filled | Now |
|---|---|
| The outbox: 8 MiB per destination, 4 MiB per account | Stalled queues move to pages in the store |
| The window: 1,024 sends after the oldest incomplete one, in the relay, the session and the SDK | 524,288. The SDK's limit of 1,024 counts only unaccepted sends |
| `SendAck`, which listed every pending send, and the session's loop over them | It omits what the connection has reported |
| Admission, which counted each waiting operation for 600 ms. At a quarter of the traffic, that equals its whole target | A stalled queue does not count |
| A session's 256 requests, which it repeated in order forever | Requests that got `UNAVAILABLE` take turns in a quarter of the window |
| A node's 16 MiB of requests, each held for 3 s | After a timeout, only 32 wait for that shard |
| A step of a checkpoint, which counted accounts and not their pending sends | It counts both |

The first two were reproduced, and the last was measured. The others come from reading the code.

## Options

Only the third was built.

1. **Evict stored operations from memory, locally.** It needs no new format. But to apply an answer, a replica needs each
   operation's sender and its other destinations: either about 40 bytes per operation in memory, or a read in the event
   loop. The store would also have one key per operation.
2. **Append to the backlog when a send is accepted.** It changes the hot path, and under steady traffic the backlog never
   becomes empty, so ending it needs a further state.
3. **Spill by a log command.** New operations always enter the ordinary queue. The thresholds are the leader's options, so the
   simulator shrinks them. The leader logs a page's senders with its completion, 38 bytes per operation, and no replica reads it.

A queue has stalled when it has *no* progress, not when it lags. With lag as the test, an overloaded cluster would stop
counting its queues, admit more, and lag further.

A fixed drain rate per source is wrong for either 1 source or 1,000. So the destination's node divides its rate, with a pause
in each answer. A backlog also forwards one page for each that it gains, or one with more live traffic than that rate would
never end.

A split's checkpoint rewrites the parent's pages before the event loop reloads the shard. A page that was read in between
would lack the child's operations while its batch still named the whole range, and the watermark would pass them. A shard
therefore reads no page once its split has begun.

## Measurements

12 nodes on 6 CPUs of a busy, shared machine, so latencies are upper bounds. The workloads are `unavailable-shards.toml` with
an outage of about 40 s, and the figure is the worst second's p99 of `available_shard_delivery`.

| Variant | Before | After |
|---|---|---|
| 300 accounts at 6,000 operations/s, so a device sends three quarters of what it does in an hour of the full workload. `backlog_start_bytes` is 128 KiB | 23,331 ms, from second 19 | 70 ms, and 11 to 36 ms during the outage. Two other runs: 766 and 7,012 ms |
| 2,000 accounts at 1,500 operations/s, half with 48 KiB | 1,098 ms | 578 ms, when the shards return. A run with priority over builds: 10 to 34 ms during the outage, 395 ms at the return, and 52 to 266 ms afterwards |
| 10,000 accounts at 3,000 operations/s, a fifth with 16 KiB. It does not show the problem | 602 ms | 2,114 ms, in the second of the crash |

The first row is the gain of the window by itself: its queues stay below the old limits of the outbox. The run with 7,012 ms
had the same binary as the one with 70 ms. Its relay got half of the CPU time, from about when a build started at its priority. In the
last two rows, the other runs competed with builds throughout.

The gain of the pages by themselves: after two accounts had each sent 50 messages of 90 KB to an unavailable shard, sends to a
healthy shard stayed pending before, and are acknowledged now.

Without a fault, at 3,000 operations/s in alternating runs: 836, 792 and 778 operations per CPU second before, and 702, 872
and 819 after. Against a build that also lacks withdrawal: 694, 728 and 820 before, and 657, 705 and 703 after. The noise
exceeds the differences.

One shard with 1,000,000 operations of 450 bytes from 120 accounts, on a store in memory:

| Step | Cost |
|---|---|
| The first spill, of 4 MiB | 13 ms |
| A later spill | 78 µs |
| Applying a page's completion | 193 µs |
| Loading the shard | 0.2 ms |
| A checkpoint of 10,000 new operations | 5.2 MB at the start, 7.2 MB at the end |
| Capturing the 120 accounts for it | 0.07 ms at the start, 6 to 11 ms at the end. That is now divided into steps |

With nodes and devices of version 0.1.0, a source with two new replicas and an old one made no backlog. After
`finalize-upgrade` it had one of 9 MB, and the old device's send to a healthy shard was acknowledged.

## Not done

- No outage of a whole hour was run. The simulator needed about 25 s per simulated minute on this machine.
- A device's pending sequences are a list in its account. Words of 64 bits would take about a quarter of the memory.
- A device with a pending send pings as if it waited for an answer, for the whole outage.
