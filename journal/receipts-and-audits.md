# The SDK's own traffic multiplied the relay's load

**Problem.** With three devices per account, delivery receipts cost 9 sends per direct message and 171 in a group of 20, and stopped above 32 members.
The daily audit cost an account 24 sends and 6 prekey claims, against 91 operations. Each Olm message was a send of its own, and each device spoke for itself.

## Receipts

| Option | Result |
|---|---|
| A Megolm message to the author's account | Rejected on paper. A lost key would open a gap, and each author of a group would need a session of its own |
| All Olm ciphertexts in one body | Rejected on paper. The bytes grow with the square of the devices, and an earlier version would not advance its ratchet |
| One Olm ciphertext in each device's header | Chosen. One send, and an earlier version decrypts and ignores it |
| Only the device with the lowest index answers | Rejected on paper. It may be offline for weeks |
| The own devices get the receipt too, and connected ones wait in turn | Chosen. The last sender is first, so only one message waits for a device that has gone offline |

The send has one more envelope per own device: 5 instead of 9 with three devices on each side. Devices that sync at the same moment each send one.

At first a passed check of the mailbox ended the delays. A sync then missed the receipts of messages that had waited for their group's log, so only a
long-lived connection without a pending sync delays them.

A wake-up's peek returned the last 16 headers of a sender, among which receipts could have displaced the key. Its limit is now in bytes.

## The audit

Each device sends one hash. The receiver must compare it at the envelope's position, so the body asks it to drain its pipeline first. An operation in flight
makes the hashes differ without a fault, so a first difference costs one reply, and only a second one the exchange. The audit no longer rotates Olm sessions.

Before `finalize-upgrade`, devices send the earlier messages, which version 0.2.0 reads. `own_traffic.rs` counts the envelopes.
