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
