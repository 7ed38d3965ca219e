# A removal that no store has

## Problem

In one random sequence of a review, every store that had a removal was lost or restored. The hold ended because all members had
answered, and the removed member read later messages. "Everybody has answered" had been taken for "nothing is missing".

## Two reductions

Both are in `crates/ruvo/tests/device/lost_removals.rs`, and leaked before the change.

| Case | Evidence that was ignored | Rule |
|---|---|---|
| All three members are restored from before the removal | The relay had counted more operations of the admin than the admin stored | Answers report that, and the answers of all members then no longer resolve that admin's gap. Members without the gap still do |
| The relay is restored too. One member, which had blocked the admin, has a later message | That message names the missing removal | No answer ends the hold. Answers list such IDs, so the other members hold too |

## Options

| Option | Assessment |
|---|---|
| Never end a hold by exhaustion | The shortest rule, and no leak. But after a relay restore, every sender would have to release each group whose admin was restored or deleted |
| Any hole in a control lane is evidence | A lost title would hold the group. A lost change of members is named by its stream's next operation anyway |
| Any operation that names a missing change is evidence | A removed account could hold the group again and again with invented IDs. Only members' operations count, and an admin can release and remove one |
| Report a flag for each group instead of IDs | The requester could not tell that it has the operation, and would wait for another answer |

I first
computed the proof from the relay's count anew in each session, where it was false until the relay had answered, and the hold ended in that moment. I also tried
to read the counts after a relay restore, but the relay withholds those of an earlier epoch.

## A lost message is no evidence

The first rule used the count of all shared operations, so an admin's lost direct message held each group in which no member could testify.
I had judged that rare, and had not scanned for it: 31 of 25,200 seeds failed with `endless_hold`. Eight bits of the send ID now count
changes of members, which ended the hold in 25. In the other 6, an admin's change was lost for good, in 4 of them in another group. A count
for each group would tell the relay which sends share a group. [Change tags](change-tags.md) later named the group without that.

## Saved send IDs are the only evidence

Seeds 20006344, 3501054, 3501344 and 3500185 ended with `endless_hold`. I expected a question that was never repeated, but in all four the
admin reported a missing counted change.

The relay listed a device's incarnations only if it knew all of them. That ends for good with a relay restore, and with most restores of the
device, which replace an incarnation that has sent nothing. Two faults followed:

| Fault | Rule |
|---|---|
| A backup had saved a send ID, which was compared again only after a relay restore. The hold outlasted the change's return | Every reported send ID is saved, and every answer of the relay compares all saved ones. That replaces three comparisons and a state per session |
| A resumed or recovered admin then got no count, so a removal that no store had left no evidence, and the removed member read later messages | The relay also lists the incarnations of the other devices. They prove only a loss |

In 3501344 and 3500185 the counted change is really lost, and the restored outbox has sent a second copy. The count cannot show that both are
one operation, because the other copy of the store may have cancelled it and made another change. A checksum of the changes' IDs in the send ID
could, but would take the bits that detect a clone. That hold stays, and the [oracle](changed-tests.md) now recognizes the loss.

## A count that is older than the group

In seed 25002285, an admin lost all devices, and a relay restore took the only copies of its changes of members. Its recovered device had saved
their count, and then created a group. The count held that group for every member, although the lost changes preceded it.

| Option | Assessment |
|---|---|
| Exempt an unsealed creation from the gap of a relay restore | Not built. Another copy of the store may have uploaded it and removed a member, and the relay has lost the evidence |
| Let the oracle count an admin whose leaving is held | Not built. It would accept a hold that the device can rule out |
| **Ignore a count that the device had saved before it created the group** | Chosen. The group's ID did not exist then. All members must still answer, and any later unmatched send ID holds again |

Only the creating device knows that order. The count still holds a later group of another creator in which the account is an admin.
