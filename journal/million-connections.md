# A million connections on one node

## Problem

At the target size a machine has a million connections. Several steps of the event loop visited all of them, or all of one replica. The target was a longest round of 20 ms
through a leader change and a peer's failure.

## Method

`TMPDIR=/dev/shm cargo bench -p ruvo-simulator --bench connections`. Three real nodes on real storage, and a million devices with an account each, which sign up and speak the device
protocol. A process here may open only 20,000 files, so **the transports are queues: a round has no socket calls and no TLS**, as with I/O threads. There are no apply threads.
The measured node has 666,000 primary connections, half of them as a follower, and 334,000 standbys of one peer. The cluster has 5,000 operations/s with four recipients, and each connection
pings every 55 s. Time is virtual, and a round's length is its thread's CPU time. It takes 3.3 GB, and about 2 GB of files.

## Results

Without LTO, on a machine that builds overloaded. Both columns ran at the same time, once.

| Longest round, ms | Before | After | What remains |
|---|---|---|---|
| Sign-ups | 64 | 19 | Growth of the cache of records, and freeing a checkpoint's records. Both were changed after this run |
| Traffic, with one sweep | 149 | 11 | The same freeing |
| A leader is silent | 470 | 19 | The sends that waited for the election commit together |
| It returns | 360 | 19 | Page faults in one copy. It is as long with 200,000 connections, and was not traced |
| A peer fails, and 334,000 standbys take over | 205 | 28 | As for the leader |
| The quorum is lost, and all are redirected | 2,280 | 29 | One tick redirected 4,000 senders. It is now limited to 1,024 |
| A shard with 167,000 connections splits | Not measured | 248 | It still reassigns each connection |

The final code, 4a4c3db4, as a release build on an idle AMD EPYC. Three copies ran at once, on ten cores each.

| Phase | p99.9 of the rounds, ms | Longest round, ms |
|---|---|---|
| Sign-ups | 6; 6; 6 | 18; 15; 18 |
| Traffic, with one sweep | 4; 4; 4 | 5; 5; 5 |
| A leader is silent | 13; 10; 7 | **32; 23**; 18 |
| It returns | 5; 5; 5 | **76**; 13; 15 |
| A peer fails | 5; 4; 5 | 17; 11; 13 |
| The quorum is lost | 7; 8; 8 | 11; 12; 20 |
| A shard splits | 14; 14; 14 | 198; 200; 180 |

**The target is met for a peer's failure, and missed for a leader change.** The longest round after the election had about 4,800 effects, mostly frames for the sends that had waited. The one of 76 ms had almost no input or
output, like the untraced copy above, so it was probably the page faults of that copy.

## Decisions

| Scan | Replacement | Why not otherwise |
|---|---|---|
| A leader change loaded every connected account, to find lost trims | A queue of the connections with an unconfirmed trim. Each is checked once, after 2 s | A paced scan would decode all accounts, and displace the cache |
| A replica that cannot serve closed all connections at once | Its lists are retired. The table hides their connections, and rounds redirect 256 each | Closing gradually without hiding would serve devices from a replaced or diverged state |
| Each tick examined all standbys of a failed peer | A cursor over 8,192, and the accounts that have just received an envelope | With only the cursor, an envelope would wait 2 s for it |
| The idle sweep, and the search for moved standbys | One of 64 segments at a time | A timer wheel costs an update per frame |
| Shedding sorted all connections by activity | A heap that gets 8,192 per tick | |
| Migrations and drains sorted all IDs | A copy of a dense list | |
| The tables' own growth | `SegmentedMap` | |

The cursor has a price: the idle standbys take over at about 3,600 per second, so the last of 334,000 did after 92 s instead of 37 s. A device with a new envelope does not wait for that.

## Wrong guesses

- I first used 1,024 segments, so that a sweep could close a whole one in a round. Their headers and small tables cost about 2.5% of the loop at 39,000 connections. With 64, the sweep queues what it finds.
- I expected `max_applied_bytes_per_flush` to bound the round after an election. With 256 KiB instead of 2 MiB it took 31 ms instead of 19, which is this machine's noise. One entry can have 512 KiB.
- The simulator's test of a blocked read passed only if the first random request reached one shard, and not all three. A change of the order of redirects exposed that. It now makes one request.

## Open

- A split takes 1.5 µs per connection of its shard, so one with 400,000 would cause an election. Sessions would have to find their shard lazily, and the index by account be one for the node.
- Devices return to their preferred replica at no more than 80 per second and shard, which takes over half an hour for 167,000.
- A leader change and each tick still visit the connections that have unaccepted sends, whose number only an overload makes large.
