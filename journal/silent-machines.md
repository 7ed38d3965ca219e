# Leaving a silent machine

A device that only receives noticed a silent machine at its next ping, up to 55 s later. The targets: no second with a p99 above 3 s,
and at most 100 ms from 5 s on (5 s, and 250 ms from 10 s on, for a zone), for at most 4.2 packets per minute and 12 KiB per idle device.

**The choice is the standby connection.** Only it meets the targets for the failed node's own devices however long they were idle.

| Design | Mechanism | State |
|---|---|---|
| Standby | A second replica tells the device to take over an idle connection | On by default |
| Push | The new leader wakes a device that has an envelope and no connection to it. The app calls `probe_connection` | The app's choice. It needed no change of the relay |
| Adaptive keepalive | Pings 1, 2, 4 s and so on after the last message, until they are 55 s apart | Off: `SessionOptions::min_keepalive_interval` |
| Shorter keepalive | 28 s, which a keepalive of two packets would permit | Only emulated, with `keepalive_interval_s` and ordinary pings |

## Method

`silent-node.toml` and `silent-zone.toml` at 15% of their size: 12 nodes on 6 CPUs, 10,500 connected devices, and 1,800 or 1,200
operations/s. The warm-up took 7 s and the fault 19 or 30 s. A node had about 930 devices, and a zone 3,400. The build was `75c19d5` or its draft,
with the probes. The machine was shared, so latencies are upper bounds, and most runs had later seconds with 100 to 190 ms. Each value is one run;
there was time for at most two. No run had a violation.

The push delays are an assumption: 50% take 0.1 s, 30% 0.3 s, 15% 1 s and 5% 3 s. Every device has a token, and no push is lost or throttled.
The ideal push has no delay, and read markers wake devices too. All rows without "standby" have `standby_connections = false`.

## Results

Times are in seconds. Recovery is the first second after the fault whose p99 is within 100 ms.

| One node | Worst p99 | Recovery | Its devices: worst p99 | Recovery | Longest delivery | Peak logins/s | Packets per device and minute |
|---|---|---|---|---|---|---|---|
| Keepalive of 55 s | 16.1 | 21 | 54.3 | Over 34 | 55.3 | 159 | 171 |
| Keepalive of 28 s | 16.1 | 21 | 27.7 | 28 | 28.2 | 163 | 172 |
| Adaptive | 1.4, 1.3 | 2, 2 | 3.0, 2.7 | 4, 4 | 9.8, 6.8 | 783, 766 | 237, 239 |
| Push | 2.2, 2.2 | 5, 4 | 3.4, 4.1 | 6, 6 | 6.7, 6.9 | 425, 409 | 181, 179 |
| Ideal push | 1.8, 1.7 | 3, 4 | 2.0, 1.9 | 7, 8 | 2.0, 1.9 | 366, 417 | 179, 178 |
| **Standby** | 1.2, 1.2 | 2, 2 | 1.3, 1.3 | 2, 2 | 1.3, 1.3 | 929, 947 | 176, 176 |
| Standby and push | 1.3 | 2 | 1.6 | 2 | 1.6 | 877 | 185 |

| One zone | Worst p99 | Recovery | Its devices: worst p99 | Recovery | Longest delivery | Peak logins/s | Packets per device and minute |
|---|---|---|---|---|---|---|---|
| Keepalive of 55 s | 53.7 | Over 34 | 54.8 | Over 34 | 55.3 | 413 | 123 |
| Adaptive, after a warm-up of 62 s | 3.4 | 5 | 4.3 | 5 | 28.8 | 2,561 | 207 |
| Push | 3.8 | 9 | 5.0 | 9 | 12.7 | 1,271 | 150 |
| Ideal push | 1.9 | 7 | 2.0 | 9 | 2.1 | 1,178 | 150 |
| **Standby** | 1.3, 1.3 | 2, 2 | 1.4, 1.4 | 2, 2 | 1.4, 1.6 | 3,428, 3,429 | 146, 146 |

With a standby, nearly all of those logins are takeovers, without a handshake or a signature. Devices that stay on a silent node get no
deliveries, which lowers the packet counts of the fixed keepalives.

| `idle-devices.toml`, 22,500 devices, 55 s | Packets per device and minute | Relay KiB per device |
|---|---|---|
| One connection and a push token | 3.27, without the push service's own connection | 6.3 |
| Standby | 2.1, computed from 3 packets per ping and two pings per 170 s | 8.2 |

With 36,000 devices, 12 s after their logins, the memory was 9.9 KiB without a standby and 11.7 KiB with one.

## Why the others lose

- **A push is lazy.** A device learns of the failure with its first envelope, which always waits for the push and the ping's timeout of
  0.6 s, even a minute after the fault. In the zone run, the failed nodes' idle devices had a p99 of 0.6 to 10 s in every second of the fault;
  with a standby, at most 60 ms from second 2. The laziness does spread the logins.
- **Some operations send no push.** Read markers, 40% of the operations, wake no device. Edits, deletes and own messages have normal
  priority, which a real service may defer. A device without a token gains nothing.
- **The adaptive keepalive looks good only because the workload's devices are busy**, with more than one envelope per second on average. Devices that
  had been idle for 60 s waited 29 s, which was the remainder of their 55 s. It also costs 35 to 42% more device packets than the standby.
- **A shorter keepalive does not change the cluster's p99.** That is set by busy devices, which leave at their own next send.

## What the probe is still for

A standby does not help when the device's own network changes, and its pings are three times as far apart. So apps call
`probe_connection` then, and after a wake-up, which also covers devices without a standby. The probe pings both connections. Otherwise its
timeout would be followed by the takeover of an equally dead connection, and by a second timeout.

## Wrong guesses and discarded runs

- I expected the relay to need a new rule. The existing one, to wake a device that is not connected to the leader, applies at once after an election.
- Not built: waking every device of a shard after an election would remove the laziness. But the survivors do not know which devices were connected,
  so each election would wake all offline phones too.
- The first standby run, on the draft, had a worst p99 of 7.6 s, and 18 s for the node's devices. Only 582 of 930 took over, probably because the relay
  was still spacing their standby connections. The benchmark now opens them during its setup, but a real cluster has that window after a reconnect storm.
- Three push runs had a generator lag of 0.3 to 1.1 s while builds competed for their CPUs, and are not in the tables. Their worst p99 was 3.9 s for
  a node, and 3.7 and 17 s for a zone.
