# A member that lacked the same write ended the hold of an add

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | A new member got an overwritten title without a gap, if the first member to answer blocked the same writer as the adder |
| Cause | `current_group_ids` confirms only the members, but also resolved gaps that may hide a write of state |
| Fix | An answer states separately in which groups it has every write, and only that or a complete group ends such a hold |
| Test | `member_that_lacks_the_same_write_does_not_end_the_hold_of_an_add` |
| Cost | A new field in `ReportedGaps`. A member of an earlier version ends the hold only if it has no gap in the group |

Accepting only complete groups would have been shorter. But a member that joined after the adder can never state that, so the hold could be endless.
