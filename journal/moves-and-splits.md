# Moving and splitting shards

## Problem

Members and ranges were fixed at bootstrap. They have to change under load, with the controller down or its map stale on
any node, and without weakening the [recovery protocol](replica-recovery.md), whose survey assumed that everyone knows
the members. A shard has up to 20 GB, so a split must not copy it. [docs/replication.md](../docs/replication.md#moves)
has the result.

## Choices

These were made by reasoning and checked by simulation. The rejected options were not built.

| Question | Choice | Rejected |
|---|---|---|
| One voter at a time, or joint consensus? | Joint. It replaces any number at once, and can be reverted | Four voters with two in one zone stop when that zone does |
| When does a configuration take effect? | On append, by rebuilding the tracker of raft-rs | Its own way, on apply, ties quorums to an apply that may be paused, and cannot jump to a configuration from a recovery |
| How does a new replica start? | As `lost`, with the usual fence. That costs one election, 30 ms | As intact. A node that once left, or an acknowledgement still in flight from its earlier replica, makes that unsafe |
| Who creates it? | The leader, by invitation. The map only for a shard without a leader | The map alone: a stale one revives old members, and a move would need the controller throughout |
| Whom does a survey await? | Voters and *next voters*, which are committed one step before they may vote | Voters only: a learner that has an uncommitted promotion can hold a forgotten vote, and no report names it. All learners: a dead one blocks a recovery for ever |
| What remains of a removed replica? | A durable tombstone | Nothing: two former members with an old map and one stale replica would start a new epoch, although no disk was lost |
| Split | Both shards keep the same key prefix and own a range of it | A copy takes 210 s for 20 GB at the snapshot rate |
| A follower that skips the split by snapshot | Gets an empty child in its parent's condition | A `lost` child, which waits for a dead voter, and starts an epoch when another node reboots |

## What the simulation found

The first version passed 400 seeds and failed 24 of 4,000. Some of those were faults of the test's controller.

| Symptom | Cause | Fix |
|---|---|---|
| An epoch began with no disk lost | A learner installed a snapshot old enough to name it as the only voter, rebooted, and recovered alone | The newest known configuration is durable |
| The same | One marker for "may have forgotten its children" merged an old loss with a later reboot | One fence term for each |
| The same | A delayed heartbeat response of a destroyed learner got its empty successor promoted | A learner must acknowledge the entry that added it |
| The same | An empty parent did not block the creation of its child | It does, unless it is `lost` |
| **Entries lost without a new epoch**, 1 of 20,000 seeds | The next voters left the joint configuration, committed, and lost their majority. The previous voters never heard of it, and the rule asked for a lost majority of both sets | Either set suffices |
| Replicas with different ranges | After a forced recovery from nothing, each kept the range of its own map | That recovery installs an empty snapshot, which the others fetch |
| Two groups with one version | Two recoveries in the same second that did not know of each other | A generation's first term has a random part |
| Two single voters that ignored each other for ever | They recovered from different losses, and led the same term | A leader that hears another in its term starts the next one |
| A stall of 615 ms when all three voters moved | The second learner's fence interrupted the election that the first had caused | A candidate campaigns again: 35 ms |
| A survey that never ended, in the node simulator | A new voter was wiped before the map listed it as a member, and no leader could invite it | A peer's later configuration creates the replica |

One fix was wrong. To get past an orphan that blocked a new learner, learners were exempted from waiting for an
ancestor's split. Then 5 of 16,000 seeds began an epoch: a node that lagged two splits behind got the middle shard as a
learner, so it never created the grandchild in which it was a voter. The exemption is gone, and the controller retires
orphans.

Seeds 0 to 19,999 passed before the shared term and the endless survey were found, and 36,000 to 43,999 pass with every fix.

## Do the checks catch faults?

Each fault was injected by itself, and run on 1,000 seeds with moves and splits, and on the scripted scenarios.

| Injected fault | Failing seeds | Caught by a scenario |
|---|---|---|
| Ignore the next voters' majority | 776 | Yes |
| Skip the joint configuration | 610 | Yes |
| Promote a learner that is not current | 182 | Yes |
| Append a configuration before the previous one commits | 1 | Yes |
| Adopt a stale target | 0 | Yes |
| Destroy a replica on any configuration without it | 735 | Yes |
| Start a new replica as intact | 148 | Yes |
| Forget tombstones at a restart | 0 | Yes |
| Forget the newest known configuration at a restart | 0 | Yes, one that was added for it |
| Replay the WAL updates of an earlier replica | 1 | |
| Let the only voter lead before its term is durable | 16 | |
| Survey without the configurations that reports name | 1 | |
| Need a lost majority of both joint sets for an epoch | 0 | Yes, one that was added for it |
| Let a recovering voter proceed with a quorum's answers | 0 | Yes, one that was added for it |
| Start a child as intact after a recovery | 3 | Yes |
| Forget the fences at a restart | 0 | Yes |
| Install a snapshot over an unapplied split | 2 | Yes, after it was made stricter |
| Create no child for a skipped split | 36 | Yes |
| Complete a read during a split | 5 | Yes |
| Delete the shared state when one shard is removed | 307 | Yes |
| Enter the joint configuration without naming the next voters first | **0** | **No** |
| Append a configuration before committing an entry of the term | **0** | **No** |
| Keep old reports when a survey learns of a newer configuration | **0** | **No** |
| Let an empty, intact replica campaign | **0** | **No** |

The last four need several particular delays at once, and their guards rest on reasoning alone.

## A backup from before a split

At first such a backup restored the whole range, and the children were retired even if they had lost nothing. `restore`
refused it only if the node's `cluster.toml` knew of the split, and that file is usually the one from bootstrap. So the
documented procedure could destroy a healthy shard.

| Option | Verdict |
|---|---|
| Restore each half by filtering keys | A split also divides the outbox and the watermarks, and the leader's log could replay the split onto the narrow state |
| `restore` fetches the current map | It runs on a node, which has no operator's certificate, and the surviving nodes may be stopped |
| The parent drops the range of a surviving child | Both would serve it until the controller decides, and only the controller can tell whether the child survived |
| **The recovery waits** (chosen) | A new epoch needs a map that the controller has confirmed, and a log that ends before a known split needs an operator |

The cost is that a shard which has lost a majority of its disks also waits for the controller. The random test's operator
now forces such recoveries, and asserts that they occur only in the seeds that may lose data.

## A child's first election

The test that a split keeps its connections open failed once on a loaded machine, with one login too many. I first blamed the
client's 600 ms pong timeout, and meant to lengthen it for the test. Printing the reasons showed a redirect instead: a child
has no leader until a follower has stored the split too, and after 400 ms without a leader a replica redirects the devices
that are sending. Every other replica lacks a leader as well, so that only caused logins. A replica that comes from a split now
waits 2 s longer. With 40 copies of the unchanged test on 4 busy cores, 9 of 160 runs failed before, and 0 of 240 after.
The cost is a failover that is up to 2 s slower for a node that is cut off during the split itself.

The first failure recorded no reason for its disconnection, and its log shows each child elected within 30 ms. It has the same
message as the reproduced ones, and a child is available only after its first commit, which the log does not show. So the same
cause is likely, but not proven. The test's devices now print the reason.
