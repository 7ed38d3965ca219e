# A recovered device passed forgeries on to devices with the cutoff

**Found by** an independent model tester. A member answered a recovered device first, with a revoked key's forgeries and without the [cutoff](revoked-key-with-a-member.md).
The device that had signed the cutoff, and other members, then showed the forgeries too.

**Cause.** A recovered device did not wait for a promise of its own account, whose device may be lost. Every device trusted its own and the author's account with any operation.

**A failed fix.** Applying the cutoff to every supplier stopped that. Another model tester then reverted the relay's machines before a revocation. The cutoff omitted a valid message
that only a tablet had, and the account's devices refused it from each other for good, without a gap. That was reverted.

**Fix.** The receiver cannot tell these cases apart, but the supplier can: the tablet had the message from its mailbox, and the recovered device from a third account.

- A device records the dots that it accepts without proof, and its answers mark them. Only for those does a cutoff overrule the own or the author's account.
- Its own later cutoff leaves out those that another cutoff omits. Any valid cutoff that lists an operation admits it, so the next revocation would otherwise spread them.
- A recovered device waits up to an hour for a promise whose device it has not revoked. Once it had accepted a forged add, others could never complete the membership behind its messages.

| Rejected | Why |
|---|---|
| Refusing with a lasting gap | It loses the tablet's message. A gap in its own operations also keeps a device from signing cutoffs, which a thief could then cause |
| Trusting only devices that precede the revocation | It cannot order the devices of another account, and a device that the tablet links later would be refused |

**Tests.** `recovered_device_waits_for_the_cutoff_of_an_active_device_of_its_account`, `recovered_device_neither_passes_on_nor_signs_the_forgeries_that_it_accepts_after_its_wait`
and `cutoff_decides_about_what_the_own_and_the_authors_account_mark_as_unproven`. Both testers' scripts pass.

**Cost.** One bit per operation in an answer, which earlier versions ignore. If the promising device is lost and the correspondents lack the cutoff, the revoked device's
history arrives an hour later, or when the user revokes the lost device.

**What remains.** A device of an earlier version marks nothing, so `cutoff_also_decides_about_what_the_own_and_the_authors_account_pass_on` is expected to fail.
A device that revokes the cutoff's signer also invalidates that cutoff, and then signs what it has accepted.
