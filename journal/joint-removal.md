# A removal of several accounts kept one of them

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | One command removed an admin and a member. It was acknowledged, but the member stayed and read on |
| Cause | No gap of a removed account held the removal. The admin's gap hid a new add of the other account, so the removal listed only the old grant |
| Fix | An admin's gap is exempt only if the operation names no other account. A block likewise does not hold an operation only if it names just the own account |
| Test | `gap_of_a_removed_admin_holds_the_removal_of_an_account_that_it_may_have_added` |
| Cost | Such a removal waits for members' answers |
