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

Another model tester found that the first version held an add forever if all members had blocked the writer after its write: any block counted as a missing
write. Now only one that the relay has counted does. The relay does not announce a new count, so a device with blocks fetches the counts before it answers a
device with a gap, which costs a round trip (`member_that_blocks_the_writer_after_its_write_ends_the_hold_of_an_add`). The counts are per account, so a
write to another group still keeps a blocking member from confirming.
