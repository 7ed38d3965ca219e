# The outbox: current members, holds and order

## Problem

A device addressed a group's operation with the members that it knew, and uploaded each conversation independently. A stale device
thus wrote to removed members, and a direct message overtook a group's that waited for a prekey. In 500 seeds of the
[device simulator](device-simulator.md), 35 had a `leak` and 128 a `delivery_order`.

## Decisions

This entry was written from the code after it was built. The rejected options are reasoned, not measured.

| Question | Rejected | Chosen |
|---|---|---|
| When are the members current? | After the login's catch-up: a device that stays connected may have a removal in flight. A check per operation: a round trip each | One check of the mailbox covers all operations that exist when it starts, and checks overlap |
| What if a gap may hide a removal? | Send: it leaks. Fail: every link and restore would lose what the user writes | Hold the group's operations until a device that can know has answered. The app may release or cancel them |
| Whose answer counts? | Any member's: a removed member would confirm itself | An answer confirms every member but its author |
| In which order? | One queue: an unavailable shard stops all conversations. A queue per conversation: the reordering above | A waiting operation delays only later ones that share a recipient. A held one delays only its group |
| What if a recipient's keys do not arrive? | Wait: one member's shard delays the group, and through it all other members' conversations | After 1 s without progress, send the body and deliver the key later. The acknowledgement waits for the key |
| What replaces a cancelled operation? | Nothing: its dot would be a hole | A no-op |

## Result

Together with the fixes of removals, gaps and the inbox, seeds 0 to 1,999 had no `delivery_order` and one `leak`, by a restored
device in a group that all members had left. The outbox's share of that gain was not measured separately.

## A restored outbox whose first copy is lost

M1 is in a backup's outbox. The device sends it and then M2, and M1 expires or is withheld. The restored backup sent M1 again with
a new timestamp, so all devices showed M2 before M1. An old title likewise replaced a newer one. The options were reasoned, not built:

| Option | Assessment |
|---|---|
| Wait for answers, and date M1 between its neighbors | An offline correspondent would stop the outbox, although M1 may never have been sent |
| Give the copy the backup's timestamp | It would represent the message also where the first copy survived, which is the usual case. The message would move and become unread, and a removal would spare it |
| Send a third copy once sync has shown M2 | The order is wrong until then, and the message becomes unread again |
| Name the original dot, and display the copy before that stream's next operation | M2 may be in another incarnation, after a new epoch or an earlier restore |
| A separate minimum timestamp, used only without a first copy | If the original sent only the first half of the outbox, the second half precedes it |
| **That, and at least the position of the stream's preceding operation** | Chosen. It is the only position that depends on other subjects, so the store keeps it |

A device that is restored in place cannot tell the backup's operations from those that an earlier process created since. The backup's
timestamp would put a new message before everything since the snapshot, so it uses the time in the operation's ID.
So does a backup of a store that was itself restored. I had assumed that a backup knows all earlier operations of its device, and the
simulator showed an acknowledged write that lost to one from before the first restore. That rule alone did not fix the seed:
`resume` dated the outbox without the relay's time, because a superseded device gets no `Welcome`. The device now saves the time of the
refused login's `Challenge`, and uses it for nothing else.

A restored write loses only to the write that it would replace, and only if that is its own device's. A new member gets no overwritten
value, so a rule that read those would diverge.

## A failed message in a backup

The no-op of a message that failed with `not_member` went to no other account. After a re-add, a restored backup found no trace of the
failure and delivered the message. The no-op now goes to the message's audience, like that of a cancelled one. Failing every restored
operation whose grant had ended would also have erased messages that were never reported as failed.

## A restored operation whose fate is unknown

A backup has a pending message, and an account is added later. While the group had any gap, the restored device sent the message to the
old members only, and the new one showed no gap. Seed 20000025 at 060f99d likewise sent a cancelled message, whose no-op was damaged
on its only recipient. The rejected options were reasoned, not built:

| Option | Assessment |
|---|---|
| Send to the current members | If the original sent it before the add, the new member reads a text from before its time, perhaps a deleted one |
| Compare the add's time with the creation | It relies on the device's clock, and does not tell when the original sent it |
| Give the new member a gap | Nothing could close it, and in the usual case the message was simply never sent |
| Hold every restored operation until the device has all of its own | Each first copy that expired or was withheld would need a release, where the second copy now repairs the loss |
| **Hold it only after an add, or if a header of the device's own stream is damaged** | Chosen. Gaps in other accounts' operations no longer count, because they cannot hide a first copy |
