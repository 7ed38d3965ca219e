# The load generator

## Problem

The benchmark must hold 60,000 TLS connections at up to 100,000 operations/s, check every envelope, and take little CPU
from a relay on the same cores. A process may open 20,000 files, so it needs several processes, and a sender and its
recipients are usually in different ones.

## Checking across processes

| Option | Cost |
|---|---|
| Every generator writes its records, and the coordinator joins them | One process holds everything: 11 M envelopes for one run of `reference.toml`, 100 M for ten minutes. It cannot extend to many machines |
| Senders tell the recipients' generators about each operation | All-to-all traffic beside the traffic under test |
| **Every generator computes the whole schedule from the seed** | Each generates every operation twice, before the phase and in the check. Only the IDs of unacknowledged operations are exchanged |

The third was built first, and later replaced (`distributed-benchmark.md`). The schedule is generated before the phase starts, so that N generators do not each spend time on
the others' operations while the clock runs. It also tells a generator how many envelopes its online devices are still
owed, so a probe of the capacity search ends as soon as it has settled, and an envelope that never arrives is counted.
The limit was memory: each generator held the whole population, and 12 bytes per operation during the check.

The session rejects a `Deliver` with a wrong sequence and reconnects, which would hide exactly the faults that the
checker looks for. The generator therefore reports each such rejection as a violation.

## Event loop

A task per device needs a channel and a timer each, and tokio's timers and `epoll_wait` have a resolution of 1 ms, which
would be a large part of a 5 ms median. The generator instead polls all connections from one task, with a waker per
device and one timer heap, and sleeps for the rest of a 0.25 ms tick. It uses the SDK's connector, so the TLS and
WebSocket code is not written twice.

On `peer.toml` at 24,000 operations/s, 7 generators used 125 µs of CPU per operation, against 228 µs for the relay (14
shared vCPUs, load average 53). Half of that was in system calls: 22% writes, 18% reads, 8% the tick's sleep and 4%
`epoll_wait`. No function in user space exceeded 4%, so a custom TLS and WebSocket path was not tried.

## Workload semantics

- **Operations without a recipient.** A read marker of a single-device account has none. Dropping it would lower the
  rate of `reference.toml` by about 4% and raise the fan-out to about 8.2 (both computed). Drawing the sender again keeps
  the rate and the mix exact, and gives a measured fan-out of 7.9.
- **Backlog devices** are additional accounts without conversations. As members of the population, they would receive
  live envelopes behind their backlog. Either those latencies would define the p99 of `storm.toml`, or the definition of
  latency would need an exception.
- **A departing device waits for its own sends.** Otherwise churn would strand a send until the device's return, and the
  recipients' latency would measure the schedule.

## Failures

- The first overload run filled the disk (`overload.md`). The coordinator then panicked in `eprintln!`, because its log
  was on that disk, and left 46 GB behind. It now ignores such write errors, and stops when 90% of the free space is used.
- `failover.toml` on cores shared with compilers gave the relay 1.5 cores instead of 6. A wiped node had not caught up
  35 s later, when the next fault replaced another node's disk, and a shard stopped for the rest of the run. The
  benchmark still injects faults on schedule: waiting for the recovery would hide a slow one.
