# A revocation discarded the only copy of the history

**Problem.** An old phone approved a new one and revoked itself. The call succeeded before the new phone had asked for the
history, so notes to self were lost. The new phone could cause the same loss by revoking the old one.

| Option | Result |
|---|---|
| The old phone sends its whole history unasked | Rejected on paper. It expires if the new phone stays offline, and the new phone accepts only answers to its requests |
| Require a confirmation from another device | Rejected on paper. Each self-revocation would need a second device online, also where nothing can be lost |
| Require an earlier exchange with another device, whose mailbox has lost nothing since | Chosen. It costs one request per candidate, and no other device need be online |

The device records to which own devices it has sent a whole answer. Every later operation passes through their mailboxes. `PeekEnvelope`
with `checked_device_index` tells whether one of those has expired, or belongs to an earlier epoch. `only_copies.rs` has the tests.

## What remains

- The answer may still be in the other device's mailbox. If that device then stays offline beyond the retention, the history is lost, with a gap.
- A node before 0.3.0 cannot check a mailbox, and the device then assumes that nothing has expired.
- Revoking another device is refused only on a newly linked one. A stricter rule would refuse to revoke a lost phone.
- A device that has pruned its history, or skipped a blocked account's envelopes, counts as a copy.
