# A new member kept an overwritten value after a restored outbox was released

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | A backup's outbox had the writes "old" and "new" of one key, and an add. The original store had sent only "old", and the app released the restored one before it had that first copy. The new member showed "old" for good, without a gap, and all others "new" |
| Cause | The add omitted the restored copy of "old", but could not name its first copy, which the member then fetched. A [restored copy](../docs/history.md#restored-copies) replaces no later write of its device, and only the omitted copy showed that "new" follows "old" |
| Fix | An admin checks which write precedes a current restored copy among those that an add does not omit. If that one may prevail, it repeats the current value directly after it. A write that the original store sent later still replaces the repetition |
| Tests | The merge tests `member_that_gets_the_first_copy_of_an_overwritten_write_gets_the_restored_value` and `repetition_of_a_restored_value_does_not_replace_a_later_write_of_the_original_store` |
| Cost | One more write from each admin that notices it. No merge rule or format changes, so members of earlier versions are corrected too |

| Rejected on paper | Why |
|---|---|
| Withhold a write if any of its copies is omitted | Its dot would be a hole in the control lane for good, which holds the group |
| Also serve the omitted copy of a write that the member gets | The chain of predecessors can have further omitted writes without a first copy |
| List the backup's dots in the add | After a restore in place, the original may have used them for current writes |
| Repeat the value after the restored copy, as after a removal | It would replace what the original store wrote later |

**What remains.** The member gets the overwritten value, as after [any released add](indistinguishable-executions.md#a-released-add), and shows it without a gap until an admin
of this version has the add and the first copy.
