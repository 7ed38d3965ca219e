# A large group without another admin was never held

| | |
|---|---|
| Found by | An independent model tester. The device simulator had found the endless gap |
| Symptom | With a gap in its only admin's operations, a device sent at once: a removed member read the message, and an added one missed it. A gap in a large group could also stay although ordinary members could have ended it |
| Cause | Only admins supply a large group. Without another one, the set of awaited accounts was empty, which counted as "all have answered". Only a hole or a hold asked ordinary members |
| Fix | `find_answered_suppliers` decides for every size, and for holds, confirmations and answers alike. Without another admin or the gap's account, it needs as many members as the largest small group has. A gap that is an hour old also names ordinary members |
| Test | `large_group_without_another_admin_is_held_until_members_answer`. For the gap, `gap_in_a_large_group_names_ordinary_members_after_the_answer_timeout` |
| Cost | Such a group is now held. Each device with an old gap in a large group asks up to 32 members, and 4 more each day. That was not measured in a group of thousands |
