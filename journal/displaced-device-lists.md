# A thief's forks displaced a genuine abandoned list

**Found by** a model's reading. Any retired key can sign forks of its account's device list, and any account could supply them. A device kept the first 16,
and then refused the genuine list that a relay restore had abandoned, and with it the operations of that list's devices. It also passed the 16 on.

**Cause.** One limit for all suppliers.

**Fix.** A supplied list belongs to its supplier, whose latest 64 are kept, and verifies only what that account supplies. Once it has verified an accepted
operation, it is kept for that conversation, and only then sent to others. Keeping it for all conversations was rejected: a stranger can make a device
accept the creation of a group. Lists from the relay, from the own account and from the list's own account count everywhere.

**Test.** `device::tests::admission::forks_of_a_thief_displace_no_list_that_a_member_supplies`.

**Cost.** One column in store format 8. A device of an earlier version still passes a stranger's forks on, which then count against its own account's 64.
