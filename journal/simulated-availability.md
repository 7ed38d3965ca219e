# Latency bounds in the simulator

The simulator checked only that everything completes after the faults, so it passed while a silent machine delayed
deliveries by a minute. Availability seeds give a healthy cluster one fault, and bound each delivery. That is stricter than
the target, which is a p99 under load. But a seed has too few deliveries per second for a percentile, and sparse traffic finds
delays that load hides.

| Build | Seeds that miss a bound | What misses it |
|---|---|---|
| With withdrawal | 46 of 150 | Silence, pauses and power loss, up to 55 s; full disks, up to 41 s; a leadership transfer, 162 ms |
| Also with standby connections and backlogs | 23 of 150 | Full disks; stale routes; a missing reset in the simulator |
| Also continuing without a full disk | 8 of 150 | Stale routes, 178 to 218 ms |

## Wrong guesses

- A node whose outgoing frames were cut kept its devices for 35 s. The simulator let the other direction work without
  limit, which TCP cannot. In these seeds a partitioned link now times out after 2 s, like the transport's.
- After a power loss, the devices' move back took 1.5 s. They took over on a dead standby connection, and the simulator
  did not reset it as a rebooted machine does. A network that drops that reset still costs the login timeout.

## Open

- A node learns of a silent leader only at its first forward to that shard, after `STALL_TIMEOUT`. Announcing an election
  reaches only the nodes that have used the shard lately.
- In one seed with an isolated leader, 18 devices were redirected after 0.75 s. They then waited 3.7 s for a login,
  although the new leaders were elected after 2 s. The timing suggests that the isolated leader found one follower
  unresponsive before the other, told that node's devices to take over on itself, and then held their logins.

## Limits of the model

A CPU quota stalls the node for most of each period, however little work it has. Rounds take no CPU time, so these seeds
show the delays of protocols and timeouts, and no queueing.
