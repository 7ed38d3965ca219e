# A pending message vanished while its author was removed and added again

| | |
|---|---|
| Found by | Two independent model testers, whose record checkers saw a displayed message missing for 0.3 to 1.5 s |
| Cause | One record had the whole sequence. An offline device created the message with its old grant. Its mailbox then delivered the account's confirmed removal, whose cutoff voided the pending message, and a new add. The message got the new grant only when the mailbox was applied and it could be sealed |
| Fix | No cutoff voids an own operation that was never sealed. It stays displayed until it is sealed with a current grant, or is undone with a reported failure |
| Test | The merge test `pending_message_stays_displayed_until_it_is_sealed_or_fails` |
| Cost | None. Pending operations are in no digest and on no other device |
