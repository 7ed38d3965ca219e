# A leaving and a removal ignored the adds of a blocked admin

## A leaving

| | |
|---|---|
| Found by | The device simulator, and an independent model tester |
| Symptom | An account left while it blocked an admin. A member that the admin had added kept sending to it. If the admin had added the account again, it stayed a member although its leaving was acknowledged |
| Cause | No block held a leaving, even if the relay had counted a withheld change of members |
| Fix | Such a count holds the leaving until one member has confirmed the members, or all that are not blocked have answered |
| Test | `leaving_reaches_an_added_member_and_ends_a_repeated_add_while_the_block_lasts` |
| Cost | That leaving, and a deletion of the account, wait for another member or for a release. The members keep sending to the account meanwhile |

An [earlier fix](ineffective-leaving.md) rejected this hold, because users block an admin and leave at once, and may have nobody to ask. Neither case is held now: the
first has no count, and the second no member. The hold of other operations would not do, since it never ends on the answer of the only other member.

Sending the leaving at once and repairing it after an answer was the alternative. It acknowledges a leaving that has no effect, for as long as its device stays away.

**What remains.** If every other member is blocked or blocks that admin, no device that can answer has the add. The device then cannot tell it from a change
in another group, and waiting would last as long as the block. The admin's next sync reveals the leaving. The same holds before `finalize-upgrade`, where the relay has no counts.

## A confirmation

| | |
|---|---|
| Found by | A model's review |
| Symptom | An acknowledged add was voided by a later removal of its author |
| Cause | The confirmation waited only until all members had answered, even if all of them lacked the admin's operations too |
| Fix | If the gap shows that the admin has sent something, the confirmation needs that admin's answer, or that of a member which lacks no control operation |
| Test | `add_survives_a_later_removal_of_its_author_by_devices_that_lack_it` |
| Cost | While every member has that gap and the admin does not answer, the removal stays provisional: during a block, and for a day after any other gap opened. It ends the roles all the same, but a modified client could still act |

An independent model tester found a regression of the first version, which waited without a limit. Only the confirmation had ended the hold of the group's later operations, so they waited too,
for good if the admin never returned. That hold now ends on the answers that used to allow the confirmation (`members_send_while_the_confirmation_waits_for_a_blocked_admin`). The limit of a day
has no test of its own. An add is still voided, and reported as failed, if its author returns later than that.

The tester then showed the other side. If what every member lacks is the removal of one of them, that member reads the messages until the former admin answers. I argued that the members cannot tell this from
the regression's case, in which the admin has written a message or an add and never returns. That held only for the evidence of the time: [change tags](change-tags.md) tell the two apart.

A later confirmation that descends from the add would also spare it, without a new wait. I did not build that: a removed admin's modified client could then backdate an add
whenever its remover had blocked it, even if every other member knew better.

## A demotion that failed later messages

| | |
|---|---|
| Found by | The device simulator, with seed 94020075 |
| Symptom | An account was removed, blocked the admin, and was added again. Its messages failed with `not_member`, because its own demotion preceded them in the outbox |
| Cause | A block does not hold an account's own leaving or demotion, and sealing one operation addresses all pending ones of its group again |
| Fix | That exception does not apply to a former member with pending messages, which the block would hold anyway |
| Test | `own_demotion_in_the_outbox_does_not_fail_a_message_whose_repeated_add_a_block_withholds` |
| Cost | None |
