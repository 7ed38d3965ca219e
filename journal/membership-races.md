# Races with changes of members and with answers

## A write of state and an add

In seed 20016419 at 060f99d, a write and an add were accepted 1 ms apart. Only the write's author revealed such a write to the new
member, and its device was lost 8 ms later. The member showed the older value for good, without a gap.

| Option | Assessment |
|---|---|
| The adder reveals a write that arrives after its add | Not built. It fails if that device is lost too, because no other knows what the adder had |
| Admins reveal all current state after each add | Not built. It costs a no-op per add and admin device |
| **The add lists the current state that it carried** | Chosen. Any admin can compute what is unrevealed, and a no-op follows only a race |

## A confirmation and a later change of members

A removed account may not read the changes of members after its removal. A confirmation that descends from one was not sent to it, or
stayed buffered, so it never learned that its operation was voided. That also concerned the first confirmation, not only a repeated one.

| Option | Assessment |
|---|---|
| Serve the confirmation's ancestors | Not built. After a block, the repeated confirmation can follow months of changes, which would leak |
| Give the confirmation an old view | Not built. It would address later former members, and a later admin's authorization is unreadable too |
| Only report the failure | Not built. The list of failures leaves out displayed messages |
| **Count a buffered confirmation on the removed account's devices** | Chosen. It is unverified, so it only limits a grant that has already ended |

One repeated confirmation could name accounts that were removed at different times. It is now split, because each of them reads it.

## An add and its author's leaving

One device seals an add after a check of its mailbox. Another device of the account leaves and confirms before the relay accepts the add.
Neither device could know the other's operation when it sealed its own, and the relay knows no groups. The added account has received
exactly what it would have without the leaving. Only waiting can tell the two cases apart: every new member would be held until some
member had synced after the add, for days if all are offline. That was not built.

The window was longer than that, though. A device that knew both operations only started an exchange, so the added account sent without
a hold until that device came online once more to answer. It now sends the removal at once, and the adder does so before the confirmation.
The oracle's exemption ends when the adding device has synced.

Testing that found another leak: sync served overwritten state to an account whose add was voided, because only an effective add omitted it.

## An answer and the end of a gap

In seed 3002608 at 683cce7, the stores confirmed the guess. A peer answered a recovering device while it had a gap for that device's account.
A sibling's answer then closed the gap, but answers were repeated only after the last gap, and one for a third account never closed.
The end of an account's gap now repeats the answers to that account's recovering devices, which is at most one exchange per device and gap.

With that rule the seed passed, but in another scenario, in which the gap was right. Enabled only for the seed's last day, the rule left the
earlier trace unchanged and closed the gap.

## A buffered confirmation of a removed admin

A review found that unmodified clients could hide an acknowledged message. A removed admin that had not synced removed a member, with an add
between the two steps. That member sent a message and left. Its leaving ended the grant, so the buffered confirmation replaced its own cutoff:
it hid the message and reported a failure, without a gap, while the members displayed it. A device now ignores a buffered confirmation that
the operations which it has would void. One that lacks the confirmation of the admin's removal still cannot tell.

| Option | Assessment |
|---|---|
| An admin confirms only if its mailbox leaves it an admin | Not sufficient. It already applies its mailbox first, but its own removal can be concurrent or lost |
| A buffered confirmation never narrows the account's own cutoff | Not built. A valid one would then void a message for the members without a failure. The former member has the same operations in both cases |
| Send the confirmation of the admin's removal as proof | Not built. It can stay buffered too, and can reveal a change that followed the leaving |
| **An admin confirms a leaving whose only other confirmations are out of force** | Chosen. Cutoffs merge by union, so it needs no merge rule and no field. It repeats the member's own cutoff, so nothing changes for the members |

The message is still hidden, and its failure reported, until that confirmation arrives.
