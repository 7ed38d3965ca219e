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

**What remains,** by reading. A third member that was itself restored or recovered makes the same assumption once any device of the account has answered
it, and its answer does not show that.
