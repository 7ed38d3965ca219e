# Endless holds of a restored outbox

| | |
|---|---|
| Found by | The device simulator, with seeds 36009327, 36005323 and 910004768 at 624efec, and 77200223 with the options in device-simulator.md |
| Symptom | `endless_hold`, although the group's members were known |
| Cause | All four end in a `restored_outbox` hold: the device cannot rule out that a lost copy of a backup's message exists. In 36009327 its account had been removed, so the hold protected nothing |
| Fix | A former member's restored operation is not held. It fails with `not_member`, as it does if nobody was added |
| Test | `restored_message_of_a_former_member_fails_without_its_first_copy` |
| Cost | If its first copy arrives later, the failure is withdrawn only then |

The other three are open. Their accounts are members, and every automatic end breaks a promise: the current members may include one that must not read
the message, the earlier members may omit one that must, and a failure erases the text. The app can release or cancel. The oracle reports these
holds because it asks only whether the members can be known. It got no exemption for them.

Two tests show that the choice cannot be made from the add's author either. In `restored_outbox_is_sent_or_fails_if_no_device_can_exclude_a_first_copy` the device itself added the members after the message,
so I considered sending it to the earlier ones. But `added_members_get_a_restored_message_unless_a_founder_has_its_first_copy` has the same add, from a store that never had the message, and the added members must get it.

Seed 36005323 still fails, and has no add. The first copy expired for the other members, and its header was damaged on the account's other device. The damaged dot could have been the no-op of a cancellation.

## Two seeds that had no diagnosis

| Seed | Replayed at | Finding |
|---|---|---|
| 9542, `endless_hold`, with the options of [seed 9009](new-device-denied-leaving.md) | 522c032 | Every member holds the group with `lacks_counted_changes` of the admin. Its only change was an add in a backup's outbox. The original store synced until it crashed, and the backup later sent its own copy. I infer that the first copy was counted and then lost, which is [the known hold](lost-removals.md#saved-send-ids-are-the-only-evidence). The oracle does not recognize it here |
| 12090 with `--all-features`, `display_order` | ec989a7, with a change of admission that was never merged | The author's restored backup showed its own cancelled message as pending, and so after its sealed ones, for one sync. It then got the no-op and reported the failure. No other device displayed that message |
