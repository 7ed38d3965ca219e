# Disappearing messages

## Problem

Every device must erase a message at about the same time, without an operation that says so, and no sync or backup may bring it back. Devices must still agree on their digests.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What an expiry is | A pruning of one message: the header stays and the content is overwritten | As a deletion it would change the digest, so two devices would differ whenever their clocks did |
| Where the lifetime is | In the message's signed payload. The conversation's setting only supplies it | Reading the setting at the message's time lets a late or concurrent change move an expiry that has already happened |
| When it starts | At the relay's timestamp | The first reading differs between devices, and would need an operation. The author's clock can be wrong |
| Edits | They carry their message's lifetime, and are erased with it | An edit that arrives without its message would otherwise stay |
| The clock | The device's, corrected by its last difference from the relay's | With the relay's alone, nothing expires on a device that is offline |
| A clock that jumps forward | The wall clock only hides a message. The relay's last time plus the uptime since erases it. That needs no boot ID: after a reboot the sum is still a lower bound | Erasing by the wall clock and fetching again, which was the first design, loses the message if no other device has it. Erasing only when connected keeps texts on an offline phone. A device that reboots offline does that now |
| The guard against discarding an only copy | A flag of its own for erased messages | The flag of pruning would have turned the guard off for every conversation with a lifetime |
| The backup | Each segment records its first expiry, and the next `back_up` after it rewrites that segment | Filtering at recovery leaves the text readable to whoever has the recovery key |

## What `promise-check` found

- An expired message with a pending edit was shown as both deleted and edited.
- The checker itself had never received an SDK event: it called `take_event` without `wait_for_event`. It also still searched the relay for the IDs of groups, which their logs reveal.

## What remains

- The ciphertext of an expired file stays in the object store for its usual time. No device has its key.
- The erasure after an upgrade from 0.2.0 was checked by hand, and has no test.
