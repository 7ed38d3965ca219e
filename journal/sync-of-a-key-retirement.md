# The sync of a key retirement had side effects

| | |
|---|---|
| Found by | An independent model tester. Both were regressions of the key cutoffs, for which `revoke_device` and `replace_recovery_key` read the mailbox |
| Symptom | Replacing a leaked recovery key supplied the whole history to the unknown device that the next step revokes. Both commands consumed "resync required" without a warning |
| Cause | That sync answered every request, and only `sync`, `watch` and the commands that store an operation printed warnings |
| Fix | A connection that only such a call has subscribed keeps the own devices' requests in the store until `sync` or `connect`. Every command that may connect prints the warnings |
| Test | `retiring_a_key_supplies_no_history_to_the_other_devices_before_the_next_sync`, `commands_that_retire_a_key_warn_that_a_resync_is_required` |
| Cost | An honest new device waits for the next sync, as in the released versions |

Another model tester showed that a pending group message subscribed the connection before that call did, as in the released versions. A connection that such a call starts
now defers those answers from its start (`retiring_a_key_supplies_no_history_although_a_group_message_is_pending`).

The unknown device still gets the cutoffs and this device's own requests, which name conversations but hold no content.
