# A member can still deliver a revoked key's forgeries (open)

**Found by** an independent model tester, as the rest of [unrelated suppliers](unrelated-suppliers.md). A thief who keeps a revoked
device's key, and is or was in a conversation with another account, supplies what that key signs later. A replaced recovery key works too.

**Cause.** Nothing records what the device had signed when it was revoked, and its valid history must stay for recovered and added devices.

## A cutoff that the revocation signs

Designed and not built. Each form fails:

| Cutoff | Why it fails |
|---|---|
| A time | The signer chooses an operation's time |
| The last counter of each stream | It binds no content. A forgery reuses an earlier dot, and wins the equivocation with a lower hash. An entry of the list also has at most 512 bytes, and the relay would see the conversations |
| A hash of the operations | Only a revoker that has them all can compute it. After a recovery the revoker has none, and the peer's copy is the only one: a valid message and a later forgery then look the same to every device |

For a revoker that has caught up, this would work: the entry sets a flag, and the revoker writes a control operation with the hashes of the
revoked device's headers to each conversation. A device that sees the flag accepts from third accounts only what such an operation lists.
It needs a new action in several parts, and a rule for abandoned lists, which a revoked key can sign from any earlier entry.

## Attempt: accept only what is missing

A mailbox has delivered all that the revoked device validly sent, unless there is a gap or a hole. The attempt refused a revoked or abandoned
key's operations from a third account otherwise. It changes no protocol.

- It stops the forged edit on a device that has missed nothing.
- In 2,500 seeds of the device simulator, it refused no honest operation that a device lacked.
- It cannot cover a group's control lane, which later members need from others. The forged add still took effect.
- By reading, a direct peer gets around it by reporting a dot as damaged, which makes a hole. So does a supplier that waits for a link or a restore.

**Tests,** expected to fail, in `device::tests::admission`: `member_cannot_supply_an_edit_that_a_revoked_key_signs_later` and
`member_cannot_supply_an_add_that_a_revoked_key_signs_later`.
