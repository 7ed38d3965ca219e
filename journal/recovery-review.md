# Review of recovery on real processes

A model that wrote none of the recovery code tried to break its seven rules: authority, intact data, a node's own disk, I/O
errors, rollbacks, clocks and truthful status. It read the changes since 571889e, and then ran clusters of 3 to 7 processes on
loopback, with default settings except for the retention. It recorded each command of the devices and the operator with its result.
The build was 74aa062, and a61754e for fault 12 and a repetition of 7 to 9. Most scenarios ran once, so a pass is weak evidence against a race.

## Faults

"Former nodes" are nodes 0 to 2, after all of their replicas have moved to nodes 3 to 5.

| | Scenario | Result | Likely cause | Fix verified |
|---|---|---|---|---|
| 1 | The former nodes get a backup from before the move, while the others are paused for 12 s | Two clusters acknowledge sends, also after the pause. `status` is critical and names no command | The stale controller's map gets the wall clock as its version, and the current nodes adopt it | Yes, after the pause. The stale side serves during it |
| 2 | The former nodes are removed, and reboot with old disks | They acknowledge a send that never arrives, without a gap. `status` is healthy | No node contacts a removed one | Yes while a current node contacts them; see 19 |
| 3 | The same without the removal | They acknowledge a send before they detect the conflict. `discard-history` and a sync repair it | To them it is a power loss | Partly: they still serve while the current nodes are paused |
| 4 | A forced recovery from a backup that precedes a split. The abandoned node returns | Its replica of the child stays without a leader, and the node is not ready | Nothing retires that replica | Yes |
| 5 | One disk from another bootstrap, and one empty disk, in 6 nodes | Two intact nodes stop serving, also after the foreign node has stopped | The empty node counts as the foreign node's peer | Yes. The empty node still adopts the foreign ID, and needs `discard-history` |
| 6 | The foreign node is removed | `status` still advises `discard-history` for it | The list of foreign nodes is never pruned | Yes |
| 7 | As 1, with two old disks, one empty disk and no operator's command | As 1 | As 1 | As 1 |
| 8 | A node restarts during the conflict of 3 | It exits, since its stored map is invalid | A delta was applied to a forked map with the same version | Yes |
| 9 | `recover-shard controller` with two empty nodes and a dead one | It reports success, but no leader is elected | Each node draws its own generation | Yes; see 13 |
| 10 | All disks are rolled back to before a block | The block is lost, and the blocking device's sync reports nothing | Devices do not give blocks back | Yes |
| 11 | The controller is forced from a backup that precedes `set-retention` | The shorter retention returns, also on a node that had the later map | As 1 | Yes |
| 12 | All clocks are ahead by 1 h for one message. After the correction, two users write 1 s apart without a sync | Those messages are not in their order of time. The next exchange is | Both got the wrong timestamp plus 1 ([relay-limits.md](relay-limits.md)) | Yes if both have the first message. A writer that lacks it still precedes it |

`/readyz` also answers 200 on the one node with a working disk while the other two are stalled and no shard commits. `status` is
right then. In the second review, that node was not ready.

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
| `reinstalled_controller_waits_for_the_map_of_slow_nodes` | Two shards get no leader | 1 of 6 runs, and 0 of 8 with the second patch. 0 of 40 in the third review, at a load average of about 100. 0 of 303 later, with 3 to 5 runs per core. 0 of 44 on version 0.2.0, while random nodes were paused for up to 0.8 s. The cause is unknown |
| A full btrfs disk | A node was down before the disk filled | 1 of 12 runs, without a log. Of 62 later runs, one ended with other output, which was not kept, and the next 52 passed. 20 more passed on one contended core. The script reserves no ports, and draws one twice in 0.3% of its runs, which `init` refuses. While such scripts ran, a node of 1 of 100 test clusters found its port taken; without them, of 0 of 203 |

## Second review

Another model, which wrote none of the code either, filled in the column "Fix verified" and tried those faults' neighbors. It ran
3 to 9 processes with default settings, on a72c124 and 1d3ec06, and followed the commands that `status` names. Each scenario ran
one to four times. The fixes of faults 13 to 22 were checked on caabf7e and 1b90b36.

| | Scenario | Result | Cause | Fix verified |
|---|---|---|---|---|
| 13 | Two of three disks are empty or bootstrapped, and the third node is down. Only the controller is forced. The third returns intact | `status` advises discarding the only copy, and `salvage` then refuses it. With bootstrapped disks the cluster is healthy, without any account | The forced controller draws a new `bootstrap_id`, and the advice ranks a side that serves above one that has data | Yes, for the advice |
| 14 | A shard awaits a node that runs, but is in a conflict or has no replica yet | `status` says to start that node "with an empty disk if necessary", also if it has the only copy | The advice does not check whether the node has answered | Yes |
| 15 | The former nodes are bootstrapped again and get one account. One current node returns before the others | `status` advises discarding the current node | The number of nodes decides, although only one side's map lists the other | Yes |
| 16 | Every replica of the controller or of a shard is empty | `status` does not name `recover-shard`, although no salvage or backup may exist | The text omits it. The simulator's operator runs it all the same | Yes |
| 17 | One bit of each node's manifest is flipped | `salvage` reports the shards as loaded, and ignores the intact WAL. Every account is lost | The manifest has the WAL's salt | Yes |
| 18 | One bit of the store's metadata is flipped on each node | `salvage` fails, although the journal and the WAL are intact | The store does not open | Yes |
| 19 | Removed nodes reboot with old disks while the controller's nodes are paused and three other nodes run | They acknowledge sends, and `status` never shows a conflict. The senders' next sync delivered them | Only the controller's nodes contact removed ones | Yes, with those three nodes running |
| 20 | The former nodes get a backup of version 0.1.0, serve, and are discarded, before or after `finalize-upgrade` | Their devices get `device_superseded` without a copy. Their sends are missing without a gap, until `resume` | That side has feature version 1 | Yes, by the third review: with the [fix](rollback-detection.md#histories-without-positions), all 32 messages arrived in each of 4 runs |
| 21 | A power loss during a rolling upgrade, while the controller's nodes have version 0.1.0 | 6 of 12 shards wait for a confirmation that it cannot give | The first survey starts before the map's feature version is set | Yes |
| 22 | The same with one lost disk. Or a former voter with version 0.1.0 is still in the map's row | Shards wait, in the second case until that node was upgraded. `status` names no upgrade | That version neither confirms nor reports a missing replica | No, but `status` names the upgrade in the first case. The second was not repeated |
| 23 | Nodes 0 to 2 of a grown cluster get a backup from before its growth, while the others are down. Half of the shards are only on them | The advised `discard-history` also moves those shards' only copies aside. `status` then asks for a salvage or a restore | It discards whole disks. A `salvage` of the quarantine also loaded the discarded controller, which brought the conflict back | `status` now names that salvage, which omits the controller and other nodes' shards. The third review got every message back, but see 25 |

### What held

| Subject | Scenarios |
|---|---|
| Power loss | 80 of a zone or of all 6 nodes, during drains and splits. 64 also had an empty, old or bootstrapped disk, and 32 were in runs with a rolling upgrade. 79 recovered without an operator, and one is fault 22. No acknowledged message was missing |
| The controller is paused or down | Rebooted majorities acknowledge nothing, also with disks from before a split or a drain, and resume or name a command when it returns |
| Lost majorities | 11 seeds of 5 rounds, each with 2 or 3 of 5 disks empty, old, restored or bootstrapped. No message was missing without a gap. One seed ended in fault 16 |
| Forced recoveries | Of the controller alone, twice on different majorities, from a learner's log, and of each shard of a conflict's stale side. The superseded replicas are in files |
| Refutation | A stale backup is refuted by one current node, and also before `finalize-upgrade` |
| Salvage | Damage to the WAL, the store's journal or the owner file on all nodes lost no message |

Not tried: load, partitions, failed syncs, swapped disks, snapshots of memory, `salvage --incomplete`, five controller replicas and alerts.

### Changed tests and the simulator's oracle

These verdicts come from reading the changes from 4360997 to 1b90b36.

| Change | As strict |
|---|---|
| Recipient results after a loss | Stricter. A report of a missing account is still unchecked for sends during the risk |
| A silent rollback is excused for each range, and no conflict may remain at the end | Stricter |
| Sends that completed before an outdated quorum must survive | Stricter, but short of the rule. A send that the intact majority acknowledges during the risk is still optional. Old disks are excused even while the controller runs, although they now need its confirmation |
| A risk lasts while a map, an old disk or a longer log has the lost history, and a lagging replica can start one | **No**: each lengthens the time in which a range's sends are optional, and its leaders and deletions are unchecked. Each is a documented limit, but no check requires a risk to end |
| Any device list version, and `Unauthenticated` for a linked device | Weaker, and allowed: only after a lost majority. It lasts for the rest of the seed, so a second regression passes |
| `DeviceSuperseded` for a device without a position | **No.** Rule 5 says that the sender continues, and this is fault 20. It tests the missing position instead of the feature version, so it would also excuse the bug that 9d6d7f2 fixed |
| `connect` is called again once the cluster is ready | Yes for safety. These seeds no longer check that an idle device reconnects by itself |
| The operator follows `status` in the severity `EpochChange` | Yes for data. **No** for P7: it runs any named command, not only the controller's recovery beside a bootstrap |
| A new command counts as progress | Yes. Only distinct ones count |
| A removed node with another history is not awaited | **No.** Nothing checks that it stops, which is faults 2 and 19 |
| The operator shares the advice of `status` | Stricter. It acts only on a connected cluster, so it cannot find fault 15, and it never forces a controller that awaits a node, as in 13 |
| A send's result has any device list version after a lost majority | As for `Welcome`. It undoes a part of the first row |
| An outdated controller puts a range at risk | Weaker, for a documented limit. The product's own leader triggers it, and it also marks the loss as undetectable |
| A device without a position logs in during a risk | **No.** Sends that the intact majority stored before the risk become optional for that account |
| The advice may discard a surviving majority on a node that was ever bootstrapped again | **No.** It does not require that the other side has a majority too, so the check is off on such nodes |
| An old disk that its sync counter accepts counts as a snapshot, and sequences may repeat after `CursorAhead` | Weaker, and allowed: only after an earlier risk, and the device is told |
| The final drain subscribes, and the least snapshot rate is higher | Yes for safety. Slow transfers of large bodies are no longer drawn |
| A leader's epoch counts once an undamaged voter follows it | Yes |
| `fork_shard` and its test use machine snapshots | Yes, with the new test that rebooted disks never lead |
| One forced replica instead of three, and 1,024 branches | Stricter, and as strict |
| An early time in `Welcome`, `OtherBootstrap`, the operator's steps, and the IDs of children | Yes, for the documented rules |
| The setup of two conflict tests, and the routing tests' intermediate node | Yes. No assertion changed |

The simulator runs one build, so it cannot find faults 21 and 22.

### Limits that a design could avoid

[relay-limits.md](relay-limits.md) judges every limit. The review agreed, except for these. That file has the
later fix or verdict for each.

| Limit | Evidence or design |
|---|---|
| Former voters serve until a current node reaches them | Any current node has their addresses, and only the controller's and three more contact them. Old disks from after `add-node` list the current nodes, but a rebooted controller does not wait for them |
| With more than about 10 former nodes, one can serve until its turn | Contacts from all nodes would raise that bound with the cluster's size |
| A removed node that exits leaves no conflict in `status` | It knows that it has served, and could report that to the node that stopped it |
| A device that lacks a message from a wrong clock writes before it | That message waits in its mailbox, and the relay knows its time. Only concurrent messages are affected, until the next sync |
| A repeated term, at 1 in 4,096 | A wider random part, or a random ID in each leader's first entry |
| One dead node of the controller stops every shard after a power loss | It costs only time. But if every other node answers without a newer map, the shards have nearly the same evidence |

## Third review

A third model, which wrote none of the code, ran 3 to 6 processes on builds from 0312376 to c559752, with default settings. Only
the benchmark's runs had no rate limits. It wrote the fixes of 25 to 27 itself, and nobody else has run them.

| | Scenario | Result | Cause | State |
|---|---|---|---|---|
| 24 | The conflict of 23 | Above the conflict, `status` says that every replica is empty, and offers `recover-shard` | It judged the stopped side's replicas by the other side's map | Fixed and verified |
| 25 | As 23, but a salvaged shard has split since, and a child has replicas on other nodes | The shard takes its range back without an operator. The serving child is superseded, and `status` is healthy | The fork's later terms seemed to include the split. The advice also checked only the nearest child | Fixed. Treating only the recovery's entry as committed was not enough, since the next configuration outranked the forced one |
| 26 | All three disks are empty, under a running Prometheus | No critical alert fires | An empty node has no series of any shard | Fixed by `RuvoReplicasMissing` |
| 27 | `finalize-upgrade` right after a start | It was refused once, and not in these runs | By reading: a new leader of the controller has no reports yet | It retries for 10 s. The tests no longer do |
| 28 | Two one-device accounts write in a fork of feature version 2, and return to the first history | Their conversation keeps a gap although nothing is missing, after 16 rounds of syncs. All 12 devices in two runs, and fewer in others | The device took its own former incarnation for another copy | [Fixed](rollback-detection.md#returning-from-another-epoch) |
| 29 | As 25, with an empty child between the shard and the serving one | The empty child starts without its accounts, although the salvaged copy has them. Their devices get `account_lost` | A forced recovery takes back the whole former range or nothing | Fixed: the salvage [splits the copy](damaged-disks.md#copies-from-before-a-split). Its author repeated the scenario twice with 40 accounts, and none was lost |
| 30 | Seed 4096652 of d914177: the first nodes are bootstrapped again, and one returns from a machine snapshot before they elect a leader. The current nodes are down | They acknowledge sends with the snapshot's data, until the conflict | The snapshot's map lists the current nodes, but the controller had asked only those of the first map | [Fixed](recovery-authority.md#a-controller-on-machine-snapshots). The controller's epoch still starts, but no shard's |
| 31 | Seed 5072068 of 39a9c53: after lost majorities, the map lists neither of two children. `status` names one | `discard-history` also moves the other's only copies aside | It took every unlisted replica | Fixed: the advice and the command name the shards, with `--shards`. A first fix let the node guess which range is served, which it knows only for its own replicas |

### What held

| Subject | Scenarios |
|---|---|
| Load | Three runs of 150 s on 6 nodes with 5 controller replicas, 2,000 devices and 400 operations/s, during splits. Syncs of the WAL, value log, journal and manifest failed on up to 6 nodes, followed by a restart and a reboot. The failed pages were not dropped. Pairs of disks were swapped, and a zone got old or empty ones. No violation in 1,009,994 envelopes |
| Lost majorities | 17 seeds of 4 rounds, with 8 writing devices, 3 or 5 controller replicas, drains and splits. In each round, 2 to 4 disks were empty, old, restored or bootstrapped, while the other nodes ran, were paused or rebooted. No device that could sync lacked a message without a gap. In two runs, the script did not follow the advice for empty shards |
| `salvage --incomplete` | Two runs with 6 flipped bits in each value log. Recipients had gaps until the senders supplied every message |
| Alerts | One and two stalled disks, a dead and a rebooted node, and a conflict. The alerts, `/readyz`, `check-restart` and `status` agreed with the sends |

Not tried: partitions and snapshots of memory.

### The oracle's exemptions

The other rows with the verdict "No" had been narrowed before.

| Exemption | Was | Now |
|---|---|---|
| A discarded majority | Unchecked on any node that was ever bootstrapped again, and in any range at risk, so during every fork | Excused only if old disks have restored a majority of another bootstrap |
| An outdated quorum | The risk started with the disks | It starts when an outdated replica leads |
| An outdated controller | The product's leader alone started it, and it also excused reused sequences and keys | A node of that controller must have had an old disk. Sequences and keys stay checked |
| `has_unverifiable_cursor` | Every device of the account, after any login during a risk | One device, after a node outside the intact voters has advanced its cursor |

Still wider than necessary: while a fork has a leader, the sends that the intact majority acknowledges are optional, and the
deletion of its replicas is unchecked. That concerned 73 of 7,833 ranges in 1,275 seeds that damage several disks. The oracle also
does not check that a rebooted quorum had a confirmation before it led.
