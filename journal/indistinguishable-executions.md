# Open bugs of groups: proofs and attempts

A *proof* gives two executions that the deciding device cannot tell apart with any added message or record, and that demand different results. An *attempt* was built behind a switch, run, and
discarded. Each attempt made its bug's [expected failure](open-device-bugs.md) pass unless the section says otherwise. I ran only the related tests, and no seeds.

An earlier version of this page had only arguments. Three were wrong: see [change tags](change-tags.md) and [outsiders](outsider-holes.md#the-gap-lasted-for-good).

## A leaving that the relay has lost

**Proof.** After a relay restore, one device of a member has not answered. In one execution it left the group after the backup, while no other device was online. In the other it is merely offline.
Only that device and the lost entries ever had anything that differs. A sender that waits for the device holds the group for as long as it is away, and one that does not wait sends to a former member.
Two tests demand the two outcomes, and today a sender waits for one device of each account.

**Attempts.** Waiting for every device fails `member_repeats_its_answer_once_it_can_confirm_the_members` and `restored_members_confirm_the_group_although_each_has_an_unused_device`: one unused
device then holds the group. Waiting for no ordinary member passed the 12 related tests, but by the proof it sends to every account whose leaving is lost.

[Supplements](omitted-members.md) allow a third choice: withhold the message from the silent account, and send it once that has answered. The message would then be acknowledged, but
lost to that member without a gap if the sender's device does not return.

## An operation that the relay and every store have lost

**Proof.** The relay and all devices return to backups, and the admin had sent one operation after them. Every party is then in the same state whether that was a removal or a message. Sending leaks in the first
execution, and holding never ends in the second. With two other members a device sends, and with one it holds, so each error has a test.

## A leaving during a block

**Attempt.** A tag now shows that the withheld change is in this group, so I held the leaving although no member can be asked. The test's leaving then timed out after 120 s. It lasts as long as the block, and
the added member sends to the account all that time, which is what the bug does. The relay could instead keep the withheld send for the blocker to fetch. I did not build that.

## An add that races with a leaving

Each of the two operations is sealed before the other reaches a mailbox, so the added account has exactly what it has if nobody leaves.

**Attempt.** The adder sent the add only to the members. Once the relay had accepted it, the device checked its mailbox again, as for a confirmation, and then sent the added account the control
operations and a no-op. In a merge test, that account then knew of the leaving. But a member addresses it as soon as it has the first step. The account then fetches the group from that member, which can lack
the leaving too, and in that order of the same test the former member was still a reader. Closing that needs every member, of any version, to ignore an add until its second step, which is another merge rule.
An add also no longer reaches its account unless the adder's device stays or returns. 100 seeds with departures passed, and two of 38 tests of groups and removals failed, both on the number of held operations.
[Earlier work](membership-races.md#an-add-and-its-authors-leaving) shortened the window.

## A released add

**Attempt.** After a release with a withheld write, the add listed all current state as overwritten. In a test in which the blocked member had written another key, the new member then
had neither the title nor a gap, even after the block had ended and all had synced. That test passes today. A tag for each write, with its key, would limit the omission to that key. But the adder's value
may be the later one, and then needs a repair like that after a removal. I did not build that.

## What a former member cannot verify

A former member may not read the changes of members after its removal.

- **Attempt.** A confirmation that descends from them stays buffered, and the member has the same operations whether its author was still an admin or not. Ignoring such confirmations fails
  `removed_account_learns_that_a_complete_cutoff_has_voided_its_message`, `admin_corrects_a_voided_confirmation_for_a_member_that_left` and
  `removed_admin_learns_of_its_voided_operations_despite_an_add_before_the_first_confirmation`. That error never ends, whereas today's [ends with an admin's confirmation](membership-races.md#a-buffered-confirmation-of-a-removed-admin).
- **Proof, given that rule.** The confirmation that voids another account's message is itself such a change. Any record that makes the former member hide the message tells it that the author was removed later.

## Counts that name no conversation

**Attempt.** The lost operation of a restored account is most often a note to itself, of which no other account has a copy. Leaving those out of the send ID's count ended the false gap. But a lost note then
left no gap at all, which fails `expired_conversation_of_a_lost_device_with_its_own_account_stays_a_gap`. A [tag](change-tags.md) for every send would name the conversation, at the price of a write
of the account log for each message. I did not build that.

## A cancellation that reached nobody

**Proof.** The original store cancelled the message while it was offline, and was then lost. The backup, the relay and the members are as if it had never been cancelled, in which case the backup must send it.

## A reverted deletion

**Attempt.** A deletion notice has no authorization, so a device accepts it only while the relay confirms the deletion. I also accepted one that is dated before the relay's last loss. The members converged, but
`notice_has_no_effect_while_the_relay_has_the_account` failed: the author chooses that date, so after any restore each member could depose the admins. A certificate of the deletion, signed by the relay, would
tell the two apart. I did not build that. The operator's `account-changes.json` normally repeats the deletion, and the test removes that file.
