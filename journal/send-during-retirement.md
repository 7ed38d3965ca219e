# A send during a deletion or a self-revocation vanished

**Found.** An independent model tester sent while `delete_account` or `revoke_device` of the own device ran. Both calls
succeeded, and the message was neither delivered nor failed.

**Cause.** The outbox was checked once, several round trips before the relay ended the device's access.

**Fix.** Both calls mark the client as retiring before they wait for the outbox, and `submit` checks the mark under the
device's lock. A failure removes the mark. The refusal has its own code, `retiring`: `account_deleted` tells an app to remove
the directory, and the deletion may still fail. Blocking the send instead would deadlock a listener.

**Test.** `send_during_a_deletion_is_refused_or_delivered` and `send_during_a_self_revocation_is_refused_or_delivered`.

**Cost and limits.** Sends fail for as long as such a call runs. A deletion is remembered only until the client is closed.
Afterwards a send gets a receipt whose wait fails with `account_deleted`, as on the account's other devices.

**Regression.** Another model tester sent directly after cancelling a deletion, and got `Retiring` for up to 24 ms, until
the call's thread noticed. A cancelled call no longer counts. The same tests now send at that moment.
