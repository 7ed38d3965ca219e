# The device simulator

## Problem

The SDK's randomized tests compared digests at the end. Devices that all hide the same message, or that all lack it without a
gap, have equal digests. The simulator therefore checks each device against what its users did and were told.

## Before the fixes

The first version of the simulator ran on the SDK as it was right after the split of `Device`, before holds, confirmed removals
and the record of gaps. It had no held operations or damage. 311 of seeds 0 to 499 failed. A seed counts once per kind:

| Violation | Seeds | Violation | Seeds |
|---|---|---|---|
| `silent_conversation` | 174 | `dead_end` | 10 |
| `delivery_order` | 128 | `deleted_text` | 7 |
| `silent_gap` | 90 | `state_leak` | 5 |
| `no_admin` | 68 | `wrong_members` | 5 |
| `hidden_message` | 53 | `divergence` | 4 |
| `leak` | 35 | `false_gap` | 3 |
| `stale_state` | 20 | `removed_author` | 2 |
| `unexpected_error` | 13 | `not_supplied` | 1 |
| `wrong_revision` | 11 | | |

`divergence` is the comparison of digests and members, so that alone finds 4 of the 311. Some `dead_end` seeds may be the
simulator's own fault with late links, which [changed-tests.md](changed-tests.md) describes.

## Faults that it found after those fixes

63 of seeds 0 to 1,999 still failed.

| Symptom | Cause | Fix |
|---|---|---|
| An event named a message that never existed (19 seeds) | Sealing the no-op of an undone edit reported the edit's ID | No-ops report no message |
| `silent_gap` on a new device | It inherited its supplier's pruning | That is a gap until the content arrives |
| `unseen_read` | A marker covered messages that its device had pruned unread | A conversation that was pruned scans its unread ranges |
| `false_gap` on a new device | It inherited its supplier's gaps, but not the groups that they do not affect | Own devices report complete groups too |
| `delivery_order` across conversations | A sync answer or a late key was applied while earlier envelopes were being decrypted | It waits for them |
| `delivery_order` in a new epoch | Only a control operation opened the gap of an unknown direct conversation | Any operation does |
| `silent_gap` on a new member | A new epoch fixed the recipients of pending operations, as if a backup had contained them | Only a restore does, and not for those created since the store was opened |
| `failed_but_shown` | Only a message left the list of failures when it took effect after all | Any operation does |
| `state_leak` to a removed member | A supplier that lacked the removal served the state that followed it | State with an incomplete view is not served |
| `delayed_by_outage` behind a removal | Its confirmation waited for the removal's acceptance, but only a completion caused a `SendAck`. An existing test passed through the reconnect after 20 s | A node reports unreported acceptances when the device pings |
| `delivery_order` at a new member | A direct message overtook a group message that waited for the mailbox, which then added its recipient | Such an operation blocks all later shared ones |
| `delivery_order` after a block by another own device | The mailbox was applied before the list of blocks arrived | It waits for the list. The login discarded the first request's answer, so that took two round trips, and now takes one |
| `silent_gap` for a backup's held message | It kept a view that lacked an add from before the backup | The view gains the changes that precede the backup's last sync |
| `lost_read_marker` | The marker covered a reissue, and the first copy arrived later | Reading one copy reads all |
| `unseen_read` after that fix | A marker covered a withheld copy, and so its reissue | Markers leave withheld copies out |
| `display_order` after two restores of one backup | Their estimates of the messages' creation differed by 30 ms, and damage left one message only the later estimate | An operation takes the greatest estimate of its copies. Capping it by its successors would need a scan of the stream per seal |
| `leak` to a removed member that was added again | A reissue kept a view from before the removal, and was withheld only from non-members, among which a later add in the outbox counted | Pending adds do not count, and a reissue stays withheld like its first copy. If that copy is missing, a repeated add holds it like a first add |
| `display_order` of a cancelled message | After a restore in place that a new epoch hid, the device sent the message although it had its no-op | A stored no-op undoes a group's message or edit even if no restore was detected |
| `not_held` for a listed operation | A held delete cannot be undone | `not_cancellable` |

Options for the inbox, none of which was timed:

| Option | Assessment |
|---|---|
| Apply supplied operations with their batch | A crash between the stages loses them, because an Olm message decrypts once |
| Empty the pipeline before each Olm body | Delivery receipts are Olm bodies, and would serialize a catch-up |
| **Decrypt the body without storing the session, and wait unless it is a receipt** | Chosen. A receipt's session is then stored at once, so only other bodies are decrypted twice |

I first wanted to refuse the cancellation of anything that a backup may have contained. A device cannot tell those operations from
ones that an earlier process created after the restore, and a restore is the usual cause of a hold, so the failure is withdrawn instead.

I also blamed a `dead_end` on a hold, and let another own device's complete answer end holds. The seed still failed: its operation had
been sent, and the simulator had missed the acknowledgement.

The faults of membership and the livelock are in [membership-faults.md](membership-faults.md).

## A leaving with a voided promotion

In seed 77200392 at 7ab8343, the last admin demotes itself, is restored from an earlier backup and leaves. It promotes a successor again,
under the ID of its leaving. The demotion voids that promotion, and the device reported the shared ID as failed, although the leaving
took effect. Now only the removal decides the result. A restored outbox with a voided first copy of the promotion had the same fault,
found by reading. The seed passes with the same trace hash after the first fix, and the 500 seeds from 77300000 pass after both, all with
`--only membership,expiry,relay-restore,outage,damage,device-restore,prune`.

I expected the own demotion to void a concurrent removal of another member too. It does not: only another admin's removal does.

## Open failures

These failed when this was written, and a seed replays only with the same build:

| Seeds | Violation | What is known |
|---|---|---|
| None; a directed test | A temporary wrong failure | A former member that lacks the confirmed removal of an admin applies that admin's stale confirmation, and hides its own message until an admin confirms its leaving. Found by [reading](membership-races.md#a-buffered-confirmation-of-a-removed-admin) |
| 1013581 at 1b90b36 | `stale_state` | An admin lacks a title because it blocks its author, and adds a member. That add is now [held](sync-gaps.md#a-blocked-members-write-of-state), so it takes a release. That member shows the admin's value without a gap until the author reveals the title or the block ends. Naming the author in the add would reveal the block. A flag in the add would need an answer that ends the gap, which nobody can give once the admin has left a group of two |
| 36005323 and 910004768 at 624efec, and 77200223 with `--only membership,expiry,relay-restore,outage,damage,device-restore,prune` | `endless_hold` | A [`restored_outbox` hold](restored-outbox-holds.md) that no device can end. It has been narrowed since |
| 94000353 at 98369856 | `endless_hold` | The same hold, after [damage to every copy of a cancellation](restored-outbox-holds.md#what-remains) |
| 94030311 at eda20f7d, with `--all-features --churn --only membership,block,link,device-restore,relay-restore,expiry` | `endless_hold` | An acknowledged leaving was withheld, expired, and lost by a restore. An operation names a missing change, which holds the group as documented. I infer that it is the leaving's confirmation, whose equal ID hides the loss from the oracle. That is the open bug of a hold that only a release ends |
| 99005463 and 99005560 at d12afeef | `display_order` | [A new epoch hides a restore in place](order-after-an-undetected-restore.md) |
| 103000533 and 103004072 at 1fe9fb53 | `endless_hold` | The `restored_outbox` hold |
| 103004180 at 1fe9fb53 | `failed_but_shown` | A backup that has not connected cancels a message that its original has sent |
| 103009808 at 1fe9fb53 | `failed_but_shown`, `hidden_message` | Undiagnosed, and without a test. A message is cancelled, and a backup that has it is restored five times. The seed also fails at 6d8390c3 |
| 103009952 at 1fe9fb53 | `delivery_order` | Undiagnosed, and without a test. An own device displays a message 1.1 s before an earlier one of another conversation, without a gap. The seed also fails at 6d8390c3 |
| None; `devices_also_converge_despite_revocations_and_restores` | A hold | It failed 1 of 60 runs at 6a9a5606, and 2 of 60 at 6d8390c3. A [pending removal discards its target's answer](open-device-bugs.md#without-a-test). An add that a kill had lost was a wrong guess |
