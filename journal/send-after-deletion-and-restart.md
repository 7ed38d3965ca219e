# A deleted account accepted sends after a restart

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | After `delete_account` and a reopening, a send returned a receipt and stayed pending for good |
| Cause | Only the client's memory recorded the deletion, unlike a self-revocation |
| Fix | The store records it. A login clears it, because a relay restore can revert a deletion |
| Test | `deleted_account_creates_no_operation_after_a_restart_unless_a_relay_restore_reverts_the_deletion` |
| Cost | After such a restore, the deleting device must sync before it can send |

A device that was revoked or deleted by another one still accepts operations offline. It would otherwise refuse them after the wrong `DEVICE_REVOKED` of an [earlier relay](lost-device-reported-as-revoked.md).
