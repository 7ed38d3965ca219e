# Silent, slow and full-disk faults in the benchmark

## Problem

The benchmark could kill, pause and partition nodes, and judged them by a shard's stall. That hid the long waits: a device
that only receives stays on a silent node until its next keepalive. `pause` is no substitute for packet loss, because the kernel
still accepts connections and acknowledges data, so it would misjudge any detection that relies on TCP. The new faults had to
work on the released program, and without root.

## Mechanisms

Only the chosen ones were built. The others were rejected on paper.

| Fault | Chosen | Rejected |
|---|---|---|
| Packet loss | A namespace per node, and a mismatched MAC address on its link | Proxies acknowledge data. A filter on loopback cannot tell which node opened a connection. A local `blackhole` route gives the sender an error |
| Slow or blocked disk | A seccomp listener for syncs | `LD_PRELOAD` needs a second artifact. FUSE changes the cost of all I/O. Block throttling and `fsfreeze` need root |
| Full disk | Shrinking a tmpfs | A loop device needs root. A seccomp filter would have to intercept every `write` |
| CPU | A quota, enforced with signals | A cgroup needs root or delegation. A fixed duty cycle gives a process with several threads more than its share |

On 571889e, as an unprivileged user, with 4,000 connections on a saturated machine, the faults reproduced the known failures. Deliveries to
a silent node's devices waited for the keepalive, and a full disk stalled its shards until space returned. Quotas of 10% and 2% gave 9.2% and
2.0%; at 20%, the node needed only 12%.

A blocked disk showed nothing for the first 55 s at 200 operations/s, and for about 26 s at 450. A short fault at a low rate therefore
passes without proving anything, and the workload's fault lasts 70 s.

## The failed node's devices

`busiest` is known only when the fault starts, and a generator takes no command during a phase. So each generator notes the node
of every device at that second, and keeps sparse histograms per node and second, from which the coordinator selects. Whether an operation
involves an unavailable shard is known only to its sender, so `majority` is selected in advance and the sender sets a bit in the body.

## Memory per device

All with 571889e, for which an earlier measurement gave 5 KiB.

| Baseline | Connections, nodes | KiB per device |
|---|---|---|
| After the sign-ups | 15,000 on 3; 20,000 on 6 | 2.7; **−3.2** |
| After the sign-ups and a restart | 60,000 on 6; 54,000 on 3 | 2.6; 1.4 |
| **The empty cluster** | 60,000 on 12; on 4 | 4.8; 5.2 |

I expected a restart to release what the sign-ups had used. A restarted node had 70 to 97 MiB instead of 34, probably from replaying
its logs. The empty cluster gives an upper bound, which is the safe side of a limit.

## Packets per idle device

The generators' link carried 3.3 to 3.4 packets per device and minute, which is three per ping. An earlier count had 3.85 per ping, or 4.2 per minute.
The cause of the difference was not isolated, so compare versions with the same method.
