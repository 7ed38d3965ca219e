# Endless holds of a restored outbox

| | |
|---|---|
| Found by | The device simulator, with seeds 36009327, 36005323 and 910004768 at 624efec, and 77200223 with the options in device-simulator.md |
| Symptom | `endless_hold`, although the group's members were known |
| Cause | All four end in a `restored_outbox` hold: the device cannot rule out that a lost copy of a backup's message exists. In 36009327 its account had been removed, so the hold protected nothing |
| Fix | A former member's restored operation is not held. It fails with `not_member`, as it does if nobody was added |
| Test | `restored_message_of_a_former_member_fails_without_its_first_copy` |
| Cost | If its first copy arrives later, the failure is withdrawn only then |

## The device's own add, and a damaged first copy

| | |
|---|---|
| Found by | The device simulator: the other seeds above |
| Cause | The hold ended only when the device had all of its operations. Any damaged header of its own could have been a cancellation, and any add could have preceded the message |
| Fix | An add by the same device follows the message, so the backup's recipients are right once every member has answered. A damaged header keeps its status in the database, which tells a message from a no-op, and answers now pass that on |
| Tests | `restored_outbox_is_sent_or_fails_if_no_device_can_exclude_a_first_copy`, which was expected to fail, and `backup_sends_a_message_whose_only_first_copy_is_damaged`, which has the cause of seed 36005323 |
| Cost | One field in `DamagedConversation` and one in the state of a stream. An earlier device omits the first, and its damage holds as before. If a clone made the add, the added members miss a message that was never sent |

I had argued that the add's author decides nothing, because one test has the same add from a store that never had the message. That test's founder can tell that nothing was sent, so the
hold ends there before the new rule applies. Seed 36005323 replays only at its commit, and I did not run it with the fix.

## What remains

| Case | Outcome |
|---|---|
| Another device made the add | No fix is possible after a restore of the relay. In one execution the message was written and sent before the add, and every copy is lost. In the other it was written offline after the add, and never sent. The backup, the members and the relay are the same, except for the reading of a clock that may be wrong. The added member must not read the first, and must get the second. A failure would erase the only text of the first, which was acknowledged |
| The no-op of a cancellation is damaged on every device that has it (seed 94000353) | The hold is right, since the message was cancelled, but only the app ends it. The damaged row has a key of its message that would identify it, which I did not build. `restored_outbox_reports_a_cancellation_whose_only_no_op_is_damaged` is expected to fail |

Seed 101500783 at d12afeef, with `--all-features --only device-restore,relay-restore,link,membership,block`, is the first case. The relay was restored 0.4 s after the device's backup, another account's add
was sealed 41 s later, and every member has a gap in the restored account's operations. Seeds 103000533 and 103004072 at 1fe9fb53 are the same case.

Without a restore of the relay, a tag for every send, like the [change tags](change-tags.md), would tell whether a first copy exists. That is a write of the account log for each message, and I did not build it.
The oracle reports these holds, and has no exemption for them.

## Two seeds that had no diagnosis

| Seed | Replayed at | Finding |
|---|---|---|
| 9542, `endless_hold`, with the options of [seed 9009](new-device-denied-leaving.md) | 522c032 | Every member holds the group with `lacks_counted_changes` of the admin. Its only change was an add in a backup's outbox. The original store synced until it crashed, and the backup later sent its own copy. I infer that the first copy was counted and then lost, which is [the known hold](lost-removals.md#saved-send-ids-are-the-only-evidence). The oracle does not recognize it here |
| 12090 with `--all-features`, `display_order` | ec989a7, with a change of admission that was never merged | The author's restored backup showed its own cancelled message as pending, and so after its sealed ones, for one sync. It then got the no-op and reported the failure. No other device displayed that message |

## An edit of a cancelled message reported a change of members

| | |
|---|---|
| Found by | The device simulator, with seed 94002262, once it accepted `members_changed` only in a seed with a change of members |
| Symptom | A restored backup edited a message that the original store had cancelled. The edit failed with `members_changed` |
| Cause | That was the reason for every failure without one of its own |
| Fix | An edit whose message has failed gets the message's reason |
| Test | `edit_in_a_backup_fails_for_the_reason_of_its_cancelled_message` |
| Cost | None |
