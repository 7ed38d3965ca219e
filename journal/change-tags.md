# The relay's evidence named neither the group nor the kind of a change

| Bug | Found by | Symptom |
|---|---|---|
| A former admin's removal | An independent model tester; a regression of [an earlier fix](blocked-admins.md#a-confirmation) | An admin removed a member, and that expired or was withheld for all. The admin was then removed. The member's own answer ended the hold, and it read later messages |
| A blocked admin's change elsewhere | The device simulator | It held a group of two until a release |
| A lost change elsewhere | The device simulator | It held every group of its author until a release, even if the restored outbox still had the change |

## Cause

After an expiry, a device knew only the senders. After a block or a restore, it knew only a count. Waiting for the former admin therefore held the group for good after an expired message,
and not waiting leaked after an expired removal. I had argued that no rule can tell these apart, and that naming the group would tell the relay which sends share one.
The first is true only without new evidence. The second is wrong, because a tag with a fresh nonce can be tested by members and cannot be linked by the relay.

## Fix

Each send of a membership operation has a change tag, which the relay keeps beyond its envelope.

- The tag of a removal that the device lacks outweighs all answers of members. The confirmation of the admin's removal, which would void it, waits for a release too.
- A count holds only the groups of its tags, provided that there are as many tags as the count. A send without a tag, or a discarded tag, thus holds as before.

A missing tag never ends a hold that the counts had caused, and never starts one. So earlier devices and relays get the earlier rules, with their bugs.

The tests are in `crates/ruvo/tests/device/change_tags.rs`. Three of them were expected to fail before.

## Options

| Option | Assessment |
|---|---|
| Let the confirmation void the missing removal, as version 624efec does | The member still reads on, and the same rule voided acknowledged adds |
| Compare the count with the changes that sync has supplied | A change can arrive by sync before its shard has counted it, and would stand in for a removal |
| Put a checksum of the groups in the send ID | It would take the bits that detect a clone, and serves only the own account |
| Keep the tag of every change for every recipient | The relay would not learn which sends are removals, but it sees that from the next send's recipients. Adds and no-ops would displace the removals, and cost a write for each member |
| Hold a former admin's group whenever a counted send has no tag | After a block of an admin with an earlier version, it would bring back the hold without an end |

My first version counted only published copies of a tagged change as stored. A restored outbox that still had the change then held it, waiting for itself.

An independent model tester found four more faults of it:

| Fault | Fix |
|---|---|
| Any device of the former admin ended the confirmation's wait, even one that lacked the removal. That voided it | All of its devices must answer |
| The hold of the admin's removal, which ignores that admin's gap, saved the time of another gap as confirmed. That covered every earlier gap | The time is saved only if the operation has ignored no gap |
| All recipients had the same tag, so a backup of the relay showed the group's members | The nonce depends on the recipient. The stored senders still show who has shared a group with an admin |
| 64 later removals by any account displaced the tag, which ended a running hold | The device stores a tag that holds its group, and the relay takes from the sender with the most. 64 different senders can still displace one that no device has seen (`tag_of_a_missing_removal_outlasts_its_loss_on_the_relay`, `sender_with_the_most_change_tags_loses_its_oldest`) |
| That rule let old tags of 16 admins displace a missing removal after 4 later ones, as another model tester showed | The latest 64 always stay, and the rule applies to 64 earlier ones. That doubles the list that a login fetches, at most (`old_change_tags_of_many_senders_displace_none_of_the_latest`) |

The first two share the test `missing_removal_holds_the_group_despite_another_gap_and_another_device_of_its_former_admin`. The second was older than the tags, and had a sibling that I found by reading:
the end of a message's hold also ended the later hold of an add for a withheld write, so the new member got the overwritten value (`hold_of_a_message_that_ends_does_not_end_that_of_a_later_add`).

## Cost

- A recipient has 9 more bytes in such a send, and 8 in the log. A removal reads and writes the account log of each member. Neither was timed.
- The relay keeps up to 192 tags for an account, about 5.5 KB, and a login fetches up to 128. It learns which sends are removals, and keeps their senders.
- While a former admin with a gap is not confirmed, a group's operation waits for one more request, which runs beside the check of the mailbox.
- If that admin's removal is missing everywhere and it never returns, only a release ends the hold.
- The tags need feature version 3. No store has a new table, and logs without tags replay as before. An unreleased build with version 3 and without tags ignores such sends, so it must not share a cluster with this one.

## A group of two stayed held although the counts excluded a change

| | |
|---|---|
| Found by | The device simulator, in 19 of about 2,500 seeds, once its exemption for a group of two was disabled |
| Symptom | An admin and the only other member had both lost a message of the admin. Only a release ended the admin's hold |
| Cause | A member cannot confirm its own membership, and the relay's counts served only as evidence for a loss |
| Fix | If the relay has the counts of every device that may have lost something, and they show no missing change in the group, the member's answer suffices |
| Test | `restored_admin_holds_a_group_of_two_only_if_the_relay_has_counted_a_change_of_it` |
| Cost | A device of version 0.1.0 has random bits instead of that count, which match in 1 of 256 cases. If its lost removal is then missing on the removed member too, that member reads on |

The hold remains where the counts are incomplete: after a restore of the relay, and after most repeated restores of a device.
