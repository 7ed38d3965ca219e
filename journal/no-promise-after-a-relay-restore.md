# After a relay restore, an account never promised cutoffs again

**Found by** a model, by reading. Without the [promise](revoked-key-with-a-member.md), a member that withholds the cutoff can give a revoked key's forgeries to any device with a gap.

**Cause.** A promise needed certainty that the device knows every conversation of its account. The gap of unknown senders after a loss on the relay never closes, and neither does
that of a lost device's conversations without other members.

**Fix.** Only gaps that answers can still close, and losses in conversations with other members, prevent a promise. A member that waits for the cutoff of an unknown conversation
asks the account, which then fetches that conversation and signs it. The device still does not conclude that an unknown conversation is forged.

**Test.** `device_promises_cutoffs_again_once_it_has_repaired_a_relay_restore`.

**Cost.** In a conversation that the promising device does not know, a device with a gap lacks the revoked device's messages until that account answers.

**What remains.** There is no promise until every correspondent has answered since the restore.
