# A group of two stayed held after a backup was restored twice

| | |
|---|---|
| Found by | A model's reading, which a new test confirmed: both members' backups were restored, and after the second restore only a release ended the hold |
| Cause | The only other member cannot confirm its own membership, so the relay's counts must exclude a lost removal. A superseded backup resumes, finds its mailbox trimmed, and starts another incarnation before any send. The relay cannot tell that from a device that it had lost, and reports its incarnations as incomplete from then on |
| Fix | Within one epoch, that list lacks only its oldest entries. A device saves the incarnation at which its restore began. If the list has that one, and the device has seen no loss on the relay, the counts decide about the hold. They still close no gap |
| Test | `repeated_restores_of_an_admin_hold_a_group_of_two_only_if_the_relay_has_counted_a_change_of_it`, in which a lost removal of a later incarnation still holds the group |
| Cost | One value in the store's state. No format changes |

Numbering such incarnations on the relay would be simpler, but replaying a stored log would then give another state.

**What remains.** Another device of the account cannot rule out a new epoch since that incarnation, so it still holds the group.

## Two testers' holds that were the documented ones

| Run | Cause |
|---|---|
| Blocks, adds and a device restore | An admin's two acknowledged changes were withheld by the other member's block, and then lost by its restore. Its store had both of their tags. The evidence of a lost change holds the group |
| Links, revocations and a relay restore | By its log, the group had two members, and a device of its admin was revoked after the restore without having answered. That device [may have removed the other member](indistinguishable-executions.md#an-operation-that-the-relay-and-every-store-have-lost). Three more runs of that seed did not repeat the hold |
