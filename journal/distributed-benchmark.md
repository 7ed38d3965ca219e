# Generators on many machines

## Problem

Every generator built the whole population and computed the whole schedule, which told it what its devices must receive.
At 4 M accounts that is 48 M memberships and tens of millions of operations on each of 1,000 one-core machines. A
generator also kept everything in memory, although a power loss now stops it with the relay.

## Schedule and check

| Option | Verdict |
|---|---|
| One random stream per conversation, which each member's generator replays | No exchange at all, but the sender's choice needs every member's presence, and operation IDs that ascend per sender need 64 bits. Not built |
| Each generator draws only its own sends, and all exchange all records at the end | A million connections, or about 1.5 GB through the coordinator (computed). Not built |
| **The same, but pairs of generators first compare digests** | Records move only for pairs that differ. Built |

The population became functions. Conversations are slices of Feistel permutations, which run in both directions, and
accounts are sorted by device count, so that a device number is piecewise linear. An account ID costs two key derivations,
so a generator derives only those that it addresses, before the phase. A recipient needs none: the body is masked with the
sender's account ID, and is valid only if the envelope names that account.

A generator must still know when a phase has settled. Asking every mailbox would hide an envelope that the relay failed to
push. So presence is a function too (churn advances an arc on a ring of the devices), and each sender counts the envelopes
that each other generator must wait for. The costs: churn returns the device that has been offline longest instead of a
random one, a mass disconnect has a binomial size, and the schedule depends on the number of generators. The mean fan-out
rose from 7.9 to 8.0 on `reference.toml`, and from 7.82 to 7.99 on `peer.toml`. A generator with 6,000 connections peaked at
237 MiB. Alternating on a busy machine, local generators took 73, 80 and 66 µs per operation before and 88, 80 and 95 µs
after. The profile has 53% in the kernel and no function of ours above 2%, so the difference was not isolated.

## Resuming

Sends need no write-ahead log: their IDs, order and contents follow from the seed, so a restarted generator queues the
same ones and the relay recognizes them. Only receipts and outcomes are journaled, and confirmed to the relay after the
sync. All figures are derived from the same records, so they survive too.

One trap, found on paper. The window of the preload first counted sends without an outcome. After a restart, a send that
had completed out of order is queued again and takes a slot, so the window could end before a send that the relay had
accepted, which the session takes for a clone. It now counts from the durable prefix.

## Stalls

A bit per millisecond and shard is 900 MB for 6,000 shards and ten minutes, so timelines became range sets. At 2.5
operations per second and shard, a cut-off generator's waiting sends would make every gap between two acknowledgements a
stall (up to 8 s, computed). The waits of a generator whose control connection broke are therefore dropped.

## Clocks

The machines' wall clocks agree within tens of milliseconds, which is the size of the median. Intersecting the bounds from
the control requests gave an error bound of 1.7 to 1.9 ms on 10 machines, and at most 5.9 ms during a partition.

## Failures

- At 75 operations/s per machine the generator's lag p99 was 967 ms: handshakes got 0.5 ms per tick, and a contended tick
  took tens of milliseconds. With a share of the tick it was 77 ms (the relay had changed too).
- One preload stream got no acknowledgement for 30 s, which failed its generator. Remote generators now wait 150 s.
- A collapsed cluster of 100 machines was still "settling" 5 minutes after the traffic, since something always progressed.
  There is now a limit of 200 s.
- The first attempt on 1,000 machines had 6 M connections open when one device's login timed out, which ended the run. Some
  machines could not reach some others. A remote generator now continues without a few devices, and the coordinator
  without a few generators. Giving each generator only accounts on a few machines would avoid most machine pairs, but needs a
  search for keys with those hashes; it was not built.
