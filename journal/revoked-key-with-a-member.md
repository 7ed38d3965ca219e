# A member could deliver a revoked key's forgeries

**Found by** an independent model tester, as the rest of [unrelated suppliers](unrelated-suppliers.md). A thief who kept a revoked
device's key, and was in a conversation with another account, supplied what that key signed later. A replaced recovery key worked too.

**Cause.** Nothing recorded what the device had signed when it was revoked, and its valid history must stay for recovered and added devices.

**Fix.** An active device signs the hashes of what the retired keys wrote, per conversation, and the revoking entry promises that it will.
[The rules](../docs/encryption.md#retired-keys) are in the manual.

- The device signs after a check of its mailbox that follows the entry. Every send also goes to its own account, in the log that has the
  revocation, so the list includes what is still on its way to other shards.
- A recovered device signs a conversation's cutoff once a correspondent has returned all of it. Its request follows the revoked device's
  sends through the same pair of shards.
- A cutoff is no operation. It travels as a batch without operations, which earlier versions ignore, as they and their relays do the promise.

| Rejected | Why |
|---|---|
| A time | The signer chooses an operation's time |
| The last counter of each stream | It binds no content. A forgery reuses an earlier dot, and wins the equivocation with a lower hash |
| A hash chain or a Merkle root in the entry | The revoked device can write until the entry is appended. A member has only the messages of its own membership, so it could prove none |
| A control operation with the hashes | An account that has left the group cannot write one, a hold would delay it, and each would stay in the membership graph |
| Only the author's account supplies a retired key's operations | A group whose creator replaced a phone and never returned would be unusable for new members |
| Always promise | A recovered device that revokes the lost one and never returns would make its history unreadable for devices with a gap |
| Only refuse what is not missing | Tried first, and kept as one row. Alone, it fails because a supplier can make a hole by reporting a damaged dot, or wait for a link |
| Void the answer that lacks a promised cutoff | One supplier of an earlier version would keep the gap in its own account open, in every conversation |

A first version supplied only the cutoffs that it could verify. A member that got a cutoff and a request in one batch was still fetching the
device list, and answered without it. `members_supply_the_valid_history_of_a_revoked_device_although_its_account_never_returns` found that.

Members of a large group get no cutoff unasked, and took the revoked key for active. A device now fetches the author's list before it accepts an unexplained
operation. Without a timeout, that kept members from supplying each other while the author's shard was down, which
`sync_answer_keeps_the_order_of_a_third_device_across_conversations` showed.

**Regressions,** which an independent model tester found within half an hour. Each refused valid history.

| Cause | Fix |
|---|---|
| A device signed a group's cutoff after one member's answer. Both had missed that member's removal, after which the revoked device had written | With a gap in its account, it waits for all suppliers and for the group's other gaps |
| Two devices promised before they learned that envelopes had expired, and then waited for each other | A device peeks at its first unread envelope before it promises, and one that has promised waits for no other. Syncing first would have answered the stolen device |
| After the promising account was deleted, only the daily retry asked a supplier that lacked the cutoff | The device stores that supplier, and asks it once the account is deleted or its list changes |
| Each answer with a refused message extended its gap, which held the group and asked for another answer, 100 envelopes per second | The gap keeps its time, and no member's answer clears it. Only a refused change of members holds the group, without asking members |

**Tests.** `device::tests::admission`, of which two were expected failures, and `retired_keys` in the device tests.

**Cost.** Store format 8. Each retirement sends 16 bytes per operation of a retired key to each device of the members, and its call downloads the
mailbox. A device with a gap whose suppliers all have an earlier version waits for the author's account, and shows that gap.

## What no cutoff can decide

Take two runs in which an account loses all of its devices. In one, the phone sends a message just before it is stolen. In the other, it does not, and
the thief later signs the same bytes and gives them to the peer. The recovered device gets the same input in both: the relay has no contents, and no
other witness has the message. It must accept it in the first run, so it does in the second. The relay's send counts cannot tell them apart either,
since a forgery can replace a real message of the same dot. The window ends when the recovered device has fetched the conversation and signs its cutoff.
`member_supplies_no_forgery_to_an_account_that_has_lost_all_of_its_devices` is expected to fail.

That revocation promises nothing, so another account's device that has a gap and lacks the cutoff stays exposed. Replacing the recovery key afterwards promises it.

A new member cannot tell an admin's forged control operations from those of an author that left before its revocation, whose cutoff reaches no later member.
[A device that fetches a group](forged-add-during-a-fetch.md) and [what a recovered device passes on](recovered-device-passed-forgeries-on.md) have their own entries.
