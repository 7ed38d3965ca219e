# Kotlin's `withTimeout` discarded a recovery key

**Found by** a model's reading of [a lost event](kotlin-flow-cancellation.md). If the timeout expires just as `createAccount` returns, the scope throws and drops the result.
The store had erased the key, and the dropped client kept its lock. A repetition failed with `Timeout`, or later with `DeviceExists`.

**Cause.** The binding took the return of its function for the app's receipt of the result. No library can prevent the loss, so the call must stay repeatable.

**Fix.** The bindings leave the key in the store until the client is first used or closed, or the directory is opened. Until then, `create_account` closes the unused
client and returns the same account and key. The Rust SDK's `create_account` and the command line are unchanged.

A discarded result of `replaceRecoveryKey` is the same as a timeout after the relay has applied the change: the old key has stopped working, and the device
repeats the call for one that works. That needed no change.

| Rejected | Why |
|---|---|
| Return the earlier client from memory | I wrote that first. If the app had emptied the directory to start again, it got a client of deleted files |
| Complete the enrollment at the first use | An app that shows the key and exits would have no device at its next start |
| Undo the enrollment when the calling job is cancelled | `withContext` discards a result after its own job has completed |
| Let `open_device` close an unused client too | Two parts of an app that open one directory would close each other's clients |

**Tests.** `callsWhoseResultATimeoutDiscardsCanBeRepeated` in Kotlin, and `test_discarded_account_is_returned_again_until_its_client_is_used` in Python.

**Cost.** The first call of a new account's client makes one more commit. An app that ends without one leaves the key on disk until its next start. Whoever reads that
directory could replace the key anyway.

**Limit.** `open_device` erases the key, even if the app never got it. An app that shows the key and exits leaves the same files as one that is killed just before it
receives the result, and both then call `open_device`. The first expects the key to be gone, and the second needs it. Only a confirming call would tell them apart, and released apps make none.
`replace_recovery_key` gives the second a new one. Python's `test_known_issue_open_keeps_the_recovery_key_of_a_discarded_account` shows it.

## A discarded client

A discarded client of `openDevice`, `completeLink` or `recoverAccount` locked its directory until it was garbage collected, so the repeated call timed out.

**Fix.** The Kotlin binding keeps the calling job and its ancestors in the client until its first use. A later call for that directory closes the client if one of those jobs is cancelled.
The ancestors are needed because `withContext` discards a result after its own job has completed.

**Tests.** `repeatedCallClosesADiscardedClient`, `repeatedCallWaitsForAClientThatWasUsedOrWhoseScopeHasSucceeded`.

**Cost.** It needs kotlinx-coroutines 1.7. If a cancelled scope has passed on a client, and the app opens that directory again before it uses the client, the first is closed. The second call used to time out.

**Limit.** Another process still waits for the repeated call or a collection. Closing at the cancellation would break an app that has passed the client on and opens nothing else.
