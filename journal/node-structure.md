# The structure of a node

## Problem

At `571889e`, `Node` had 41 fields and 174 methods, and every file of the crate could change every field. 30 of 38 files formed
one import cycle. The relations between timeouts existed only in comments, and a split set `unavailable_since` to a future time.
The work on silent and slow machines changes connections, replicas and timeouts at once, so it needed boundaries first.

## Options

| Option | Result |
|---|---|
| Components that only exchange queued events | Not built. Queues would reorder frames and random draws, so the simulator could not show that the behavior is unchanged. Delivery also reads a shard's memory directly |
| Components whose methods take each lower layer as a parameter | Not built. Most methods of `devices` would have four more parameters |
| Private state, and a view that borrows it with the lower layers | Chosen. Calls go down, results come back as return values, and the order of all effects stays |

## Decisions

- `devices` is above `control`, with a read-only reference, although the first plan had them side by side. A login must know
  whether a conflict has stopped the node, and a copy of that state could be out of date within a round.
- Peeks are in `shards`, not in `devices`. They run on the leader, which need not have the connection.
- A replica's devices, send load and migration moved from `Replica` to a registry in `devices`. A send now looks up both, but
  its replica and its session once instead of twice. Delivering an envelope takes the same lookups as before.
- `Replication` is in `Context`, because the shards and the controller share it. Its fields are public, so only convention keeps
  other components than `control` from changing the map.
- `timing` derives from the default Raft tick, at compile time. No caller sets another `tick_interval`. Durations that concern one
  module stay there. Every value is unchanged.

## Verification

`ruvo simulate --seed 0 --seed-count 1000` gives the `trace_hash` `ce863ef3efb9b3aa` and the same counters at `f53c724` with and
without the change. Those seeds include 2,001 splits. Throughput was not measured.
