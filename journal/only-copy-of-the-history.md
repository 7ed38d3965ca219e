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

## Revoking another device

The first rule refused only a newly linked device that revoked the one earlier device that had not answered. It lost the history if a second
earlier device was silent too, if an expiry had replaced the gap's cause, if a later device had inherited the only copy, or if the caller was
an old device with expired envelopes or a restored store.

Every operation that reaches one device of an account reaches the others, or leaves them a gap or a hole. So the call now fails exactly while the
caller has one that the device has not answered since it opened. One peek finds an expiry that the caller has not noticed. Only then, or with a gap, does
the call read the mailbox, and it answers no request of the account meanwhile, since the device may be a thief's. The cost: a device with a gap needs
`--force` to revoke a lost phone. Eight tests and the reproduction `expired-own-conversation-has-no-gap` did that, and now force it.

Both checks run inside the device list's compare-and-set loop. Two copies that revoked themselves at once had each counted on the other.

The device simulator records the texts that only the revoked device had, and checks at the end that another device got them.

## A copy in a mailbox, and a pruned copy

Two losses remained. The answer, or a later note, could expire in the other device's mailbox. And a device that had pruned counted as a copy.

| Option | Result |
|---|---|
| The other device confirms each self-revocation | Rejected on paper. It is the only option that also sees an offline pruning, but every self-revocation would fail once |
| The other mailbox must have no unread envelope of the account | Rejected on paper. The revocation's own sync answers requests, and uploads messages of which correspondents have a copy |
| It must have no unread envelope whose body has `is_own_history` | Chosen. `PeekEnvelope` returns the account's own envelopes in pages, and the call polls for 4 s |

A pruning sends the own devices the timestamp of the last pruned message of each conversation, and so does each answer to one of them. A device that
has pruned needs force to revoke one that has not, even if a third one has the messages: it cannot know who has supplied that one.

## A pruning that is offline

A laptop pruned offline, and the phone then revoked itself on the evidence of the laptop's trimmed mailbox. Either the pruning or the revocation must wait for the other device.

| Option | Result |
|---|---|
| The other device confirms each self-revocation | Rejected on paper. Every self-revocation needs a second device online, and that one can still prune offline after its confirmation |
| `prune_history` fails offline | Rejected on paper. The call has no timeout, and an app that prunes at its start would never succeed |
| Hide at once, keep the bytes until the report is in the mailboxes, and undo the pruning if the device list then shows a self-revocation | Chosen. It needs the table `retained_contents`. An offline pruning frees no space on an account with several devices |

The revoking device also reads its mailbox again after its wait. That wait was 4 s, less than the download of 300,000 messages. It is now a quarter of the
caller's remaining timeout, and starts again whenever the other mailbox advances. No fixed time decides a test that expects success; a refusal takes longer.

## What remains

- A pruning can complete between the other device's last check and its append. The result equals that of a pruning after the revocation.
  Closing that needs a condition in `AppendDeviceList`, which is a new feature version.
- A message to another account counts as copied once it is acknowledged. It is lost, with a gap, if it then expires in every mailbox.
- A node before 0.3.0 cannot check a mailbox, and the device then assumes that everything is stored.
- A recovered device revokes earlier devices that never answered without force, or every recovery would need it. A recovery of an account with
  16 devices replaces one of them unchecked.
