# One operation of a non-member held a group for all members

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | An account that named an unknown change of members, and answered no request, held every member's messages until a release |
| Cause | Its hole counted like an admin's. No member could confirm the members while it had the same hole, and each awaited the outsider |
| Fix | An outsider's hole does not keep a member from confirming the members. One member's answer resolves it, the outsider is not awaited, and the hole's growth voids no answer |
| Test | `hole_of_an_outsider_holds_a_group_only_until_one_member_answers` |
| Cost | If an add is lost to every known member, the hold no longer waits for the added account |

Ignoring such holes was rejected: a real new member's message looks the same, and may be the only sign of its add.

## The gap lasted for good

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | The group kept `has_gap`, so no removal in it got a complete cutoff, and no member's answer closed another's gap |
| Cause | Nothing ended a hole but its operations |
| Fix | A genuine add is on its admin's devices. The hole ends when it is an hour old, and a device of each admin has answered that it has no other gap in the group |
| Test | `hole_of_an_outsider_is_a_gap_only_until_every_admin_has_denied_its_add`. The test that demands no gap even before any answer is still expected to fail |
| Cost | One field in answers, and one in the state of a conversation. The gap stays while an admin is away, has a gap of its own, or has an earlier version and the same hole |

The operations stay stored, so an add that arrives after all makes them count again. Deleting them would have lost them silently, and the account's other devices would have supplied them again.
An answer that only confirms the members is not enough: a device does that after all others have answered, even if each has lost the add.
