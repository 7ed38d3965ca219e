# Peek-only and recovery logins had no limit, and outlived their authority

Found by independent model testers.

## How it showed

One device's peek-only logins took every connection of every node. A revoked device kept its logins and used up the account's rate limit with
them. On a follower, such a login stayed open after `suspend-account` and `delete-account`. A replaced recovery key could still claim prekeys.

## Cause

Such logins were in no index, so neither eviction nor a change of the account found them. A follower without a primary connection dropped the
events of those changes.

## Fix

The node indexes them by account and by age, apart from the primary connections, which they must not displace. A device has 8 on a node, and a
full node evicts them. Every replica checks them at each change of the account's devices or state.

A replaced recovery key leaves its login open, because that login may itself wait for the response. Its requests are refused before they are
charged. Checking the key at each request was rejected on paper: that rebuilds the device list, and the refused request would pay nothing for it.

## Tests

`crates/ruvo/tests/relay/request_logins.rs`, and two more requests in `recovery_login_loses_its_access_when_the_key_is_replaced`.

## Cost

A follower handles two more kinds of event. A full node may close a notification's login. A follower ends the authority when it applies the
entry, which may be after the leader's response.
