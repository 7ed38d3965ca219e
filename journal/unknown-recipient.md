# A message to an account that never existed was acknowledged

**Found by** a model's review of the code, which [left it alone](device-code-review.md#left-alone). An independent model tester then showed
that such an account, as a member, succeeded a group's last admin, after which nobody could change the members.

**Cause.** The relay reports such a recipient with version 0. The device ignored that, because an account that a restored relay has lost
looks the same, and recovers the operation when it registers again.

**Fix.** The sender can tell the two apart if it has ever had the account's device list. Without one, an operation of a direct
conversation fails with `unknown_account`, as it does for a deleted account. A group continues without such a member, and an
admin that has learned of one removes it before giving up its role, as it removes deleted accounts.

**Test.** `message_to_an_account_that_never_existed_fails` and `account_that_never_existed_does_not_succeed_the_last_admin`.

**Cost.** A first message to an account that a restored relay has lost is reported as failed, although sync may supply it later.

**A failed attempt.** Another model tester left on a second device, which had never sent to the group. Each device of an only admin then
looked up its successor periodically. A third tester showed that this blocked `sync` while the successor's shard was down, and removed a
real member whom a restored relay lacked for a while. Both are worse than the bug, so I reverted it.

**The second attempt.** Sealing the successor's promotion fetches every member's device list anyway. If the successor has none, the promotion now names the earliest member that has one.
That needs no further request and removes nobody, so a restored relay can at worst change which real member succeeds. If the successor's shard does not answer within a second,
it is still promoted. The tests are `account_that_never_existed_does_not_succeed_an_admin_that_leaves_offline` and `..._whose_device_has_not_sent_to_it`.
