# A restored admin kept its old view of a group that had become large

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | The admin listed 3 of 33 members without a gap, and 30 members missed its next acknowledged message |
| Cause | The requester counted every member of its small view as a supplier. The responders knew the group as large, and had sent only their own operations. The same assumption made the device tell such a member that it lacked none of its own operations |
| Fix | An answer that only offers a group has not supplied it: for the gap, for a hold and for the device's own answers. The requester names such members, and its own gap stays open while an offer is unused. A former member of a large group now states that it has omitted the group, and supplies the membership operations if it is named |
| Test | `restored_admin_recovers_a_group_that_has_become_large` and `restored_device_reports_its_gap_to_a_member_that_has_only_offered_their_group` |
| Cost | One more exchange with each such member. A new field in `ReportedGaps`, which earlier versions ignore |

Requiring `complete_group_ids` as the evidence was rejected: a member with any unrelated gap cannot state it, and the group would keep a gap for good.
Version 0.1.0 makes no offers, so its answers still count by the requester's view.
