# A new device denied the leaving of its own account

| | |
|---|---|
| Found by | The device simulator, with seed 9009 at 522c032 and `--all-features --only membership,link,revocation,recovery,relay-restore,expiry,device-restore,outage,prune` |
| Symptom | `leak`: an account left a group of two, the leaving expired in the admin's mailbox, and the account linked a device. That device's answer ended the admin's hold, so the account read later messages |
| Cause | A device that lacks operations of its own account assumes that they hold no leaving, so that one unused device does not hold a group after a loss on the relay. It then confirms the members. The admin accepted that although its own gap proved that the account had sent something |
| Fix | For such a gap, an answer from the gap's account counts only if it reports no gap of that account, or calls the group complete. Older responders already report both |
| Test | `new_device_does_not_deny_the_leaving_of_its_account` |
| Cost | The hold lasts until another member or the account's other devices have answered. No format changes |

With the same rule at 522c032, the seed's trace is unchanged up to the leak, and the seed passes. Two first tests passed without the fix: the new
device confirms the members only in an answer that it gives after it has received the group.

## A restored third member made the same assumption

| | |
|---|---|
| Found by | A model's reading; the test then reproduced it |
| Symptom | The account that had left read later messages on its new device, after a third member had been restored from a backup |
| Cause | That member took any device's answer as the account's denial, and confirmed the members. Its answer did not show the assumption |
| Fix | The answer reports the assumption. A requester whose own gap shows that the account has sent something then takes it for no witness |
| Test | `restored_member_does_not_deny_the_leaving_of_an_account_whose_new_device_has_answered` |
| Cost | One field in answers. Earlier versions neither set nor read it |

My first fix dropped the assumption instead, except after a loss on the relay. An independent model tester showed that regression: three restored members, two with an unused tablet, held their group
for good (`restored_members_confirm_the_group_although_each_has_an_unused_device`). I had read the reason for the assumption as specific to the relay.

A loss on the relay replaces the cause of the requester's earlier gaps, so the requester then makes the assumption itself: that is [the lost leaving](indistinguishable-executions.md#a-leaving-that-the-relay-has-lost).
