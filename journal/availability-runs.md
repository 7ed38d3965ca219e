# Faults on twelve machines

## Problem

Standby connections, withdrawal and the handling of full disks were developed on one shared machine, whose noise hid differences
below some hundred milliseconds. They needed runs with the devices on other machines.

## Method

Twelve relay machines in three zones and twelve generator machines had two cores each, and were connected through tunnels. The
workload was that of `silent-node.toml`, with 70,000 connected devices. Builds had no LTO. Each figure is one run, and no run had
a violation.

| Set of machines | Build | Capacity at a p99 of 50 ms | Rate; for a zone |
|---|---|---|---|
| A | 75c19d5, or b96d1a1 where marked † | 3,390/s | 2,050; 1,400 |
| B | 7ab8343 with e2ca21d | Not searched | The same |

Reusing A's rate on B was a mistake. Without a fault, B had a p99 of 54 ms at 2,050/s with 75c19d5 and 58 ms with the later build, so
it ran at about its capacity instead of 60%. In those two runs of 10 s, the machines were 36% and 50% busy, which is not explained.

## Results

Each cell has the worst second's p99 and, after the slash, that from 5 s after the fault (10 s for a zone), in milliseconds.

| Fault | A: all devices | A: the nodes' devices | B: all devices | B: the nodes' devices |
|---|---|---|---|---|
| A machine is partitioned for 30 s | 1,188 / 69 | 1,343 / 75 | 1,278 / 112 | 1,442 / 148 |
| Its file system is frozen | 91 / 91 | 148 / 136 | 119 / 106 | 172 / 138 |
| Its disk has 80 IOPS | 69 / 69 | 103 / 103 | 305 / 305 | 360 / 360 |
| It runs for 5 ms in every 100 | 938 / 782 | 975 / 791 | 655 / 342 | 1,507 / 371 |
| Its disk is full | 74 / 74 †, at 1,400/s | 100 / 83 † | 553 / 553 | 549 / 549 |
| It loses power for 15 s | 942 / 134 | 971 / 154 | 1,180 / 242 | 1,753 / 228 |
| A zone is partitioned for 40 s | 8,520 / 2,523 † | 22,938 / 14,418 † | 1,540 / 196 | 1,614 / 187 |

- The full disk gave 28,180 ms with 75c19d5, which precedes a396bb1.
- A's zone run had a warm-up of 10 s and B's of 70 s, so they do not isolate the gain of e2ca21d.
- The throttled node causes a second peak after 6 s in both runs. In A, its peers had just reset their links, because more than 64 MiB
  waited for it. That is far more than 5 s of traffic, so appends are probably repeated. It is not fixed.
- After the power loss in B, one idle device waited 5.5 s.

## Overload is worse than in 571889e

A scaled `overload.toml` ran on one 8-core machine: 3 pinned nodes, 12,000 accounts, and 40,000 operations/s for 15 of 45 s. The generators
were the same build throughout. The first and last rows alternated, and so did the other two afterwards.

| Relay | Operations/s | Delivery p99, s | Takeovers |
|---|---|---|---|
| 571889e | 15,979; 15,197; 14,874 | 27.5; 27.8; 30.4 | |
| 405a82d, before the availability work | 13,507; 14,250 | 34.6; 32.4 | |
| b96d1a1, with standbys, withdrawal, backlogs and full disks | 11,913; 12,094 | 35.4; 36.2 | 100; 809 |
| 7ab8343 with e2ca21d | 12,236; 11,244; 12,743 | 36.2; 36.4; 33.4 | 0; 564; 236 |

The loss is 21%, of which about half precedes the availability work. The relay's CPU time is within 4% of 111 s in the eight runs whose
reports were read. Applying paused 74 to 87 times per run of the last build, so checkpoints limit it; the earlier builds lack that
counter. The cause is not known. A uniform overload should also cause no takeover.

## Idle devices

`idle-devices.toml` with 18,000 devices on 3 nodes gave 2.16 packets per minute and 12.9 KiB of relay memory per device. The limit
is 12 KiB. The memory includes the accounts, and a [larger run](standby-connections.md) had 11.7 KiB.

## Not run on separate machines

Wiped, old and corrupt disks, unavailable shards, reconnect storms, backlog drains and `no-fault.toml`.

## Rolling upgrade

Six local nodes were upgraded from 571889e to B's build one at a time, and the upgrade was finalized. Meanwhile 1,200 devices of each
version sent 200 operations/s per version. The one run had no violation, and its slowest delivery took 334 ms.

## Work added to hot paths

These were found by reading, and none is measured:

- `append_branch_ids` copies each log entry on the leader. It precedes 405a82d.
- `FjallSnapshot::get` builds a range iterator for each point read, which probably bypasses the Bloom filters. It follows b96d1a1.

## A failure under extreme load

`failover_workload_has_no_violations` failed once at a load average near 130, with "the relay stopped acknowledging sends". It passed
afterwards without a fix. [Overlapping recoveries](overlapping-disk-faults.md) are the likely cause.
