# A recovered device accepted a revoked key's forged add

**Found by** an independent model tester. An ordinary member supplied the add without the [promised cutoff](revoked-key-with-a-member.md), and the outsider then read the device's messages.

**Cause.** Control operations that were not addressed to the account were exempt from the promise, since an author that has left cannot reach later members. An operation
whose membership was unknown counted as not addressed, and a device that has not fetched the group knows none. A new test showed that an admin could use the same
mistake against any member with a gap, by building the forgery on a change in the same page.

**Fix.**

- For a member, the exemption needs proof that the operation was not addressed to it.
- A device whose gap may hide the group first waits an hour for any member or the author's account to supply the cutoff. It shows a gap and holds the group meanwhile.
  The group's creation does not wait, since the group's ID authenticates it.
- An add [passes the cutoffs on](waiting-for-a-cutoff.md). Without that, the stricter rule refused valid changes from every member that was added after the revocation.

| Tried | Result |
|---|---|
| Waiting only while the own account's gap is open | The tester's script still failed: the relay's send counts close that gap before the first answer |
| Waiting only in the first hour of a device with a `new_device` gap | 9 of 100 seeds of the simulator's new `--theft` mode accepted a forgery. In the five that I examined, no such gap was left, mostly because an expiry had replaced its cause |
| Waiting during any gap from a link or a recovery, and passing cutoffs only to the admins of a large group | A regression that an independent model tester found: a recovered device that was then added to a large group, or by an earlier version, failed with `not_member` for the hour. Only a gap in the author's account now starts the wait |
| Sending the cutoffs to every added account | A regression that another model tester found: 100 adds to a group with 5,000 retired operations uploaded over 7.7 MB, and later sends timed out. Beyond 256 KiB, only the suppliers now get them (`large_add_sends_no_cutoffs_to_ordinary_members`). That was a regression too, which a third model tester found: another added account with such a gap failed with `not_member` for the hour, unless the adder answered |
| **Also sending the parts that list the add's control operations over Megolm** | Chosen. The adder uploads each once for all accounts: at most 64 KiB for each control operation of a retired key, and at most the whole cutoff. The new member needs no answer, and admits nothing more without a cutoff (`recovered_device_joins_a_group_whose_add_omits_the_cutoffs`) |
| Voiding the supplier's answer instead of opening a gap | Rejected by reading: operations that wait for a device list are judged after the answer has counted, so the group would not be held |
| Storing each operation until its ancestors are known, and judging it then | Not built. It protects only founding members, since a forger can branch off before any later add |

**Tests.** `member_cannot_supply_a_forged_add_of_an_unknown_group_to_a_device_with_a_gap`, `admin_cannot_supply_a_forged_add_that_builds_on_an_unknown_change`, and
`new_device_accepts_the_changes_before_its_add_after_an_hour_without_their_cutoff`. The device simulator's `--theft` mode draws the order of links, recoveries, syncs and expiries.

**Cost.** If only members without the cutoff answer such a device, the changes of members by a revoked device are missing, with a gap and a hold. That lasts an hour for
those before the account's add, and until the cutoff arrives for later ones. An account that an earlier version adds during such a gap cannot send for that hour.

## What remains

After that hour, and for a newly added account without a gap, the exemption applies. In one run, a device promotes a member and leaves, its account revokes it and never returns, and
that member, of an earlier version, adds the account. In the other, a thief signs the same promotion and leaving after the revocation. The device gets the same input, and
refusing it makes the honest group unusable for good. `member_cannot_supply_a_forged_add_to_a_device_that_fetches_the_group` is expected to fail.
