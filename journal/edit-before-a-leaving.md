# A member with a supplement missed an offline device's edit

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | A member got a message as a [supplement](omitted-members.md). Another device of its author edited it offline, and uploaded the edit. The account then left, and the member kept the earlier text without a gap |
| Cause | The edit kept the target's view from its creation, although its device had applied the supplement before it sealed the edit. Only a supplement of the edit reached the member, and the leaving's cutoff voids a new dot |
| Fix | A pending edit takes the view of the widest copy again when a copy arrives. A delete needs no grant, so its supplement also follows a leaving |
| Test | The merge test `change_of_an_offline_device_reaches_the_added_member_although_its_account_then_leaves`, for an edit and a delete |
| Cost | Addressing a pending edit reads its message's records once more |

Reading that code showed a leak. An edit was withheld only if *all* copies of its message withheld something. An account that was in the view of a supplement, but was
added again only after the message, was in no view of the first copy, and so got the edit's text. An edit is now withheld from each account that may read no copy
(`edit_is_withheld_from_an_account_that_may_read_no_copy_of_its_message`).

## What remains

An edit that is sealed before the supplement reaches its device still needs a supplement of its own. If the account's membership ends before one of the two devices has sent that,
the member keeps the earlier text. The former member cannot send the first copy instead: it names no previous counter for that member, who would show a hole for good.
