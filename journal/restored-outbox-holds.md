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
