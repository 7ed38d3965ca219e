# One operation of a non-member held a group for all members

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | An account that named an unknown change of members, and answered no request, held every member's messages until a release |
| Cause | Its hole counted like an admin's. No member could confirm the members while it had the same hole, and each awaited the outsider |
| Fix | An outsider's hole does not keep a member from confirming the members. One member's answer resolves it, the outsider is not awaited, and the hole's growth voids no answer |
| Test | `hole_of_an_outsider_holds_a_group_only_until_one_member_answers` |
| Cost | If an add is lost to every known member, the hold no longer waits for the added account |

Ignoring such holes was rejected: a real new member's message looks the same, and may be the only sign of its add. The group keeps `has_gap`.
