# One account could use up a device's one-time keys

- **Found by** a model's review. New sessions then start from the fallback key, and lack forward secrecy until the first answer. Nothing is lost or readable.
- **Cause:** a claim took a key, whoever made it.
- **Fix:** of a device's last 16 keys, each other account gets one, and afterwards the fallback key. The device's record lists those accounts until it
  publishes keys again, so it has at most 16 IDs. A request says whether the limit applies, so a log without that field replays as before. Nodes set it
  from feature version 3.
- **A wrong guess:** that a quota per claimant needs a record per pair of accounts. Only the last keys need protection.
- **Rejected:** a quota per device, which gives honest claimants the fallback key once an attacker has used it. And refusing a claim, with which a stranger
  could stop every first message to that device.
- **Test:** `one_account_cannot_claim_all_one_time_keys_of_another`.
- **Cost:** if a device has 16 keys or fewer, the second device of a new contact starts from the fallback key. Up to 288 bytes per device.
- **Limit:** 16 accounts can still take every key. They send what 16 new contacts would, and the relay knows no conversations. Each needs a sign-up token.
