# Open bugs of the relay

[known-issues.md](../docs/known-issues.md) describes these for users. Each bug of the first two tables has a test, and those [of the third section](#without-a-test) have none that is expected to fail.

Each test asserts the promise, and `#[should_panic]` names that one assertion, so a failure of its set-up fails the suite. A fix makes
the test fail too: remove the attribute then. `cargo test --workspace known_issues` runs them.

Models found all of these. "Tester" is an independent model on real processes, "review" a model that read the code, and "seeds" the simulator.

## A recovery lacks the evidence

A disk cannot show that it is old. For each bug, two runs that need different results look the same to every running node.
[old-disks.md](old-disks.md) has those runs, and the tests that the other result broke when it was built.

| Bug | Found by | Cause | Test |
|---|---|---|---|
| A disk that is reverted with its sync counter votes, and entries are lost in the same epoch | Review | The voter that has them is silent, and [no running peer](peers-as-sync-counter.md) has heard of a later write. Narrowed; the rest is impossible, and an attempt failed | `voter_that_is_reverted_with_its_sync_counter_loses_no_entry_silently` |
| All voters reboot with old disks, and keep the epoch | Review | Without such a peer, that equals a power loss until a witness connects. Narrowed; the rest is impossible, and an attempt failed | `voters_that_all_reboot_with_old_disks_start_a_new_epoch` |
| Such disks repeat a term, up to 1 in 4,096 | Seeds | Only a random part can separate the two elections. Impossible to exclude | `reverted_disks_that_draw_the_same_number_repeat_no_term` |
| Disks that are mounted late count as lost, unless the machines reboot again | Tester | They look like old images. Impossible, and [an attempt failed](late-mounted-disks.md) | `disks_that_are_mounted_before_a_restart_keep_the_epoch` |
| Former or reinstalled nodes serve as a second cluster. If they were removed and exit, `status` shows no conflict | Tester | Their map lacks the current nodes, so [their inputs equal a new cluster's](second-cluster-is-undetectable.md) | `nodes_that_are_bootstrapped_again_acknowledge_nothing_that_the_cluster_lacks` |
| One dead and one rebooted replica stop a shard | Tester | The dead one may have the only copy of a send. Impossible, and an attempt failed | `shard_serves_with_one_dead_and_one_rebooted_replica` |
| After a total power loss, one dead node of the controller stops every shard | Review | The same for the controller, which must confirm each rebooted majority. Impossible, and an attempt failed | `shard_serves_after_a_power_loss_while_the_controller_waits` |

## Others

| Bug | Found by | Cause | Test |
|---|---|---|---|
| Lowering the retention leaves envelopes from before feature version 3 for up to 1% of the old one | Tester | [Proof](lowered-retention.md#envelopes-from-before-the-upgrade): an old and a recent envelope leave the same state | `lowered_retention_applies_to_the_envelopes_from_before_the_upgrade_is_finalized` |
| A token that was used under 0.1.0 works again after a jump of all clocks | Review | [Proof](token-reuse-after-a-clock-jump.md): the jump reclaimed its record, and nothing tells it from an unused one | `token_that_was_used_before_the_upgrade_stays_used_after_a_clock_jump` |
| A silent node that proxies a connection stalls its device for up to 170 s | Tester | The standby knows only the node at the connection's end. [An attempt](silent-proxy.md) that named the proxy too left 13 of 54 receivers stalled, instead of 19. Impossible if both connections share the proxy | `standby_takes_over_from_a_silent_node_that_proxies_the_connection` |
| A [superseded child](superseded-child-kept-serving.md#what-remains) whose majority is cut off serves on, and `recover-shard` fails | Tester | Narrowed. Impossible: those nodes get no message, as in a partition without a recovery, in which they must serve | `child_that_is_cut_off_stops_once_its_parent_has_recovered_its_range` |
| After a split in one of two histories, the envelopes of the side that `--keep` drops are not delivered | Review | [Proof](forced-recovery-after-forked-split.md#what-remains) if their sender has sent since: they would arrive out of order. The rest was not built | `envelopes_of_the_history_that_is_not_kept_are_delivered` |
| A recovery from an outdated replica, or a salvage, reverts suspensions and deletions | Review | Not attempted. Only `restore` reads the [workstation's record](account-changes-after-a-restore.md), and no node can | `deletion_outlasts_a_recovery_from_a_replica_that_lacks_it` |
| `check-restart` approves a second node after a silent one that it had approved returns | Review | Not attempted. Only the approved node holds its reservation, and one that is silent holds none | `approval_of_a_silent_node_outlasts_its_return` |
| A disk that fills in the moment before the store creates its next journal ends the node | Review | Attempted: [a probe](flush-without-space.md#the-next-journal) covers only a lasting lack of space, since fjall's worker creates the file | `commit_waits_if_the_disk_fills_just_before_the_next_journal_is_created` |
| A disk below the threshold for shedding delays a send by one read of a record | Seeds | A lower threshold would evict a node that merely has an older disk. 7 of 240 simulated [slow disks](slow-machines.md#slow-disks) miss the latency bound | `disk_below_the_threshold_for_shedding_delays_no_delivery` |
| A forced recovery waits 330 s for the ticket of a dead holder | Seeds | [Intended](availability-targets.md#seeds-that-fail-on-liveness): an earlier recovery could lose acknowledged data | `forced_recovery_completes_although_the_holder_of_a_ticket_is_dead` |

A test on real processes repeats its trigger up to five times if a stall of the machine could hide the bug once.

## Without a test

| Bug | Found by | Why it has none |
|---|---|---|
| A restore supersedes a [node that was added after the backup](restore-superseded-an-added-node.md), if that node's disk is old too | Review | An old disk proves no later write, so there is no result to assert |
| After a fork, `recover-shard` delivers only one history, and `--keep parent` also supersedes an intact child | Tester | Delivering both is a merge of mailboxes, which has no interface to test |
| A fork from before a child's last 1,024 leaders is taken for an ancestor | Review | Not reproduced: it needs that many elections on real processes |
| Shards that moved after the backup stay empty, if no node answered `restore` and the backup is unreadable later | Review | No running node can reach a copy, so there is no result to assert |
| A recorded deletion returns from a restore as a suspension, until the operator confirms it | Tester | That is [intended](restore-and-fork-decisions.md), since a move can equal a test. Its expected failure was deleted with that decision |
| A restore repeats the account changes of a test cluster that had the original's addresses | Review | Its commands [equal the original's](account-changes-after-a-restore.md#a-move-or-a-test), so there is no result to assert |
| A node that was not restored serves a suspended account until a restored one reaches it | Review | It cannot know of the change before that message |
| On a disk that another program has filled, trims may free nothing; on one that is too small, a snapshot is repeated | Review | No test was written. The first depends on the moment at which the disk fills, and the second has no space for any right result |
| Forked maps are merged case by case | Seeds | The [scans](seed-scans.md) showed no fault in this code, but [seed 810027772](#two-histories-of-the-controller-wait-for-each-other) may be one |
| An [image of a lost history](image-of-a-lost-history.md#cost-and-limits) wins by its term, if the rollback had no reboot or also set the clocks back | Seeds | Nothing then orders the two histories, so there is no result to assert |
| A replaced machine that returns with an empty disk takes over from its replacement | Tester | It [equals an intended replacement](fence-by-claims.md#what-remains), so there is no result to assert |
| A partition hides the [withdrawal of a request to stop](stop-notices.md), so a node needs a restart | Review | It equals a partition from a history that still runs |
| A node that has run only 0.1.0 reports a [false conflict](downgrade-loses-bootstrap-id.md) at its upgrade, if 0.2.0 first started that cluster and no other node was downgraded | Review | It needs an earlier release's executable |
| A burst of several MB can be [repeated on a slow link](large-entry-on-slow-links.md#many-short-frames) between two nodes that share no shard | Review | Not reproduced. It needs a large cluster and shaped links, which take root |
| With most clocks wrong, devices and tokens get that time | Tester | No node has the right time, so there is no behavior to assert |
| Rate limits are per node and omit logins, monitoring is unauthenticated, credentials are irrevocable, and nodes trust each other | Review | These are missing features, without an interface to test |
| If a copy has split once and the other history twice, `status` names only one child, and omits a valid `--keep parent` | Tester | Found after the last fixes; not attempted |
| A merged `salvage` counts two directories of one node as two disks | Review | Not reproduced or attempted |
| A backup that is taken from a test cluster's directory while a node is down repeats the test's deletions, as suspensions | Tester | Found after the last fixes. A silent node [may have waiting changes](account-changes-of-other-backups.md), so that backup marks none |
| A lost replica of the controller waits for a node with another history, and the remedy of `status` does not end that | Seeds | Found too late. [Seed 810027772](#two-histories-of-the-controller-wait-for-each-other) shows it |
| A round of the event loop reads the disk once | Seeds | Undiagnosed. Seed 810037380 at a3389665 shows it on node 0, 8.8 s after its restart and a blocked disk, and just after merges and an answer with an empty group log. The trace does not name the record |
| A node with a data disk below about 450 MiB can stay low on space because of the WAL that it retains, so sends are refused | Not recorded | Seen at 260 MiB. No test was written |

No expected-failure test was written for these either. Most are latencies, which benchmarks measure and tests do not assert.

| Bug | Described in |
|---|---|
| The p99 exceeds its target while a machine fails or is throttled | [availability-targets](availability-targets.md), [load-targets](load-targets.md) |
| The devices of several nodes with full links bear the whole shortage | [full-links](full-links.md) |
| A shard waits while two of its three nodes are too slow to follow | [load-following](load-following.md) |
| A node that slows down abruptly delays its shards for seconds | [load-following](load-following.md) |
| A node that gets a tenth of a core in short slices stays saturated | [known-issues.md](../docs/known-issues.md#latency) |
| Devices move although all nodes slow down together | [known-issues.md](../docs/known-issues.md#latency) |
| A silent path to the primary node delays an active device for 8 s | [architecture.md](../docs/architecture.md#standby-connections) |
| A learner whose slow disk was repaired takes more than 25 s to be promoted. Only a seed shows it: a scripted one took at most 14 s | [availability-targets](availability-targets.md#seeds-that-fail-on-liveness) |
| Overload, or a backlog above its budget, refuses sends despite a majority | [load.md](../docs/load.md#admission), [architecture.md](../docs/architecture.md#backlogs) |
| Before `finalize-upgrade`, the copies of group messages cause refusals on small disks | [group-copies-filled-disks](group-copies-filled-disks.md) |
| A disk's incarnation from a wrong clock, or a reused node ID, stops a node | [known-issues.md](../docs/known-issues.md#outages) |
| A crash or a change of leader loses queued wake-ups | [push.md](../docs/push.md) |
| Envelopes expire late after an outage of all replicas | [guarantees.md](../docs/guarantees.md#limits) |
| Group logs never expire, and are accepted on a low disk | [group-log.md](../docs/group-log.md#limits) |
| 128 groups with one ninth byte keep an account from sending in another | [group-log.md](../docs/group-log.md#limits) |
| 16 accounts use up a device's one-time keys | [one-time-key-claims](one-time-key-claims.md) |
| An earlier program's error after `finalize-upgrade` does not name the upgrade | [deleting-old-gates](deleting-old-gates.md#checks-with-real-programs) |
| A device of 0.1.0 is not refused, and can skip envelopes after a rollback | [deleting-old-gates](deleting-old-gates.md#recognizing-an-old-program) |
| Nothing expires while a member of a cluster of 0.1.0 has not reported | [deleting-old-gates](deleting-old-gates.md#options-for-a-map-below-version-3) |

## A small disk reached 0 bytes before its replicas were suspended

`disk_that_its_own_backlog_fills_recovers_when_the_other_replicas_trim_it` timed out once with 32 tests on four busy cores, and passed 24 repetitions. The disk of 256 MB became full with 26 MB
left, its replicas were suspended 2.6 s later, and a write of 940 KiB then waited for space for good. The other two nodes served. The budget does not count a running merge's output or the next WAL
segment, and a merge's commit queues behind a waiting checkpoint. Neither cause is confirmed. [Both, and a third](storage-targets.md#a-node-that-fills-its-own-disk), have since been fixed.

## Two histories of the controller wait for each other

Seed 810027772 at a3389665 fails on liveness. The trace confirms this sequence:

1. After a rollback of all disks, the controller recovers in a new epoch, and moves to nodes 0, 7 and 5.
2. At 18.1 s all disks are rolled back again. The controller continues from before that epoch, and moves to nodes 6, 1 and 2.
3. At 22.7 s node 5 is removed, and node 7 starts with the lost history. Nodes 0 and 5 create empty replicas for its configuration.
4. Node 7 is reverted, and from 23.5 s refuses all other nodes as recovered from a stale state. The empty replica of node 0 waits for node 7, and that of node 7 for node 0. Neither node is ready. Node 6 still leads the controller.
5. `status` gives `SilentNodes` with node 5 and no stopped node nine times, and never names `discard-history` for node 7. Following it changes nothing.

Inferred: the silent node 5 takes precedence over the conflict between node 7 and the nodes that answer. Undiagnosed: why node 7 still lists node 5 after that node has stopped, and why node 0
keeps a replica that it reports as unlisted. Discarding the history of node 7 was not tried.
