# Wrong clocks

## Problem

- All clocks were a year ahead for 3 s. Every queued envelope expired, and since the shard's time never decreased, link records
  and new tokens stayed expired for a year.
- One node's clock was a day ahead. Devices stamped operations with it, and later replies preceded their questions.
- Each node read the retention from its own file, and shards applied the longest.

## Ages

| Option | Verdict |
|---|---|
| Let the shard's time decrease | Repairs links and tokens, but the envelopes are gone. Replicas reclaim records independently, so an expired record would return on only some of them |
| Limit the wall clock's rate | On paper: it still needs a majority of readings and their delays, and gains nothing over the next |
| Log the elapsed time with each entry | On paper: each entry loses its commit latency, 10% under load with a short retention |
| **Log readings of a clock that each leader continues with its monotonic clock** | Built |

A follower notes when it applied the last reading, which is never before the reading was taken. As leader it continues from
there, once its own branch is applied. It must not keep an older and better origin: after a leader whose clock had fallen
behind, the clock would jump, and envelopes would age faster than time.

A restart loses the time since the last reading. With 100 readings in 30 days, a daily restart would have lost 15%, so
readings are at most 60 s apart, and periods end only 100 times per retention. Time with all replicas down does not count,
since only a wall clock could measure it.

The clock starts at the least of the two last logged times and the cluster's time. A record from before stays expired if
the old time says so. A token's record never expires: only a wall clock could say that the token is no longer valid, and it
is smaller than the account that the token created.

In 1 of 32,000 seeds, envelopes with a retention of 4 s expired after 2 s. After a pause, a new leader observed the last reading
and repeated it in the same tick. Another replica saw no change, kept its origin from before the pause, and jumped by 6 s when it
led next. A reading now always advances the clock.

## The time for devices

Replication's readings were not enough: two followers exchange no messages, and a reading lapses after 1 s. Nodes now
send readings of their own, and keep them as offsets from the monotonic clock, so a peer that is down still counts. With only
one peer known, that peer's median decides, and otherwise the earlier clock.

A session that logs in ignores the time in `Challenge`, which a node may send before it has heard a peer. My first version
took the time only from a successful `Welcome`. Two tests of restored devices failed, because the SDK dates the detection of
a clone, and that `Welcome` stops the session.

A node with an old map ignored the reading of a newer node, which sends only one, and then took the earlier of its two clocks.

In 2 of 200,000 seeds, a node had the wrong time until the next periodic reading. The first guess, the dropped readings of removed
nodes, was wrong for both.

| Cause | Fix |
|---|---|
| Three late frames brought back readings from before a correction | A reading that contradicts the last one requests another. Sequence numbers would need an order between processes too |
| A node with an old map dropped its peers' first frames, which named a recovery that it lacked | Readings count in every frame, and a node without a median asks every 200 ms |

In one later seed, a node had heard two peers and still took the earlier of two clocks. It now keeps the readings of two
forgotten peers, only to decide between its own clock and that of a single peer.

## Retention

Each delta of the map carries the retention from feature version 2 on. Raising the version takes the longest that a node
reports, which is what its shards applied before. A shard accepts a retention only with a later map version, so a wiped node
with its first map cannot shorten it.

## Changed tests

- `one_node_with_a_shorter_retention_expires_nothing` no longer expects a warning about differing files. It still asserts
  that nothing expires.
- The convergence test lengthens the retention with `set-retention` instead of editing `cluster.toml`.
- Two tests of the controller start at feature version 1 explicitly, since a new map now has version 2.
