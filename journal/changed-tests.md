# Tests that were changed after they failed

Such a test must stay as strict, and someone other than the change's author checks that. These verdicts come from reading
the changes. Only the tests of `ruvo-history`, the replacement of the authority and the last three rows were also run.

| Test | Change | As strict |
|---|---|---|
| Mutual removal of admins | 055b848 | Yes, for the changed rule |
| Termination of merges | Before 8715de0 | No. Now restored |
| Links that a restored relay lost | 594ee41 | **No** |
| Sync loop of `tests/convergence` | b7ebe0b | Yes, except for one round |
| Node with a certificate of another authority | 573d16d | Yes |
| Proxying behind HAProxy | 2b281a4 | Yes |
| Peer bound at 3,000 nodes | Before 1fce9c4 | **No** |
| Replacement of the authority | Before 573d16d | No. Now stricter |
| Error for an invalid host | 064ba09 | Yes |
| Fault budget after a bootstrap | 5d4cf99 | Yes, for the changed rule |
| Delayed clock readings | 8ba7c3d | Yes |
| Relayed messages in the routing tests | c7d672c | Yes |
| Setup of the simulator's data-loss seeds | 4073953, 4fdbeb9 | Yes |
| Paused node and later changes | Before 2114cee | Yes |
| Expiry under load | See its section | Yes for the injected fault, by its author's experiment |
| `promise-check`: blocked accounts, private gaps and `flush` | [Its journal](final-promise-check.md#where-the-check-was-wrong); 0f5292a, 77fa644 | Yes, for what the documents promise |

## Mutual removal

The old result, that both admins are out, is [no longer the rule](admin-ranks.md). The replacement still compares exact
members and texts in every order, and also checks a voided removal. Two new tests cover the removal of an earlier admin:
its author's device refuses it, and a forged one has no effect. No test was removed from `crates/ruvo/tests/device`.

## Termination of merges

The committed test allowed two merges. The version that failed is not in git. On the test's own histories one merge is
enough, in all 32,000 cases of 8,000 seeds, so the second could only hide a merge without effect. The bound there is now 1.

A second merge is real: 18 of 40,000 cases from `graph_generator.rs` need it, and none needs a third. The test now also
runs those graphs with a bound of 2, and seed 83 reaches it.

## Lost links

The assertions are the same, but the added catch-up removes a case: a relay restore directly after a revocation. The test
demanded no gap there, which was wrong, since the revoked device's last message may be lost and `docs/device.md` keeps
such a gap. But the case's other assertions were right, and this test no longer makes them: the link returns, the message
arrives, and the revocation holds.

To do: run both variants, and expect a gap in the one without the catch-up.

## Sync loop

The old loop ran until 5 consecutive rounds had no recovery, for up to the timeout. The new one stops expiry and runs
exactly 6. The checks of the result are the same. After a recovery that is no more rounds than before, and a late recovery
no longer earns more. If the first round has none, it is one round more. Envelopes of the last 4 s of the faults no longer
expire during these rounds.

## Certificate of another authority

Only the foreign node trusts the second authority, which it needs in order to start. Its file is unlinked first, so the
others' trust is unchanged. All four assertions remain, including node 0's `invalid peer certificate`.

## Proxying

The assertion, that some connection is proxied, is the same. `balance first` makes its precondition certain: the devices
of shards with another leader must be proxied. Only one node at a time now accepts connections. The shipped `roundrobin`
remains in the configuration of the other test, which routes by server name.

## Peer bound

The bound rose from 10 to 14, which is the measured result, so it only detects a regression. The trade-off is sound and
documented: a strict limit left one node with 7.29 times the mean ([controller](controller.md#placement)). But 14 applies
to every size, although 300 nodes ended with 10, and this test does not check the documented rule that a node exceeds 10
peers only for a repair or an imbalance above 30%.

To do: assert that rule for each move, or keep 10 for the sizes that meet it.

Both open items were then changed as proposed: the lost-link test runs with and without the catch-up, and the peer bound is
10 up to 300 nodes.

## Replacement of the authority

Neither the version that failed nor its failure is recorded. So the committed test was run with three faults injected into
the reload, on nodes that kept their peer connections as they did then. It missed two.

| Fault | Committed test | Now |
|---|---|---|
| The device listener keeps its certificate | Fails | Fails |
| The peer and admin listeners keep trusting the old authority | **Passes** | Fails |
| A node keeps dialing with its old certificate | **Passes** | Fails |

It now also asserts that all three nodes refuse the old operator certificate and accept the new one, and that the cluster is
healthy before any node restarts.

## Invalid host

d46ea81 reworded the error, and the test still quoted the old text. It has the same input, still demands a failure, and
quotes more of the new text than it did of the old.

## Fault budget after a bootstrap

A bootstrapped replica now starts as after a reboot, so both simulations count it as rebooted until it first recovers. No
assertion changed. A wiped disk in that interval counts as a fault of the majority, which may start an epoch, as it does
after any reboot. That is a real change of the product, not only of the test, but it is confined to a cluster's first moments.

## Delayed clock readings

This test had not failed: its author found that the seed passed even without the fix. The unit test that replaces it
expects an upper bound of 10,500 ms, where the code without the fix gives 9,400. It does not cover the caller, which only the
simulator's random seeds do.

## Relayed messages in the routing tests

At a load average of 270, one node's status query timed out, and the test panicked on the missing status before its assertion. The
query is now repeated. The assertions are the same. A node that never answers still fails the test where its count is needed.

In the same run, `expiry_hot_accounts_and_slow_readers_have_no_violations` had one undelivered envelope and no violation. Its
retention is 4 s, and the benchmark also counts as undelivered an envelope that expires while its device reconnects. The machine stalled
other runs for 10 s then, and pausing one generator for 8 s gives the same result, with 4 envelopes. See
[expiry under load](#expiry-under-load).

## The setup of the simulator's data-loss seeds

Five of seeds 200,000 to 229,999 failed with an unknown account. All five roll back a majority of disks, and assume that the
accounts are older than the first disk image, which was taken after a fixed 4 s. A new shard now waits for the controller's
confirmation, up to 2.5 s there, so in each of them a device signed up at 4.1 to 4.5 s, and the rollback rightly lost its account.
Nothing promises a sign-up within 4 s. These seeds now wait until every sign-up and initial link is confirmed, plus 1 s for the
followers, and fail if that takes 25 s. No check changed, and the trace hashes of 12 seeds of other severities stayed equal.

**Review: the test was wrong, and no failure hides a loss.** Seeds 230,000 to 239,999 had four more such failures. The traces do not
show which image a rollback restored, so all nine were rerun at 211e056 with that logged, and failed at the same virtual times.
In each, all three replicas of the account's shard ended on an image without the account.

| Seed | Sign-up reaches a node (s) | Newest of the three restored images (s) |
|---|---|---|
| 200554 | 3.929 | 4.000 |
| 203545 | 4.067 | 4.000 |
| 204914 | 4.439 | 4.000 |
| 206907 | 4.143 | 4.000 |
| 211487 | 4.271 | 4.000 |
| 234224 | 4.228 | 4.000 |
| 238737 | 4.651 | 4.228 |
| 238855 | 4.549 | 4.565 |
| 239952 | 4.300 | 4.000 |

The times alone do not explain two seeds, so their images were searched, with later images as the positive control. In 200554 no image
has the account's ID, and its entry was first applied at 4.017 s. In 238855 the account is entry 8, which was committed at 4.563 s
without the follower whose image is the newest. That image lacks the entry, and the recovery kept its log up to entry 7.

The nine seeds pass now, which proves little, since the change alters their schedules. All 23 injected bugs are still caught
within 200 seeds, two of them by a single seed. As before, no seed checks an account that a rollback removes. The data-loss seeds no
longer inject faults during a slow sign-up, which they did only by accident; the other severities still do.

## A child's first election

211e056 changed the product and none of the test's assertions. It puts `unavailable_since` up to 2 s in the future. Review, by reading
every use: **no panic and no wrong answer.** Each use either tests for `None` or compares the time with `since` plus a timeout, and none
subtracts. `update_replica_status` runs right after the assignment, and clears it once the replica is current and has a leader.
A leaderless replica now admits logins for longer, but they, mailbox checks and queries still wait for a read-index check.
Its devices are redirected after 2.4 s if they are sending and 3.5 s otherwise, instead of 0.4 and 1.5 s.

## Paused node and later changes

`paused_node_does_not_revert_later_changes` was edited after it failed, to log in anew for each request. With the node attaching no
fence to a request, which disables the fix, it fails 5 of 5 runs, each time because the block is reverted. With the fix it passes 3 of 3.
It does not cover two requests of one login that overtake each other.

## Expiry under load

`undelivered_count` includes an envelope that expires for an online device, so asserting 0 with a retention of 4 s was a speed target.
Removing the assertion alone would be weaker: the checker accepts a stalled delivery whose envelopes then expire. Three tests replace it:

- The same workload, with every other assertion.
- The same workload without expiry, which asserts 0 undelivered envelopes and 0 resyncs.
- `delivery_continues_after_a_resync`, in which a connection must receive later envelopes without a `CheckMailbox`.

| Experiment | Old assertion | Now |
|---|---|---|
| One generator is paused for 11 s | **Fails**: 68 undelivered, no violation | Passes |
| Injected fault: no live delivery on a connection after its resync | Fails: 415 undelivered, no violation | The third test fails |

All three pass on 2 cores. They would miss a delivery that stalls only under load and only with expiry, if its envelopes then expire and
the device is told so. Asserting that needs a benchmark that counts expired envelopes separately.

A second reader, who did not write these three tests, accepted the replacement with that limit.

## Verdicts on the following sections

These come from reading each change, by a model that wrote none of them. No fault was injected.

| Section | As strict |
|---|---|
| Recovery without a timeout | Yes for `reinstallation.rs`. No won election is stricter than no leader after 2 s. The random faults were not read |
| The device simulator's oracle | Yes where a row says so, and for links, syncs and holds. The other rows are exemptions that are limited to their causes. `is_untraceable` is wider than its reason: it also applies if the relay's backup had the operation |
| Orders of operations | Yes. It is exhaustive again |
| The relay simulator with replaced nodes | Yes for the time, which may only be early, and for `OtherBootstrap`, whose wipe the durability oracle judges. The other rows were not read |
| Tests that predate holds | Yes for the changed rules, with two losses. `convergence` no longer kills an online `send` to a group. Random pruning compares no digest where pruning has ended a wait for a content |
| Removal of a blocked admin, and two conflict tests | Yes. They are new, and assert their results |
| Intermediate node | Yes for the faults. It no longer detects a slow return to the grid, below its timeout |
| A range has one history again | **Weaker**, only for ranges that lost a majority. Nothing requires such a risk to end before the seed does |
| A held operation is no supply | Yes. `dead_end` still reports an unsent operation without a hold |
| The same virtual time | Yes, stricter |
| Results that no device can know | Yes. Each exemption needs its cause in the record. The row on `wrong_failure` was not read |
| Confirmed reboots | Yes for `fork_shard` and the watermarks. The other rows were not read |
| The relay simulator after a loss | Yes for `DeviceSuperseded`, `Unauthenticated` and the liveness timeout, since the commands are finitely many. The other rows were not read |
| A second cluster in the simulator | **Weaker**, by two limits that the documents state |

A third model read the relay's remaining and later sections, and wrote none of them.

| Section | As strict |
|---|---|
| Recovery without a timeout: the random faults | Stricter. They force fewer recoveries |
| The relay simulator after a loss: removed nodes, the end of a risk, positions and the operator | Stricter, as stated |
| The advice to discard, one history again, and a second cluster | They were not. [Narrowed](recovery-review.md#the-oracles-exemptions) since |
| A restore in place after a relay restore | Yes. Both cases keep the assertions |
| An image of a lost history with a higher term | Weaker, for a documented limit, and only after an earlier risk |
| Rollbacks without positions | Stricter. The relabelled resync still needs a risk |
| Child IDs and removals in forks of the map | Yes. `validate` checks that the new ID is unused, and the gossip test now asserts the removal |
| A failed sync of each file | Stricter. It keeps the 200 indexes, and each kind of file gets the whole check. It was also run |
| A discarded voter that has left its history | **No.** It also excused a voter whose complete log a stale recovery had replaced. Now the other voters with every committed entry must be a majority, and its seed passes |
| A recovered epoch that only a stop has shown | Yes. The stop has the same evidence as a login |

That model made these changes itself.

| Check | Change | Reason |
|---|---|---|
| `RolledBack` without a loss | Accepted for a cloned device after a new epoch, if the shard has an incarnation that this store replaced | In seed 4184380 of d914177, the replaced clone logged in first |
| An outdated controller | Weaker: it also starts a risk if its majority is from machine snapshots, and its row lacks a majority of the current voters | In seed 5066450 of 39a9c53, it confirmed an epoch while those voters were paused. It cannot know that it is outdated. Earlier sends must still survive |
| The checker's gaps | Only a later operation of the same epoch bounds the gap of a missing one | A fork delivered it, and the earlier one then expired in the surviving history |
| Three tests of an unfinalized upgrade | Stricter: they call `finalize_upgrade` once | The command waits for the nodes' reports |

A fourth model read those and the relay's later changes, and wrote none of them.

| Change | As strict as a design permits |
|---|---|
| `RolledBack` without a loss | **No.** One epoch excused it for the rest of the seed, although only an epoch's first login may have any incarnation. Now the store must have had no `Welcome` in the latest epoch. Both seeds reach that stop and pass |
| An outdated controller on machine snapshots | **No.** Its map listed the paused voters, and it never asked them. That is fault 30, now [fixed](recovery-authority.md#a-controller-on-machine-snapshots). The exemption remains only if the map's nodes include no majority of intact voters |
| The checker's gaps | **No.** It excused a skipped operation after any epoch, also where no fork was possible, and if the new epoch delivered the successor again. Both are losses now, and its test has them |
| Three tests of an unfinalized upgrade | Yes, stricter |
| The operator restarts a member that has exited for a removal (8441ecf) | **No.** It also hid a false removal with one damaged disk, where no map forks. It now needs a seed that damages several disks |
| The discard of a voter without the committed entries | Yes for data, which must now survive the discard. Injected damage to any node before the catch-up still counts as a lost majority |

One of its own changes widens a check. The latest epoch for `RolledBack` now comes from the replicas, not
from the devices. In seed 6147448 of 0f9d066, the stop came 34 ms after the epoch had started, before any device had seen that.

A fifth model read that change and the one for discards, and wrote neither. Its own changes only remove exemptions. With them,
seeds 6147448 and 6140127 pass on 0f9d066.

| Change | As strict as a design permits |
|---|---|
| The latest epoch comes from the replicas (af5818a) | Yes: a clone's login can commit without any device getting a `Welcome`. But the exemption was wider than described above. It read the incarnation's epoch, which each new incarnation resets, so a store that had logged in during that epoch was excused again. It now reads the epoch of the store's last `Welcome`. No test or known seed reaches the difference |
| The discard of a voter without the committed entries (b75a270) | **No.** `has_lost_majority` is never reset. In a range that had recovered from such a loss, the permitted discard started a risk, which then excused the discard of the last complete log. That fails now, and has a test. In such a range the ledger still excuses every send before the latest risk, and the risk still suspends the checks for a second history and a destroyed replica |

## Recovery without a timeout

These asserted behavior that [recovery-authority.md](recovery-authority.md) removed. The tests in `reinstallation.rs` now
run `recover-shard controller`, and count elections instead of sleeping. A parent that is bootstrapped again must now
leave its child intact, where it retired it. The random faults force a recovery only for a lost split or empty logs.

## The device simulator's oracle

| Change | Reason |
|---|---|
| Users complete pending links before the last round of repairs, and so give up a device that was revoked meanwhile | They kept using it, and its `device_revoked` counted as `dead_end` |
| A failure ends when every device that reported it has withdrawn it, if the operation was acknowledged or was in a restored outbox. All addressees must then show it | A concurrent removal can spare an operation, and a backup cannot know what the other copy uploaded |
| `display_order` accepts a message from a restored outbox after one that the backup lacks, if the relay may have lost envelopes | If the first copy is lost, no device knows its time |
| It also accepts that message after one from the same outbox that the first copy of the store got acknowledged, and also if each recipient of its first copy has lost a store | Its recipient may have only the later message's first copy. Dating the reissue at the backup would keep the order, but would place a message that was never sent far up in the history |
| `failed_but_shown` and the comparison with other devices exempt a former member for a message that a removal of its author voided, if both removals preceded the failure | The confirmation may follow that member's own removal, and sending it would reveal later changes of members. The sender is told of the failure |
| `wrong_failure` accepts the failure of an operation in a restored outbox whose author has lost its role between its creation and its failure, unless another device certainly has the first copy | The only copy can no longer be sent, so its failure is true. `failed_but_shown` still applies |
| `not_cancellable` is accepted for any operation that was created before a relay restore. Before, that was any change of members in such a seed, and no message | Sync can return a message whose acknowledgement the restore lost |
| `display_order` also accepts that order while the conversation shows a gap | The first copy, which restores the order, is then still missing |
| An acknowledged operation that a restored outbox holds until the end counts as lost if every other copy may be | Its device cannot supply it. `endless_hold` still applies |
| Stricter: `wrong_failure` covers held operations, edits, deletes, and acknowledged adds and promotions | A voided add passed because it was reported as failed |
| Stricter: `wrong_failure` covers acknowledged removals and demotions | Their failure was always accepted |
| Stricter: `endless_hold` | A hold always has a gap, so `dead_end` could not report it |
| Stricter: an account's gap must close also after blocks and expiry | It was checked only without any loss |
| A new member must show conversation state that raced with its add only once all devices are online | Neither the writer nor the admin had the other's operation, so nothing that the member has received shows it |
| An operation does not bind if its device was restored in place and the relay was restored before the next login. A message that one device displays must still reach all | No store and no shard differs from a run without the operation, in which `false_gap` forbids a gap |
| A successful sync acknowledges each operation that is not held | Other operations than messages counted as unsent while any group had a hold |
| An unsent operation needs a visible hold instead of a gap, and no hold may last unless a member has lost a store. `divergence` allows for a held operation's local effect | After a lost admin device, the only other member cannot confirm its own membership, although it has supplied every message |

## Orders of operations with two-step removals

Confirmations made one case of `check_every_order` 9 operations long, and it sampled 5,000 orders for a while. It runs all
362,880 again, on all cores. The merge tests then take 78 s of CPU time.

## The relay simulator with replaced nodes

| Change | Reason |
|---|---|
| `Welcome` may have an early time, never a late one, if its node has heard from fewer than two peers since its start | Of two clocks, a node cannot tell which is wrong |
| A node may exit with `OtherBootstrap` if several disks are damaged. Its disk is then wiped, which must put no range at risk | An old image can be from another bootstrap than the map's file |
| The operator reads only the maps of members, replaces the map's file on discarded nodes, and starts an empty machine for a node whose removal was lost | Without those steps, the seed waited for something that only an operator can do |
| Stricter: after a loss, a recipient's result may only have an older device list version | It accepted any result |
| Tests of splits expect the child's ID that follows from its range | IDs are no longer consecutive |

## Tests that predate holds and the gaps of pruning

| Test | Why it failed | Now |
|---|---|---|
| Both `convergence` tests | They run one device at a time, so nobody could answer while `send` waited for a hold, which was correct | A group operation is stored offline, and a sync follows. Operations may stay pending only during a hold, and none at the end |
| `any_device_registers_an_account_that_a_restored_relay_lost` | The restore may have lost a member's leaving, and no member could answer | It asserts the hold and releases it |
| `paused_node_does_not_revert_later_changes` | It compared the whole response, which gained the log of ended blocks | It compares the blocked accounts |
| `random_pruning_changes_no_digest_vector_or_gap` | At seed 26, the unpruned device awaits a content, and pruning now ends that wait | Such a conversation must have fewer buffered operations instead. The linked device also syncs with the unpruned one |
| `pruning_frees_disk_space_and_keeps_the_digest_through_an_audit_and_a_link` | It expected no gap on a new device that lacked 3,000 messages | It expects the gap, and then the messages |
| Two tests of inherited pruning | They asserted the silent loss | `pruning_of_any_supplier_is_a_gap_until_the_contents_arrive_or_are_pruned` |

## Removal of a blocked admin

The new test assumed that this removal is held. It is not, because its pending first step already ends the admin's role. The test
now uploads it directly, with the same assertions on members and texts.

## Intermediate node of the routing tests

`find_intermediate_node` assumed that the first 20 messages take the grid. It failed in 1 of 18 runs on a loaded machine, with node 0
leading its shard. A log of `Paths` showed the cause: node 0 started before nodes 3, 4 and 5, node 6 reported 4 and 5 as unreachable,
and node 0 took direct fallback routes to both. Those last 10 s by design, and deliver everything.

The helper now waits for the preferred leader, and repeats its round until one node has relayed 20 messages in it. The threshold and
the faults are unchanged, and it still fails if the source never returns to the grid. In 36 runs it passed, once after 9.4 s; that run
had also restarted nodes 3 and 6.
## Setup of two conflict tests

Both failed on their first run. The test of a forgotten child assumed its ID, and now reads it from `split-shard`. The
test of an earlier bootstrap removed two nodes with common shards, which then had no majority; it now uses one zone.

## When the simulator's range has one history again

The oracle ended a range's risk once all replicas had one epoch and term. Six of 32,000 seeds showed that to be too early:

- Two groups had the same term by chance. They must now have the same leader too.
- A map or an old disk still had a later configuration from the lost history, which then removed a replica of the surviving one.
  The risk now lasts while a member's map may have such a configuration, and returns with an old disk that may have one.
- A child that a former quorum split off was judged alone, although the real parent still covered its range. Every replica of a
  hash now counts.
- A follower with a longer log from the lost history counted as following the new leader, until its proof started an epoch.

After a second bootstrap of other nodes, the oracle ignored a damaged node that led a new epoch, and so missed its moves. It now
takes the epoch from an undamaged voter that has caught up.

An outdated quorum was sought only in the configuration of a damaged disk. A lagging replica can also win the vote of a former
voter that was reverted to a snapshot, so its configuration counts too.
## A held operation is no supply

The device simulator's `not_supplied` counted a device as a supplier of a message that was held in its own restored outbox, or whose
text its held delete had erased. Sending either would break the hold. `endless_hold` still judges whether that hold may last.

The history's reference model no longer awaits the content of a message with a candidate edit, which is the changed rule.

## An operation and a backup at the same virtual time

The device simulator compared times, so it took an operation that directly preceded a backup as lost by the restore, and then
reported `wrong_members` when the restored outbox uploaded it. It now compares operation numbers, which requires that operation too.

## Results that no device can know

Each was a seed of the device simulator in which the SDK's behavior was right.

| Check | It demanded | Now |
|---|---|---|
| `silent_gap` | A gap in a direct conversation that was opened again after a relay restore and lost stores had erased all of its operations. That would need a permanent gap in every later conversation | Such a device must show a gap for unknown conversations. All other operations are required as before |
| `not_supplied` | A pruned or damaged message from a device that displays only an edit which is not for the requester | That device is no supplier |
| `silent_gap` | A removed member's voided message, because a restored outbox sent it again after a later add | Unless its author was certainly a member, a restored operation binds from its last upload |
| `false_gap` | No gap right after the daily retry had released an add, whose account has a permanent gap | Another day passes after such an add |
| `wrong_failure` | Success of a cancelled operation after a restore | It may succeed or stay cancelled |
| `unexpected_error` | Cancellation of a message that was uploaded before a relay restore | `not_cancellable` is accepted for an operation that precedes that restore. A later change of members no longer gets that exemption |
## Confirmed reboots and the simulator's recipient results

| Test | Change | Reason |
|---|---|---|
| `fork_shard` and `a_voter_that_forked_with_former_voters_supersedes_no_current_one` | They restore machine snapshots instead of rebooting with old disks, and wait longer for the fork's leader | Rebooted disks no longer fork the shard, which `former_voters_that_reboot_with_old_disks_never_lead` asserts. Without a fence, the election waits for its timeout. The assertions on conflicts are unchanged |
| `a_forced_recovery_of_a_conflicting_group_supersedes_the_other` | Stricter: it forces one replica instead of three | The others follow |
| Two tests of old watermarks in `rollbacks.rs` | They pass 1,024 branches instead of 8 and 0 | The number that is kept has grown |
| The simulator's check of recipient results | Stricter: after a loss, a result has the confirmed version or says that the account is missing. A send after the recovery must agree with the account's final state | It accepted any older version, also for later sends |

## The relay simulator after a loss

| Check | Change | Reason |
|---|---|---|
| A silent rollback | Stricter: excused only in a range in which a quorum looks current on old disks | One undetected old disk excused every range |
| An outdated quorum | Stricter: sends that completed before it must survive | It excused every loss |
| The end of a seed | Stricter: no node may report a conflict | A conflict with a node that was shut down stayed in `status` forever |
| The device list version in `Welcome` and `GetDeviceList` | Any version after the loss of a majority, and `Unauthenticated` for a later device | The best surviving copy was a learner's snapshot from before a link. Simulated devices do not give entries back |
| `DeviceSuperseded` | Accepted in a range at risk for a device without a position | With feature version 1, nothing shows the shard that it has lost the start of an incarnation |
| Idle devices | `connect` is called again once the cluster is ready | The operator's commands prolong the outage, and the documented backoff is as long as the outage |
| The severity `EpochChange` | Its operator follows `status` too | A disk that is lost while another has yet to finish its bootstrap is a lost majority of the controller, which by design needs a command |
| The liveness timeout | A command that the operator has not run before counts as progress | Each takes 3 s, and some seeds need several in a row. A repeated one does not count |
| A removed node | No longer awaited if it runs with a map of another history | The operator never noted that removal |
| A removed node, after the second review | Stricter: if it runs a replica, it must learn of its removal | The simulated network never connected to a removed node, unlike the relay's transport, so no notice had ever arrived |
| The end of a risk | Stricter: every risk must end | The old disks of removed nodes, which never start again, had kept all ranges at risk in 1 of 1,000 seeds |
| A missing position | Stricter: `Welcome` must have one, and `DeviceSuperseded` is a failure, unless the cluster started with feature version 1 | The exemption tested only the position |
| The operator of `EpochChange` | Stricter: any command but the controller's recovery is a failure | It ran every command |
| The advice to discard | Not checked for a node that was bootstrapped again | In seed 692043 of 1d3ec06, all 9 nodes were bootstrapped again and served, and 5 then got disks of the first bootstrap. Each side had majorities |

## A second cluster in the simulator

Two of 85,500 seeds failed because a majority of a former controller kept its old disks, and confirmed an epoch for a shard with one
old copy. The rules permit that controller, and it cannot know of later nodes. The oracle now puts a range at risk when such a
leader's map is from the first bootstrap, has a recorded recovery, and lacks a majority of the current voters. What was complete
before must still survive. Eight other seeds looked the same, and were the product's fault: one bootstrapped disk beside two empty
ones started a controller.

In one seed, a device used a fork that was still at feature version 1, and returned with a cursor without a position. That is the
stated limit of that version, so earlier operations for such an account are no longer required.
| The device list version in a send's result | Any version after the loss of a majority, as in `Welcome` | The same snapshot from before a link |
| The final drain | The device's later sessions subscribe too | A late proof of a rollback ended a session before its acknowledgement, and a send-only session acknowledges nothing |
| The least snapshot rate | 256 of the largest bodies a second, instead of the smallest | A transfer of 12.4 MB ran at its limit of 381 kB/s for 32 s |

## A restore in place after a relay restore

The relay now refuses the incarnation that a device has given up after a rollback, so the test's snapshot is superseded. The test
expects that and resumes it. A second case with two relay restores keeps the old steps, and both keep the assertions.
One seed reported a reused sequence after a lost majority, although the device had received `CursorAhead` for it. The check now
forgets the sequences after that resync's cursor. In another, an old image passed the sync counter that an earlier snapshot had
lowered, so the oracle now treats it as a snapshot.

## Leaving during a block

A block does not hold leaving, because every member would go on sending to the account meanwhile. The leaving thus omits a member that the
blocked admin has added. `leak` now accepts that this member sends to the account, and `wrong_members` that it lists it until the blocks have
ended, but only if the account had blocked its adder before that add.

## Verdicts on the later device sections

A model that wrote none of these changes read each. The [review](device-rules-review.md#later-changes) has the earlier verdicts and the injected faults.

| Change | As strict |
|---|---|
| Leaving during a block | **No.** An ended block, or an add after the leaving, excused a leak for good. Now narrowed |
| `deleted_text` for a lost delete | Yes. It needs a restored message whose delete was discarded before its first acknowledgement |
| `has_gap` is read last | Yes. No step of the device runs between the reads |
| A damaged header counts as a lost store | **No** for headers with a second copy, which now excuse nothing. `unknown_message` is still accepted in any conversation of that device |
| The model's `has_private_gap`; a truncated payload file | Yes, for the changed rules. Both compare exact results |
| Five damage tests delete the second copy first | Yes, their assertions are the same. Another test covers the repair from the copy |
| Restored outboxes | Yes, stricter. The scripted device now asserts that its list of blocks was answered |
| Notifications with preceding envelopes | Yes, for the changed limit, which has its own test |
| An operation that a lost removal had voided | Yes. It needs an earlier removal of the author that was later discarded, and the final observations are checked as before |
| A voided operation with a damaged header | Yes. It needs that header on the sending device, and an author whose membership is uncertain |
| A hold after an admin has lost a change of members | Yes, for the changed rule. It also applies if a relay restore lost the count |
| An add that its own account's leaving voids | **No.** It excuses a real breach of rule 2, which `guarantees.md` now states. It needs a failed add by another device of the leaving account, and ends once a device has revealed the leaving. An add that failed before its upload also suffices |
| An add after a withheld write | Yes, for the changed rule. It also asserts the hold, and after the release the adder still lacks the title, which is the case under test |
| `state_leak` during a block needs a release | Yes, stricter. Any release in that group by the adding device counts, even a later one |
| An edit of a message that had failed | Yes. It affects only `wrong_failure`, and needs a restored target that failed no later than the edit |
| A restored promotion of a former member | Yes. The promoted account's removal must overlap the restored operation |
| The model's read state covers all copies of a message | Yes, for the changed rule. It compares exact results |
| A lost change of members that a restored outbox still holds | Yes, for the same rule as the earlier exemption. The change must be acknowledged, and in no other remaining store |
| The test of returned counts sends from a member | **No.** It dropped the admin's own hold after a lost removal, which it asserts again. It no longer shows that the admin's hold can [last a day](device-simulator.md#open-failures) without a loss |

## A lost delete, and damaged headers

| Check of the device simulator | Change | Reason |
|---|---|---|
| `deleted_text` | A delete does not bind if a restore discarded it before its message was first acknowledged, from a restored outbox | The message had failed, so its delete went to no other account, and no store has it |
| `has_gap` of an observation | It is read after the state and the members | Reading those may find the damage that opens the gap |
| With `--damage-headers` only | A device with a damaged header counts as one that has lost a store, and may get `unknown_message` | The header may have been the only copy |
| With `--damage-headers` only | That now holds only for the header's conversation and lane | It hid false gaps of the whole account |

| Test | Change | Reason |
|---|---|---|
| The history model's `has_gap` | A hole in the private lane is compared as `has_private_gap` | No message is missing then |
| `open_refuses_a_truncated_payload_file` | A missing file is refused, and a truncated one is extended | Sync repairs it, as `truncated_file_is_a_gap_until_sync_supplies_it` checks |
| Three tests of damaged changes of members, and two of damaged titles | They first delete the second copy | It would repair the damage before the checked rules apply |

In 3 of 160,000 seeds, a majority was rolled back unnoticed, and one node later got an image from the history that was lost then.
Its term was higher than the leader's, so its log won the next recovery. Raft cannot tell that from a newer log of the same history.
The oracle now counts such an image as a return of the lost history, and `guarantees.md` states the limit.
## Rollbacks without positions

| Check of the relay simulator | Change | Reason |
|---|---|---|
| `DeviceSuperseded` without a clone | No longer excused | A former incarnation proves the rollback |
| `has_unverifiable_cursor` | Not set by an incarnation that started during the risk | The other history lacks that incarnation, so the device notices its return |
| The resync of a cursor with `UNVERIFIABLE_CURSOR_EPOCH` | Counts as `CursorAhead`, which needs a risk | The device asks for it after `RolledBack`, and the shard's epoch may be the same |

## Child IDs and removals in forks of the map

- A child's ID now depends on its parent's version. The controller's tests have the new constants, and
  `split_that_cannot_happen_gets_a_new_id` expects any unused ID instead of the next one.
- `change_reaches_the_subtree_of_a_removed_node_that_still_answers` removed a node that had replicas, which the controller refuses
  and a merge now reverts. It moves them first.

## Restored outboxes

- The device simulator's `display_order` no longer excuses a restored outbox whose first copy is lost.
- The scripted device's `log_in` answers the request for the list of blocks, for which the mailbox now waits.
- The reference model has the rule for restored copies, and forgeries set `min_timestamp`.
## A failed sync of each file

`failed_sync_of_any_file_loses_nothing_after_a_restart_and_a_reboot` failed under load with "no sync of /manifest failed", and lost no data.
It selected a sync by its index among all threads' syncs, so the manifest's only sync had a different index in each run, and none hit it.
It still fails each of the 200 indexes, and now also the first sync of each kind of file.

## A discarded voter that has left its history

The relay simulator's check for a discarded majority no longer counts a voter that is in a later generation and lacks committed
entries. In seed 4,276,688 that voter had 5 of 26 entries and a stale recovery's term, and the kept side had two complete logs.
## Notifications with preceding envelopes

`notification_shows_the_first_message_of_a_new_contact_device_or_group` expected `Unavailable` for a message more than 4 envelopes after its
group's creation. It now expects the text. A new test expects `Unavailable` beyond the new limit of 256.

## An operation that a lost removal had voided

A removed member that blocked the admin released a message, which the admin rightly hid. A restore then took the only copy of the
removal, so no failure was ever reported, and the oracle required the message at the earlier time too. It now requires it only after that loss.
## An add that its own account's leaving voids

In seed 4540792 of d914177, one device added an account 4 ms before another device of its account left. The leaving voided the add and
omitted that account, whose next message reached the former member before it failed. If the adding device goes offline, nothing can tell
that account. `leak` and `wrong_members` now accept this until all devices are online, only for an add that overlapped the leaving and failed.

## A voided operation with a damaged header

The oracle took the absence of a failure as proof that a possibly removed author's message had taken effect. A device that has lost the
only copy of the header cannot report that. The message is still required if its author was certainly a member.
## A recovered epoch that only a stop has shown

A replaced clone may log in after a recovered epoch. The simulator learned of that epoch only from a login, but in seed 5,169,991 the
clone's session had stopped with `EpochChanged`. That stop now counts too.

## A hold after an admin has lost a change of members

`endless_hold` assumed that two answering members can always confirm the members. In 6 seeds of 39a9c53, such as 5019941, the relay had
counted a change that its author could not get back. The oracle now accepts a hold if a listed admin may have uploaded a change of members
that was discarded, is not certain to have been delivered, and is in no final store of its account.

## An add after a withheld write

`new_member_gets_the_state_of_a_removed_account_that_its_adder_recovers_later` expected an add to be sent although a block had withheld
the title. That add is now held, so the test asserts the hold and releases it. Its other assertions are unchanged.

## An edit of a message that had failed

An edit rightly failed with its cancelled target. A later restore sent the target, so `wrong_failure` took the edit for authorized.
It now accepts the failure if a restored target had failed by then.

## The discard of a voter without the committed entries

The relay simulator permits the discard of any voter that lacks committed entries, if an undamaged voter has them all. Rules for
its generation or epoch were too narrow: in seed 6,140,127 it had only missed a move, with 18 entries against 60. Such a discard
no longer counts as a lost majority, so completed sends must survive it, and a later discard of the complete log fails.

## A risk without a fork

Seed 13,032,767 at `856ad49` reported lost sends. A leader committed a configuration and was killed, so no voter knew of that commit,
and a learner got an old disk. The oracle took the next leader, an undamaged voter with every entry, for an outdated quorum's, and
stopped following the shard. It missed the move from nodes 1, 2 and 3 to 1, 3 and 4. Nodes 1 and 4 then got old disks while node 3 had been
down since before the sends, so no disk had them, and the shard rightly started an epoch. The oracle counted one damaged voter,
and so had permitted a fault that exceeds the severity `MajorityPerShard`.

An undamaged voter whose log passes the commit index now starts no such risk. That is stricter: the range stays checked.
A model that did not write the change agrees. It compares no terms, so a long forked log can fail a seed, but excuses nothing.

## A complete log with an outdated configuration

Seed 51,001,472 at `75c19d5` reported that `status` advised discarding a surviving majority. Node 3 committed the joint configuration
of nodes 3, 1, 2 and 3, 4, 2 at index 47 and was killed. It restarted with commit index 46, so it and node 4 had every committed entry
but reported the previous configuration. Old disks then formed a second cluster on nodes 0, 1 and 2, and `status` rightly named that side.
Node 2 had been absent since before the move. The oracle permits the discard of such a voter, but it counted a log as complete
only with the latest configuration version, and so found none. `e6bdc9d`, the first suspect, left that condition unchanged.

The log of an undamaged voter in the last leader's term now counts too, if it reaches the commit index. A damaged disk or another term
may be a fork's, and still needs the version. The relay is unchanged. With this change on `75c19d5` the seed passes, and all four
ranges count as having kept their majority, so their completed sends must survive.

## A restored promotion of a former member

If its first copy is lost, a promotion from a backup rightly fails once the promoted account has left. `wrong_failure` now accepts that.

## A lost change of members that a restored outbox still holds

`endless_hold` exempts an admin that cannot get back a counted change, but took the unsealed copy in its restored outbox for that change.
It now also exempts a change that was acknowledged, is held again, and is on no other remaining device.

`hold_ends_if_counted_changes_return_after_the_relay_has_lost_its_counts` now sends from a member. The recovered admin's own message also
awaits its absent correspondent, unless both members happen to answer late enough to be witnesses, so the test failed in 3 of 8 runs.

## A lost change of members that a restored outbox has sent again

The exemption of `endless_hold` for a lost counted change ended when the restored outbox sent or cancelled its own copy, because both have one ID.
It now requires that the change was acknowledged before the restore, and was on no other remaining device when that outbox last held it.
## A voided add's exemption

`leak` and `wrong_members` excused the added account until an admin or the leaving device knew both operations. The exemption now also ends
when the adding device has synced. The reference model counts a buffered confirmation on the removed account's devices, as the merge rules do.

## Review of the reissue's exemption, the voided add's exemption and buffered confirmations

A model that wrote none of these changes reviewed them.

| Change | Verdict |
|---|---|
| `09e2492` | Less strict. It dropped the condition that the uploaded copy can have been lost, so a copy that only waited in a mailbox excused a hold. That condition is back. It is coarse, as before: any lost or restored first device meets it. The exemption is still wider in one case: the first copy returns after the outbox has sent or cancelled its own |
| `02a7eb2` | Stricter. It adds a condition to an exemption, which has one caller |
| The reference model in `9e6cb7e` | As strict: devices must still equal it exactly. But it repeats the new rule, so it could not find that the rule [hid an acknowledged message](membership-races.md#a-buffered-confirmation-of-a-removed-admin). Both now ignore a confirmation whose author is known to have lost its role |

## A fan-out that starts during the final drain

Seed 27,020,526 at `f53c724` reported `PartialFanOut`. A device sent an operation and vanished at 22.99 s, behind a segment that was
delayed by 2.9 s. The frame arrived at 24.651 s, after the outboxes had been found empty and the devices had asked for their last
`CaughtUp`. The records were checked at 24.750 s, and the last recipient, which had a backlog, gets the envelope at 24.769 s.

An operation with an unknown outcome that is first received during a drain is now optional in that round. Another round follows, which
waits for empty outboxes and requires it. Every other operation is still required in the first round. Waiting for the devices' channels
to empty would miss a delayed `Submit` between nodes. The directed test fails with the former check, and also if the shard does not forward.
## A notification whose key follows its message

`notification_shows_the_first_message_of_a_new_contact_device_or_group` once got `Silent` under load. It took the mailbox's last
envelope for the message. A sender that waits 1 s for a prekey sends the message first, so the last envelope is then the key.
With `KEY_TIMEOUT` set to 0 the test fails with `Silent` too. It now fetches the sequence that the wake-up names, as an app does, and
expects the same texts. So does the first assertion of `notification_hides_a_message_that_a_removal_in_the_mailbox_voids`.

That sequence gave `Unavailable`, although the key was in the mailbox. `fetch_notification` now also reads the following headers.

## Review of two changes of the reference model, the reissue's exemption and the next shard

A model that wrote none of these changes reviewed them.

| Change | Verdict |
|---|---|
| The reference model in `a33aa08` | As strict: devices must still equal it exactly, and 3 model tests fail without the engine's new rule. It repeats that rule, so it is no evidence that the sender's order holds |
| The reference model in `3395898` | As strict: 1 model test fails without the engine's new rule. It compares a device with its own operations, so it cannot find a former member that disagrees with the members |
| `8cfac45` | Stricter than its parent: `is_durable` is equivalent, and the exemption gains a condition. It is still wider than before `09e2492`, because `Missing` is sampled at the last hold, so a first copy that returns later still excuses a hold |
| `next_shard_*` in `f53c724` | As strict: both old cases remain, with `split_version` 0. Neither version tests the comparison of generations |

Two cases of `find_next_shard` after a forked row were found by reading, and not run. A covered row from version 0.1.0 has no
`split_version`, so it is now always skipped, even if the parent's next version created it. And a fork's own later split can also have
the parent's version plus 1, which the test's last assertion cannot tell from the parent's.

## The idle delay after a refused connection

`idle_device_backs_off_with_the_outage_until_something_waits` expected a whole idle delay after each connection that failed at once, which was
[the bug](device-session.md#removed-nodes-in-an-idle-devices-addresses). Its connections now fail after `connect_timeout`, with the same assertions.
`idle_device_shares_one_delay_among_addresses_that_refuse_connections` has lower and upper bounds for those that fail at once.

## Review of the repeated drain and of the notification tests

A model that wrote neither change read them.

| Commit | Verdict |
|---|---|
| `269877b` | As strict. An operation is late in at most one round, since only its first receipt counts, and a round with a late operation is never the last. So the last round has the former obligations, after empty outboxes. Duplicates, order and wrong recipients are checked in every round |
| `7fd44b0` | As strict. The expected texts are the same, and each must now also come with a wake-up of high priority. A wake-up for another envelope gives another text, and fails |

## Convergence after a withdrawal

Replication's `random_faults` took the first moment with all preferred leaders for the end of a run. In seed 50928, an unfit node still led
then, because its quorum had needed it until that tick, and it withdrew during the final checks. The wait now also requires that every node
is fit, within the same timeout.
A model that did not write `968d446` reviewed it. The changed test is as strict for slow failures, and fails if those share the delay too.
The new test fails without the division. There were two gaps, which `known_replicas_share_the_idle_delay_until_a_send_waits` closes:

- The new test's session never logs in, so both tests passed with the number of known replicas removed from the divisor.
- Neither test checked any longer that waiting work ends the idle delay after a connection that failed at once.

Found by reading, and not changed: an address that is both configured and a known replica counts twice, and an overloaded node that closes
a socket before `Challenge` within 500 ms gets the divided delay, like a removed one.

## Refusals beside one full disk

`shards_continue_without_one_full_disk_which_restarts_and_catches_up` asserted that no send is ever refused. At idle priority and a load
average near 100, a second node stalled (it withdrew for `slow_cpu`), the suspended replica resumed, and a send was refused. That is the
specified behavior when a quorum needs the full disk. The test now permits a refusal only if a leader has logged that it had no quorum
without that disk. Every send must still complete while the disk is full. In virtual time,
`quorum_keeps_its_space_while_another_node_withdraws_and_the_full_one_restarts` asserts at every step that the same events without a stall
lose no quorum.

## An admin whose own leaving is held

Seed 32017492 at 405a82d failed with `endless_hold`. The only admin of two groups sent a removal, which expired for every recipient, and was
then restored from an earlier backup. The relay's count shows a lost change of members and names no group, so both groups stay
held until a release. The restored outbox has that removal too, but nothing proves that it is the counted change.

`can_confirm_members` already expects this hold when an admin has lost a change, but it took the admins from the holder's own view. That
view includes pending operations, and the admin's own held leaving had removed it. The holder's account now also counts as an admin if it
has an unsent leaving or demotion of itself in that group and a device lists it as an admin at the end. The SDK is unchanged, and the seed
passes with the same trace hash.
Independent review: the exception is right, since a shard with one stalled and one full replica has no quorum with space. But it was too
wide. One `NoQuorum` line of any shard excused every refusal, even if the full node had logged it about its own blocked WAL. Each refusal
now needs such a line for its own shard, from a node with space. The exception hid no fault in 10 concurrent runs on a busy machine, none of
which had a refusal or such a line. The evidence is still the product's own verdict, which only the test in virtual time checks.

## Review of five changes to oracles and fault tests

A model that wrote none of them reviewed them.

| Change | Verdict |
|---|---|
| `1a3e0ea1` | The hold is documented behavior, so the exception is right. It was too wide: a former member's outdated view could make a demoted account an admin. Only members' views count now. Seed 32017492 still passes on `405a82d` with the same trace hash. A member with a gap can still have an outdated view |
| `b96d1a1a` | Stricter, by reading. It adds a condition within the same timeout, and changes no later check. A node that never becomes fit now fails the run |
| `c7755c14` | Right, by reading: the transport closes a link after `peer_timeout` without an answer. Seeds without latency bounds keep unlimited one-way partitions |
| `c34c4d35`, the reset | Right for a rebooted kernel, by reading, but weaker. If a firewall drops the reset, a takeover waits for its login timeout, and no seed bounds that latency |
| `c34c4d35`, `is_tolerated` | Stricter than before, but its exclusions hide an open product fault. With `--availability`, 21 of the 400 seeds from 770000 miss 100 ms, with 106 to 217 ms. In each, one machine is paused, silent, isolated, throttled or without power. Default seeds check no latency bound for those faults above three nodes, not even the 3 s of a failover |
| `forwarding_stalls.rs` | Weaker, and it hid [three product faults](node-returns.md#causes). A leadership returned in two transfers, and two faults kept a follower relaying beside a working link. They are fixed, and the test again checks both at 4 s |

## Review of the oracles of discards and holds

A model that wrote neither change reviewed both, by reading only.

| Change | Verdict |
|---|---|
| `c4697e6c` | Right for its seed, since a voter can have an entry without knowing of its commit, but slightly too wide. `has_leader_log` compares the replica's current term, not that of its entry at `commit_index`. An undamaged former leader adopts the new term before its uncommitted suffix is truncated. If that suffix reaches `commit_index`, the log counts as complete, which can excuse the discard of a needed copy, or fail the right discard of that voter. The oracle already had this fault at the latest configuration version, and now has it at earlier ones. The test's fork has another current term, so it misses the case. Open: compare the terms of the entries at `commit_index` |
| `c763afec` | Stricter: it only removes views from an exception, so it can hide no new failure. Its test of membership is the observer's own view, which is inexact in both directions. A removed account that lacks its removal still counts, with its outdated roles. A member with a held leaving does not count, which can fail a seed wrongly if no other view lists the admin. It has no directed test. Open: use `find_status`, as `is_witness` does |

## Pages that were compared before their acknowledgement

`test_pages_cover_the_history_in_both_directions` failed once, because two reads of one message differed. The later read had the state
`ACKNOWLEDGED`, and the log cut off the earlier one. `flush` waits only for the relay's acceptance, as in 571889e, so the state can change
between the reads. The test now also waits for each acknowledgement. Its assertions are unchanged.

Review: as strict, and the test assumed more than the manual promises. The cause is inferred, so a changed position is not excluded. The
test no longer reads pages while acknowledgements arrive.

A script later confirmed the cause by pausing one node until `flush` returned. With 624efec and the old test's steps, 10 of 70 runs differed, each only in
a state that was `PENDING` in the first read. None of 35 differed with the wait. With 0.2.0, whose `flush` also waits for the recipients' shards, none of 102 did.

## Killed group commands

Since holds exist, the two `convergence` tests store a group's operations offline, so no test killed an online group command.
`devices_also_converge_if_online_group_commands_are_killed` is a third scenario that does; the other two are unchanged. Seeds 1 to 3 pass,
with 24 to 48 killed sends each.

## Two exceptions that now need outside evidence

Both tests only gained an assertion. Neither workload changed.

| Test | Was excused | Now |
|---|---|---|
| `expiry_hot_accounts_and_slow_readers_have_no_violations` | Any undelivered envelope | None, unless a send or a login took 1 s. Those do not depend on deliveries, and a stall that lets an envelope expire delays them too |
| `shards_continue_without_one_full_disk_which_restarts_and_catches_up` | A refusal with a `NoQuorum` line for its shard | It also needs a stall of 200 ms, which a thread of the test measures by asking the two other nodes for their status |

On a real machine no test can drop these exceptions, since the promises themselves allow expiry after a stall, and refusals without a quorum.

## Review of the changes from 461c67b to 455b518b

An independent model reviewer read each change to an existing test, harness or oracle, and ran none. The verdicts describe
455b518b. A test that was expected to fail is compared with the promise that it asserted.

| Test | Change | Verdict |
|---|---|---|
| `failover_workload_has_no_violations` | After a failure with an unproven cause, a disk fault waits for the recovery of an earlier one | **Weaker.** A recovery of 5 to 180 s, or one that times out, no longer overlaps the next fault, and no assertion bounds it. Restored: the wait was reverted |
| `controller_from_a_backup_keeps_a_later_retention` | After a failure with an inferred cause, it forces a checkpoint on node 2 | **Weaker.** It misses the loss of a retention that the node has only in its WAL or stored map. Restored: it forces no checkpoint, and restarts node 2 alone until that has the change |
| `original_serves_after_a_replacement_that_never_joined` | Now passes, with one attempt and without the sleep of 1 to 16 s | **Weaker.** The replacement can end before its frames count, which was the bug's trigger. The simulated test waits 5 s, but runs no real node and does not restart the original. Restored: it now sleeps 2 s before `restore_original` |
| `restore_directly_after_a_revocation_keeps_it_and_reports_a_gap` | The laptop revokes itself, since revoking another device now catches up | **Weaker.** No case restores directly after one device revokes another, and the laptop's list now has the revocation. Restored as `restore_directly_after_a_revocation_of_another_device_keeps_it`, which does not require a gap, since the call catches up |
| `new_member_gets_the_abandoned_list_of_the_groups_creator` | Shares a helper in which the admin first calls `verify_accounts` | **Weaker.** The admin no longer adds an account whose list it has yet to fetch. Restored: it makes that call only if `is_device_omitted` |
| `source_that_returns_to_a_forgotten_branch_repeats_no_forward` | Now passes as `source_that_returns_to_an_evicted_branch_repeats_no_forward`, with a split, at feature version 3 | Stricter. It was weaker in one case, since the destination always wrote a checkpoint and reloaded. A third case now does neither |
| `deletion_of_an_account_outlasts_a_restore` | Now passes. It waits for the state, and adds a suspension and a resumption | **Weaker.** The deleted account may be active for 120 s, although the reported interval is about 50 ms. Stays so, since a shorter timeout would be a speed target: the test proves that the deletion is repeated, but not how soon. The original assertion needs a node that applies the changes before it serves |
| `salvage_keeps_every_envelope_that_any_disk_has` | Now passes, since one node gets all three directories | **Weaker.** Nodes that each salvage their own disk still lose envelopes that two disks have, and no test marks that as open. Restored as `salvage_on_each_node_keeps_every_envelope_that_any_disk_has`, which is expected to fail |
| `lowered_retention_applies_to_the_envelopes_of_the_open_period` | Replaced by a test of five retentions, with `ends_period` | Stricter for such readings. The late expiry before `finalize-upgrade` had lost its test, which is back as `lowered_retention_applies_to_the_envelopes_from_before_the_upgrade_is_finalized`, expected to fail |
| Simulator: feature version of a seed | 1 or 3, where it was 1 or 2 | **Weaker.** No seed runs at version 2, that of 624efec, or finalizes from it. Restored by `clusters_of_feature_version_2_keep_every_promise`, with 200 fixed seeds. `ruvo simulate` still draws only 1 or 3 |
| Simulator: `durability.rs`, `ledger.rs`, `find_remnant`, their unit tests | A lost majority excuses only earlier sends. Logs are compared by term, and the surviving history is checked beside a fork | Stricter |
| Three patches in `injected-bugs` | New context | As strict: the same faults. Nobody ran them since |
| Device simulator's oracle | Released messages must be supplemented, and two exceptions are narrower | Stricter |
| `expiry_hot_accounts_and_slow_readers_have_no_violations`, `shards_continue_without_one_full_disk_which_restarts_and_catches_up`, `command_without_a_new_operation_reports_a_held_one`, the downgrade test in `map_store.rs` | Added assertions | Stricter |
| `checkpoint_that_waits_for_space_gets_it_from_the_trims_of_stored_envelopes`, `split_waits_for_the_trims_that_its_checkpoint_needs` | Pinned to feature version 2 | As strict: they ran at that version before |
| The two backups of leaderless shards | A copy that may be incomplete must exit with code 1. A new test covers unapplied entries | As strict, for the changed rule |
| `fork_every_shard` | Waits until all current nodes listen | As strict: only the setup, within the same timeout |
| `salvaged_fork_from_before_a_split_waits_for_the_operator` | The nodes salvage their only copies without an operator | As strict, for the changed rule. `forked_splits.rs` covers a manual salvage |
| `forced_recovery_is_refused_until_the_operator_selects_a_history` | Restarts node 0, has a long checkpoint interval, and gains two variants | Stricter |
| `notice_has_no_effect_while_the_relay_has_the_account` | Deletes the backup's `account-changes.json` | As strict: it keeps its precondition |
| `leaving_ends_an_earlier_add_that_a_block_withheld`, `repeated_add_of_the_sender_makes_no_omitted_member_a_witness` | They release the leaving, which is now held | As strict, for the changed rule |
| The two expected failures of a leaving during a block | One passing test, in which a member syncs before the acknowledgement. A group of two stays expected to fail | As strict, for the changed rule |
| `only_a_member_supplies_the_group_operations_of_a_revoked_device` | The dot is reported first | As strict, for the changed rule. Without a hole or gap the operation is now refused, which the forgery tests assert |
| `only_a_member_supplies_the_group_operations_of_an_abandoned_list` | The member supplies the list too, and the stranger's operation must be dropped | As strict, for the changed rule |
| `sync_answer_keeps_the_order_of_a_third_device_across_conversations`, `answers_that_have_overtaken_an_add_end_no_hold`, `released_message_reaches_a_member_that_its_sender_did_not_know` | Now pass, and no longer accept a gap | Stricter |
| `damage_to_an_unencrypted_database_is_detected` | Now passes, and requires `corrupt_store` | Stricter |
| The four unit tests of `control/incarnations.rs`, and `original_of_a_version_without_incarnations_is_fenced` | Simulated tests replace them, and the number is in the WAL | As strict, for the changed design |
| Former expected failures: two operators' restarts, a postponed split, a large entry, a refused push token, an omitted value, a voided add | Now pass, with more assertions | Stricter |
| Former expected failures: the admin port, a restore after moves, a cancelled wake-up, a backup's failure reason, two unknown successors, two forgeries of a revoked key | Now pass. The first uses the admin server without a node | As strict |
| Models of the controller and of slow links | They report a postponed split and a transfer's progress, as a node does | As strict |
| Port guards, `edit_database`, `convergence`, ranks in `position.rs`, the store's unit tests, extracted helpers | New interfaces and setup | As strict |

## Review of the changes after 93f96f41

A model that wrote none of the changes read those up to eb4fcbd9, and reread the restorations of the previous section. It ran no test.

| Test | Change | Verdict |
|---|---|---|
| `removal_by_a_former_admin_that_every_member_lacks_protects_later_messages` | Now passes, with a fourth account, a second sender and an expiry | **Weaker** in one case: the original group, in which only the removed member can answer, has no test. Restored |
| `outsider_that_names_an_unknown_add_opens_no_gap` | Replaced by a test in which the gap ends after an hour and every admin's answer | **Weaker.** The gap still opens, and stays while an admin is away. No expected failure marks that. Restored |
| Device oracle, `can_confirm_members` | A lost change excuses a hold only in its group, unless the relay was restored | Stricter in that, but **weaker** for the device's own account, which no longer has to be an admin. Restored |
| `disk_image_of_a_lost_history_does_not_win_a_recovery` | Now passes, in 16 cases | **Weaker** in one case: each writes a checkpoint before the image, and the original wrote none. Restored: each case also runs without one. The two new assertions hold only with a checkpoint: without one, the majority keeps its log, but I saw no superseded file, and once no new epoch. That was [a bug](image-of-a-lost-history.md) |
| `reissue-one-time-key.patch` | Its context changed in f5555f95 | It no longer applied, which ended `injected-bugs/run`. Repaired in c09ab7fb |
| `change_in_a_cluster_at_other_addresses_does_not_reach_the_original` | The copy's own deletion returns as a suspension | **Weaker,** for the rule that 786afd3c changed |
| `restored_nodes_do_not_supersede_an_added_node_that_was_down` | The added node starts before the second restore | Stricter in its assertions, but **weaker** in its setup: all nodes no longer start together |
| Relay simulator | It draws feature version 2 | As strict. The added draw changes the faults of most fixed seeds |
| Device simulator's expected errors | Each but `timeout` needs a cause in the seed | Stricter. The new `operation_cancelled` was `members_changed` before |
| `salvage_on_each_node_keeps_every_envelope_that_any_disk_has`, and two other salvages | They wait for the advice of `status`, and follow it | As strict, for the changed rule: the shard waits, and no envelope is lost without the operator's command |
| `status_names_only_a_rebuild_that_has_an_undamaged_source` | One undamaged replica suffices | As strict, for the changed rule |
| `deletion_of_an_account_outlasts_a_restore`, `journal_has_allocated_space_beyond_each_commit`, `damaged_table_loses_only_one_block`, `the_authority_is_replaced_without_a_restart` | No wait, a higher bound, or more cases | Stricter |
| Former expected failures: two unblocks, two holds of another group, a restored outbox, a preview behind a backlog, a sync after a revocation, one-time keys, an unseen epoch | Now pass, with their original triggers | As strict or stricter |

The restorations are real, except for two that are partial:

- `original_serves_after_a_replacement_that_never_joined` makes one replacement of 2 s. At 461c67b it made five, of 1 to 16 s.
- `controller_from_a_backup_keeps_a_later_retention` repeats its restart until node 2 has the change. A node that loses the change at its first restart passes.

## The device oracle's exemptions, measured

A temporary build judged each seed again with one exemption disabled. The builds differed, since fixes landed meanwhile. The counts are for the 2,500 seeds from 94010000.
Several thousand more seeds needed the same exemptions, and one needed that for an undetected restore.

| Exemption | Seeds that need it | Change |
|---|---|---|
| A hold with fewer than two other members | 29, of which 17 have one | Kept. They led to [a fix](change-tags.md#a-group-of-two-stayed-held-although-the-counts-excluded-a-change), after which some still need it |
| A hold after an admin's lost change in any group | 0 | Only in that group, or before a restore of the relay |
| The same for an admin with a pending resignation | 0 | Deleted |
| Members and admins during a gap | 0 at the end | They are now checked at the end |
| 16 error codes in every seed, and `unknown_message` after any damaged header | Not measured | Each needs its cause in the seed. That found [a wrong reason](restored-outbox-holds.md#an-edit-of-a-cancelled-message-reported-a-change-of-members), whose right code, `operation_cancelled`, is accepted instead |
| A leaving during a block | 4 | Kept |
| An undetected restore, a former member's voided message, an add that races with a leaving, a released add | 0 | Kept, because a directed test shows each bug |

`restored_outbox_is_sent_or_fails_if_no_device_can_exclude_a_first_copy` and three tests in `change_tags.rs` were expected failures, and now pass with more assertions.

## Four tests that are as strict as before again

No second reader has checked these changes yet.

| Test | Now |
|---|---|
| `restored_nodes_do_not_supersede_an_added_node_that_was_down` | It has its first setup again, in which the added node runs throughout. The later setup is a second test |
| `change_in_a_cluster_at_other_addresses_does_not_reach_the_original` | The deletion returns as a deletion at the other addresses. It is made as after a move, since a test cluster's must not return, which the former expected failure now asserts |
| `original_serves_after_a_replacement_that_never_joined` | Five replacements, of 1 to 16 s |
| `controller_from_a_backup_keeps_a_later_retention` | Its first sequence, with one restart. Before the second kill, it only waits until the store's journal has the map |

## Review of the changes from d12afeef to 1fe9fb53

A model that wrote none of the changes read them. It found no deleted or ignored test.

| Test | Change | Verdict |
|---|---|---|
| Device oracle, released add (1ebade49) | The exemption needs a block or a loss between the hiding write and the add, and a write from another store | Stricter: each new case was exempt before. A seed with expiry still counts as a loss at any time |
| Device oracle, `is_untraceable` (1ebade49) | The backup of the author's shard must precede the operation's settlement | Stricter. No random draw is added, so seeds are unchanged |
| Device oracle, `can_confirm_members` (7065cb46) | Also true after at most one lost store without another loss or block | Stricter: it only adds cases in which a hold is a violation |
| Relay oracle, `follows_leader` (f764cd5f) | A voter whose commit index exceeds the leader's log is its follower only with an entry of that term | **Weaker, with reason:** such a leader's rounds count as a fork's, and are not checked. It applies only to a shard that is already at risk. A voter that gives up a committed entry still fails, which the new unit test shows in both forms. Nothing bounds how long the refuted leader stays |
| Relay simulator, `restart_exited_members` (6f4f1eae) | No restart of a member that another bootstrap's map has removed | Checks as strict. **Weaker workload:** no seed has an operator or service manager that keeps restarting such a node. That case never ended before, and the commit adds no test that the real `status` gives the assumed advice first |
| `disk_image_of_a_lost_history_does_not_win_a_recovery` (5dab6c32, 4a748044) | Each case also runs without a checkpoint, and needs a new epoch there too | Stricter. The count of superseded files is asserted only with a checkpoint, as before. |
| `restored_nodes_do_not_supersede_an_added_node_that_was_down` (2637c791) | The added node runs throughout again; the former setup is a second test | Stricter: both setups have all assertions |
| `original_serves_after_a_replacement_that_never_joined` (2637c791) | Five replacements of 1 to 16 s instead of one of 2 s | Stricter. Only the 1 s one meets a fresh cluster |
| `controller_from_a_backup_keeps_a_later_retention` (2637c791) | One restart, then a wait for the field in `store/0.jnl`, instead of repeated restarts | As strict in its assertions, stricter in its setup: no further restart can cause the write. It depends on the file's format, and times out if that changes |
| `change_in_a_cluster_at_other_addresses_does_not_reach_the_original` (c523cc68) | The deletion is made as after a move, and must return as a deletion | As strict, over three tests: the original stays `active` in this and the next one, and the suspension and resumption are in `deletion_in_a_cluster_that_may_be_a_test_is_repeated_as_a_suspension`. The former setup (own directory, original running) now expects `active` at the standby instead of `suspended`, for the changed rule |
| `restore_on_the_machines_of_a_test_cluster_repeats_none_of_its_changes` (c523cc68) | Expected failure, now passing | Stricter. Its setup now also copies the credentials and restores the original first. A move of cluster and workstation is a new expected failure |
| `message_from_a_snapshot_precedes_later_ones_although_a_new_epoch_hides_the_restore` (c77d5868, 9f3d7574) | Added as passing, then made an expected failure | **Weaker** than at 190ea9d0, because the fix was reverted; unchanged against the start of the range. A new test covers the regression |
| `message_of_a_lost_store_stays_a_gap_…` (1c26c987, 3fa0febf) | A linked device is added | Stricter. The linked device now syncs before the recovered one in each round |
| `store_of_an_earlier_format_is_readable_while_no_file_can_grow` (1dea2073) | Expected failure, now passing for 4 stores and 2 limits | Stricter |
| Kotlin `knownIssueDiscardedClientReleasesItsDirectory` (4c1b75d3) | The case in one process passes as a new test; the expected failure is now for another process | Stricter |
| `change_tags_are_kept_…`, `sender_with_the_most_change_tags_loses_its_oldest` (a513494c) | 128 received tags instead of 64 | As strict, for the changed limit: both still compare exact lists after an overflow |
| `restore_refuses_a_used_disk_and_a_damaged_or_foreign_backup` (190ea9d0) | The error must also name the file | Stricter |
| `a_backup_from_before_the_split_restores_the_whole_range_only_if_forced`, `assert_fork_needs_a_selection`, `backup_does_not_send_a_cancelled_message_whose_no_op_is_damaged`, `start_sized_traffic`, `readings_count_although_the_map_lacks_…` | Setup moved to a shared function | As strict: same steps, timeouts and assertions |
| Replication simulator's `Network.earlier_releases`; `state_range` in fixtures; `open::Access` in store tests; `pub` helpers | New option that is empty by default, new field, renamed argument | As strict |

## Review of the changes from 3954f13c to 594a867f

A model that wrote none of the changes read them, and ran none of the changed tests. No test was restored.

| Test | Change | Verdict |
|---|---|---|
| Device oracle: removals and adds from before an import (99a94ecf) | Excused only across a restore of the relay, no longer after any new store or loss | Stricter |
| Device oracle: `delivery_order`, and the wait for a group's shard | A gap excuses only after a fault; an import only if a requested log is down | Stricter. Any earlier outage or restore of the relay counts as such a fault |
| Device oracle: `lacks_evidence_for_import`, and the code `restored_upload` | A member's operation may fail in an imported group | **New exemption,** for the changed rule. It needs a gap at the failure. After a restore of the relay it has no end |
| Device oracle: `false_gap`; monitor: withdrawn failures | A damaged header of `OpenDirect` excuses a private gap. A failure can be withdrawn after a restore of the relay | **Two new exemptions,** both narrow. The first also covers an opening that accepts nothing. The second also makes that operation's failure no longer binding |
| Device simulator: seed 1 of the imports; wrong clocks | An expected failure passes; any device's clock can be wrong | Stricter |
| Promise check (006cbdc1) | An expired message may look deleted while the device's own edit is pending. `UnknownMessage` is accepted in two groups only | **New exemption,** with three negative tests, and not for a final view. Otherwise stricter |
| Relay simulator | Four allowances for version 1 are gone, and a refused peer fails a seed | Stricter. No seed starts at version 2 any more |
| Two tests in `full_disk.rs` | Version 3 instead of 2 | **Weaker.** Their checkpoints are compact, and no longer wait for trims. That code remains, with unit tests in `reclamations.rs` and six reclamations in 200 seeds, but no test that it frees a real disk |
| Tests that 5c034ec9, 2402051c and 4101137e deleted or rewrote | Their mechanisms are gone | As strict for what remains. The two expected failures of a rollback at version 1 did not become passing tests; the simulator's seeds at that version check the promise |
| `standby.rs` | A report precedes a takeover, and a move swaps the connections | As strict, for the changed rule: the times are exact, and the former behavior has its own cases |
| `drop_packets_makes_a_node_unreachable_without_an_error` | No standby connections | Same assertions, **narrower workload.** Only the test of a zone drops packets with the default |
| `assert_revocation_is_refused` | Calls of 12 s, repeated after a timeout, instead of one of 120 s | The result must still be `OnlyCopy`. **Slightly weaker:** a single timeout passes, and the wait for another device is 3 s instead of 30 |
| `pruning_frees_disk_space_…` | A `flush` precedes the measurement | As strict, for the changed rule. `only_copies.rs` asserts that an only device erases at once |
| The pacing of backlog pages | An exact interval became `deadline > now` | As strict with the three new tests of `BacklogPacer`, which bound the utilization and the queue |
| `conflicts.rs` (bba66687) | A wait in the setup | As strict |
| 8bab7ecf | A new test | It changes none |
