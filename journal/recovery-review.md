# Review of recovery on real processes

A model that wrote none of the recovery code tried to break its seven rules: authority, intact data, a node's own disk, I/O
errors, rollbacks, clocks and truthful status. It read the changes since 571889e, and then ran clusters of 3 to 7 processes on
loopback, with default settings except for the retention. It recorded each command of the devices and the operator with its result.
The build was 74aa062, and a61754e for fault 12 and a repetition of 7 to 9. Most scenarios ran once, so a pass is weak evidence against a race.

## Faults

"Former nodes" are nodes 0 to 2, after all of their replicas have moved to nodes 3 to 5.

| | Scenario | Result | Likely cause | Fix verified |
|---|---|---|---|---|
| 1 | The former nodes get a backup from before the move, while the others are paused for 12 s | Two clusters acknowledge sends, also after the pause. `status` is critical and names no command | The stale controller's map gets the wall clock as its version, and the current nodes adopt it | No |
| 2 | The former nodes are removed, and reboot with old disks | They acknowledge a send that never arrives, without a gap. `status` is healthy | No node contacts a removed one | No |
| 3 | The same without the removal | They acknowledge a send before they detect the conflict. `discard-history` and a sync repair it | To them it is a power loss | No |
| 4 | A forced recovery from a backup that precedes a split. The abandoned node returns | Its replica of the child stays without a leader, and the node is not ready | Nothing retires that replica | No |
| 5 | One disk from another bootstrap, and one empty disk, in 6 nodes | Two intact nodes stop serving, also after the foreign node has stopped | The empty node counts as the foreign node's peer | No |
| 6 | The foreign node is removed | `status` still advises `discard-history` for it | The list of foreign nodes is never pruned | No |
| 7 | As 1, with two old disks, one empty disk and no operator's command | As 1 | As 1 | No |
| 8 | A node restarts during the conflict of 3 | It exits, since its stored map is invalid | A delta was applied to a forked map with the same version | No |
| 9 | `recover-shard controller` with two empty nodes and a dead one | It reports success, but no leader is elected | Each node draws its own generation | No |
| 10 | All disks are rolled back to before a block | The block is lost, and the blocking device's sync reports nothing | Devices do not give blocks back | No |
| 11 | The controller is forced from a backup that precedes `set-retention` | The shorter retention returns, also on a node that had the later map | As 1 | No |
| 12 | All clocks are ahead by 1 h for one message. After the correction, two users write 1 s apart without a sync | Those messages are not in their order of time. The next exchange is | Both got the wrong timestamp plus 1 ([relay-limits.md](relay-limits.md)) | Partly: a writer that lacks the first message still precedes it |

`/readyz` also answers 200 on the one node with a working disk while the other two are stalled and no shard commits. `status` is
right then.

Faults 1, 2, 3, 7 and 8 share one condition: a controller whose replicas were all replaced can still form a quorum from its old
disks, and only a version number orders its map and the real one.

## What held

| Rule | Scenarios |
|---|---|
| Authority, intact data | Two of three disks empty, bootstrapped or restored, and the advised command. A second bootstrap of the former nodes of an upgraded cluster. A restore on the former nodes while the others run. Both advised resolutions of a conflict. Old disks on the controller's nodes after a split and a new node |
| A node's own disk | Clones of other nodes' disks, also in the released format, are refused and keep their checksums. A node whose peers were all replaced rejoins with an old, an empty or a bootstrapped disk |
| I/O errors | Each of the first 40 syncs of an empty node fails, and every second one on all three nodes at once, followed by restarts and reboots. The failed pages were not dropped |
| Rollbacks | Lost messages, links, revocations, claims of one-time keys and accounts. Two rollbacks between two histories. A rollback before and across `finalize-upgrade` |
| Clocks | One or all clocks jump by 400 days in each direction, also around `finalize-upgrade`: queues, a group's order, titles, links, tokens and later expiry. A recovery on two nodes that are 200 years ahead |
| Status | One and two stalled disks |
| Upgrade | A rolling upgrade and downgrades, with released devices, empty disks, a split and a new node. A released backup restores |
| Load | Three runs of 110 s on 6 nodes, with 4,000 devices and 600 operations/s. 32 faults hit drains and splits in progress: old, empty and bootstrapped disks, pauses, and reboots of one or all nodes. No violation in 3 × 531,899 envelopes |

Not tried: salvage, alerts in a running Prometheus, partitions, and resumed snapshots of memory.

## Changed tests

These verdicts come from reading the changes up to 4bdf3cf.

| Test | As strict |
|---|---|
| `reinstallation.rs` | Stricter: it asserts that no election was won, instead of sleeping for 2 s. The added `recover-shard controller` is the new rule |
| A parent that is bootstrapped again | Stricter: the old test asserted that the intact child is retired |
| A shard that is bootstrapped again, and an old disk | Yes. The controller's record replaces 60 s of wall clock |
| A split after the recovery from a bootstrap | Yes. Only the setup's condition changed, since first terms are random |
| One node with a shorter retention | Yes for delivery. It no longer checks the warning, which only feature version 1 logs |
| The controller's planning and progress | Yes. The expected rows have `has_started` |
| The simulator's regression tests | Yes for their bugs. Two are now limited to faults of a minority |
| The simulator's check of lost operations | Stricter: a loss excuses only its own shard's operations. It exempts rollbacks that the disks hide |
| The simulator's check of recipient results | **No.** Once the recipient's shard may have lost data, it accepts any report, also for later sends. [Replaced](changed-tests.md) since |

## Fixes

Faults 1 to 7 and 11 have tests in `conflicts.rs`, and [recovery-authority.md](recovery-authority.md) has their design.

## Tests that fail in some runs

No fix explains their passing runs, so the causes are still present.

| Test | Failure | Evidence |
|---|---|---|
| `reinstalled_controller_waits_for_the_map_of_slow_nodes` | Two shards get no leader | 1 of 6 runs, and 0 of 8 with the second patch |
| A full btrfs disk | A node was down before the disk filled | 1 of 12 runs, without a log. |

The simulator's `list_remedies` is a second implementation of the advice of `status`.
