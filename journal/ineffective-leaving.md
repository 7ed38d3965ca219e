# An acknowledged leaving left the account a member

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | An account left while it blocked the admin, which had added it again. It stayed a member for good, without a failure |
| Cause | A leaving ends only the adds that it lists, and a block does not hold it |
| Fix | The device that left leaves again if the account is a member only through adds that are dated before the leaving. A message of the account since the leaving ends that, so an upgrade removes nobody who has gone on writing |
| Test | `leaving_ends_an_earlier_add_that_a_block_withheld` |
| Cost | The account stays a member until that device gets the add. The second leaving is an ordinary operation, which a gap can hold |

Holding a leaving during a block was rejected: users block an admin and leave at once, and may have no other member to ask. A [narrower hold](blocked-admins.md#a-leaving) followed.

Another model tester found two regressions of the first version, which the merge tests in `ineffective_leavings` show:

- An account that had chosen to stay left when it edited a message, because only a message as the stream's last operation counted. Now any later
  operation of the message lane counts, and so does a last one that the device lacks or has pruned. No-ops are skipped: counting them, as I did at first,
  let a cancelled message keep the account in the group.
- A deliberate add between the two steps of a leaving was undone, because the second step dated the leaving. Now the first does.
