# The list of overwritten state in an add was too short, or too final

Both were found by an independent model tester.

## A new member got overwritten values

**How it showed.** After 2,500 keys were each written twice, a new member's store had 357 overwritten values.

**Cause.** The add's list was silently cut to 2,143 ranges, at an assumed 60 bytes each. Only what it lists is withheld.

**Fix.** A further range of a stream counts with its encoded size, 2 to 14 bytes, and an add whose list does not fit fails. It is checked at its
creation, and again before it is sealed. Merging ranges would hide current writes, and
splitting the add would entitle the account to everything that the first part omits.

**Tests.** `add_omits_thousands_of_overwritten_values`, `add_fails_if_it_cannot_list_the_overwritten_state`.

## A new member lacked the current value, without a gap

**How it showed.** An add listed the title's first write as overwritten. A removal then voided the second write. The members showed the first
title again, and the new member none.

**Cause.** The list is final: nobody serves a listed write, and its dot is no hole.

**Options.** Not listing a write while its overwriter's removal is pending leaks it if the overwriter stands, and misses a removal that the adder
does not know. Serving a listed write that is current again needs new rules on both sides, and a responder that merely lacks the overwriter would leak.

**Fix.** An admin writes the value again, with the timestamp after the original's, so that any later write still wins. It does so only if it has every
write that the add names as current, and a writer of that register has been removed. Every version understands the result.

**Tests.** `member_gets_the_omitted_value_that_a_removal_makes_current_again`,
`admin_that_lacks_the_current_write_does_not_repeat_an_omitted_one`.

**The gap.** Until an admin synced, the member had no value and no gap. It now shows one if a register has lost the value that its add listed, and no operation follows both the add and the
removal. My first version looked only at the removal's cutoff, and left a false gap in a seed of `devices_of_an_account_converge_through_sync`, whose register had another value. The test is
`new_member_shows_a_gap_for_an_omitted_value_that_becomes_current_again`.

**What remains.** The repeated value stays if the original is voided later. There is no gap if the confirming admin knew the add but lacks the voided write, until another admin syncs.
