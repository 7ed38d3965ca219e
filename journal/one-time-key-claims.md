# Any account can use up a device's one-time keys (open)

**Found by** a model's review. New sessions then start from the fallback key, and lack forward secrecy until the first answer. Nothing is lost or readable.

No quota was built, because none closes it:

- A quota per claimant needs one record per pair of accounts in the shard's state, and 50 accounts pass it with one claim each.
- A quota per device gives honest claimants the fallback key as soon as an attacker has used the quota, which is the same effect.
- Refusing a claim instead would let a stranger stop every first message to that device.

The relay cannot tell a stranger from a new contact, since it knows no conversations.

**Test,** expected to fail: `one_account_cannot_claim_all_one_time_keys_of_another`.
