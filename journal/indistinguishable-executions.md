# Bugs that no rule of a device can fix

For most bugs here, two executions leave the deciding device with the same store and the same answers, and the promises demand different decisions in them. Only waiting or new evidence
can help, so each section says why there is none. These are arguments, not attempts: I built none of the options. Each bug keeps a test that is [expected to fail](open-device-bugs.md).

## A leaving that the relay has lost

After a relay restore, one device of a member has not answered. In one execution it has left the group, and only the lost entries had that. In the other it is merely offline.
Nobody else has a trace of the difference. A sender that waits for the device holds the group for as long as it is away, and one that does not wait sends to a former member.

Two tests demand the two outcomes: `leaving_that_the_relay_has_lost_holds_the_group_although_another_own_device_answers` and
`hold_after_a_relay_restore_ends_although_one_member_stays_offline`. A rule that passes one moves the other's bug to more cases. Today a sender waits for one device of each account.

[Supplements](omitted-members.md) allow a third choice: withhold the message from the silent account, and send it once that has answered. The message would then be acknowledged, but
lost to that member without a gap if the sender's device does not return. That trades acknowledged data for availability.

## An add that races with a leaving

Each of the two operations is sealed before the other reaches a mailbox. The added account then has exactly what it has if nobody leaves, and in that execution it must be able
to send while all members are offline. The relay knows no groups, so it can neither order the two operations nor address the leaving to that account. [Earlier work](membership-races.md#an-add-and-its-authors-leaving) shortened the window.

## A released add

The adder knows only that a blocked member has written some group's state. If that was another key or another group, the new member must get the value. If it was this key, it must not.
The hold waits for a member that knows, and a release is the app's demand not to wait. Withholding all state from a released add would end the leak, but apps release when no member answers, and the new
member would then never get a title. Any member that has the older write would also supply it, unless the add lists it as overwritten.

## What a former member cannot verify

A former member may not read the changes of members after its removal.

- A confirmation that descends from them stays buffered. The member has the same operations whether its author was still an admin or not. Applying it hides a message that
  the members show, and ignoring it keeps an acknowledged message that they hide. The first error [ends with an admin's confirmation](membership-races.md#a-buffered-confirmation-of-a-removed-admin), and the second would never end.
- The confirmation that voids another account's message is itself such a change. Any proof that the message is void tells the former member that its author was removed later.

## Counts that name no conversation

The relay must not learn which sends share a conversation, so its counts are per device. The lost operation of one of two restored accounts can thus have been a message between them.
The same argument about changes of members was wrong: see [change tags](change-tags.md).

## A cancellation that reached nobody

The original store cancelled the message while nothing could leave it, and was then lost. The backup, the relay and the members are as if it had never been cancelled, in which case the backup
must send it. Sending the cancellation ahead of a hold would shorten the window for a connected device, but the test's device is offline.

## A reverted deletion

A deletion notice has no authorization, so a device accepts it only while the relay confirms the deletion. After the restore, the admin's device gets the same notice and the same answer of the relay as
if a member had forged the notice to take over the group. The members that have accepted it cannot drop it, because their history is a function of its operations and the successor has built on it. A certificate
of the deletion, signed by the relay, would tell the two apart. It would also leave an account that works again without its groups.
