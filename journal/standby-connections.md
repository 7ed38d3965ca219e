# Standby connections

A device that only receives noticed a silent machine at its next ping. On 12 machines, one silent machine gave the whole
cluster a delivery p99 of 48 s, although its shards had new leaders after 1.5 s.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| What is a takeover? | A second `Login` on the standby connection, without a signature. The relay remembers the verified key, since a rollback can give the device's index to another | A session that is kept current: every check of a login would exist twice |
| What does a standby connection depend on? | Nothing. It is indexed by the primary's node and the account's hash | An entry in the replica's registry: a slow election would close it just when it is needed |
| Who detects the failure? | The shard's leader, through withdrawal. That covers a primary on a follower, and a node too slow to redirect | Each replica for itself: two followers exchange no packets, and an isolated replica would attract all devices |
| Which devices move first? | Each tick scans the remaining ones for unacknowledged envelopes | An event per envelope: followers without devices drop those events |
| When does it open? | After 1 s, plus a delay with which the node limits the rate | A random delay of up to 30 s: at 100 reconnects/s among 70,000 devices, 2% would have none (computed), which is the p99 of the failed node's devices |
| Pings | 170 s on each connection: 42 per hour instead of 65. At 3.85 packets each, 2.7 per minute (computed) | 55 s on both: 8.4 per minute |
| A proxy with a shorter idle timeout | The backoff resets only when a standby connection answers a ping or takes over, so the device falls back to one connection and 55 s | Measuring that timeout: a crash looks the same |
| The session's timeouts of up to 32 s | Unchanged. `TakeOver` does not wait for them | A lower limit: they protect an overloaded cluster |
| Keeping connections through a partition | Only the standby connection and its takeover outlast a lack of a leader | Keeping the old primary connection too: its device has already left without a handshake |

## Measurements

12 nodes on 5 or 6 CPUs of a machine with a load average of 90 to 140, 21,000 devices, and all packets dropped for 15 s. All
latencies are upper bounds. No run had a violation. The values are the delivery p99 of the worst second, in ms.

| Fault, operations/s | Standby | Before the fault | Overall | After 5 s (node) or 10 s (zone) | Longest delivery | Generator lag p99 |
|---|---|---|---|---|---|---|
| Node, 3,000 | No | 69 | 15,270 | 10,355 | 26,477 | 5 |
| | Yes | 109 | 1,434 | 262 | 1,729 | 87 |
| | Yes | 41 | 2,703 | 2,703 | 6,455 | 741 |
| | Yes, held takeovers | 815 | 1,679 | 1,614 | 2,572 | 214 |
| Zone, 2,000 | No | | 16,318 | 6,423 | 26,608 | 311 |
| | Yes | 21 | 2,621 | 51 | 5,145 | 7 |
| | Yes, held takeovers | 49 | 1,425 | 140 | 1,606 | 148 |

On 12 real machines at 2,050 operations/s with 70,000 devices, a silent node gave 1,188 ms, and 69 ms after 5 s.

With 36,000 idle devices on 12 nodes, relay memory grew by 11,976 bytes per device, and by 10,145 without standby connections.
Both include all accounts and the fixed buffers, so a standby connection takes 1.8 KiB.

## What failed

- **The first run collapsed before its fault,** with a p50 of 9 s. The benchmark's setup had logged in 35,000 devices, whose
  standby connections then opened at 2,400 per second during the traffic, on two generator CPUs that were already 75% busy. The setup
  now opens them first, and the rate is 125 per node instead of 200. The generator also queued takeovers behind handshakes.
- **A slow election cost takeovers their connection.** In the first zone run, a shard stalled for 2.6 s, and 691 logins were
  redirected for lack of a leader. Takeovers are now held for 3 s. The next run had no slow election, so it does not show the gain.
- **The p99 was up to twice as high for 25 s after each fault** on the real machines, and 134 ms in one second, while devices moved
  back. That is as long as new standby connections took at 125 per second and node. After takeovers the rate is now 50. The gain
  is not measured; the cost is that a second silent machine finds devices without a standby connection for about a minute.
- **A silent zone on the real machines left devices waiting for up to 25 s,** all until the same second. The setup's 5,800 logins per
  node had reserved 46 s of offers, and every later login queued behind them. The logins of a storm now share the slower schedule of
  the takeovers. The cause is inferred from that timing, and the run was not repeated.
- **An isolated leader attracted the devices of a healthy follower,** in the simulator. It withdrew one follower just before it lost
  the other, and then held their takeovers for 3 s. A leader whose quorum is overdue now requests none.

## Costs

- Two sockets per device, and two handshakes per long connection.
- A silent failure of only the device's own network is noticed after up to 170 s instead of 55 s, and the takeover of the equally
  dead standby connection then takes 1.5 s to fail.
- A standby connection to a machine that lost power is replaced only after its next ping.
