# One bad signature broke a group for everybody who was added later

**Found by** an independent model tester. A member sent a no-op with an invalid signature, and was removed. The next new member could never
send, and listed the wrong members.

**Cause.** Members took the no-op from its author unverified, and built on it. The new member got it from the admin, verified it and refused it.

**Fix.** A group's control operations are verified from their author too. Earlier versions still accept such an operation and build on it, so it
is accepted from its author once another member names it. A named hash does not authenticate a third account's copy, since any member
could then forge an admin's change.

**A regression.** Another model tester found that a new member then refused a creation that a device of the adder's abandoned list had signed,
because an add comes without those lists. Sending them would not have helped with an adder of version 0.1.0. The author's account is therefore
trusted as before until the device is a member, and an admin also afterwards for its other devices. An admin, or a member that knows who will be
added, can thus still plant a bad signature. `admin_supplies_the_control_operations_of_its_abandoned_list` shows it.
The tester then showed that an add by another admin had always failed that way. An add now also sends the authors' abandoned lists to each device of the new
member that has an Olm session by then (`new_member_gets_the_abandoned_list_of_the_groups_creator`). Any other device showed no message of the group until it had synced,
as the tester showed next. A backfill now sends the lists before its key (`omitted_device_of_a_new_member_gets_the_abandoned_list_of_the_groups_creator`).

**Tests.** `device::tests::admission::control_operation_of_a_group_needs_a_valid_signature_from_its_author_too` and
`unsigned_change_is_accepted_from_its_author_once_another_member_builds_on_it`. Two other tests had supplied control operations without a listed
key's signature; they now sign them, and assert the same.

**Cost.** One Ed25519 verification per control operation of a group. A group that already builds on a bad signature stays broken for new members.
