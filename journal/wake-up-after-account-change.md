# A waiting wake-up ignored changes of its account

An independent model tester let a wake-up wait for `normal_priority_interval`, and then suspended or deleted the account, revoked the device,
or removed or replaced its token. The gateway got the old token in all five cases, and the new token got nothing.

- **Cause:** the queue holds a copy of the token, and only a mailbox check cancelled an entry.
- **Fix:** the shard reports each change of a token, including a device's removal. Every replica passes that to its queue, since a former leader
  may hold the entry. A suspension cancels the account's entries, and the wake-ups that wait for a connected device's acknowledgement.
- **Test:** `waiting_wake_up_follows_a_new_token_and_ends_with_its_token_device_or_account`. No format changes.
- **Remains:** a request in flight keeps its token, also when it is retried. So does the queue of a node that no longer has the shard.
