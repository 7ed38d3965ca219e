# The final promise check

The checker was written from the documents, the `.proto` files, the executable and the Python wheel, without the Rust source.

## What the documents promise

This list was made before the existing checks were read.

| ID | Promise | Source |
|---|---|---|
| P1a | An acknowledged send survives any crashes and power losses, and the loss of a minority of disks | guarantees |
| P1b | A shard without a majority of current replicas acknowledges nothing | guarantees |
| P1c | The epoch stays while only a minority of disks is lost, and after a power loss of all nodes | replication |
| P2a | Each device receives every operation addressed to it, once, with dense sequences and unchanged bytes | guarantees |
| P2b | One device's operations arrive, and are shown, in order | guarantees, history |
| P2c | An edit or delete never takes effect before its message; a delete is final; the last edit wins | history |
| P2d | Nothing that a device has shown disappears, also after `kill -9` of the device | device-store |
| P2e | A retry is recognized at any age; a pending operation is eventually uploaded, once | architecture, device |
| P3a | Devices of an account with the same operations have the same order, texts, flags, unread count and digest | guarantees |
| P3b | A read marker covers only what its device showed, and stays private | history |
| P3c | A linked device gets the whole history, and a restored copy loses and repeats nothing | device |
| P4a | Missing envelopes are announced by `ResyncRequired`, with their range and senders | architecture |
| P4b | A device that lacks an acknowledged operation shows a gap; five rounds of sync close it | device |
| P4c | Nothing expires early, even with one wrong clock; expiry is at most 5 s or 5% late | guarantees, interfaces |
| P4d | A shard that may have lost operations starts a new epoch, and its devices get `ResyncRequired` | guarantees |
| P5a | No relay file, log or backup has plaintext, conversation IDs or keys | security |
| P5b | A revoked device, a removed member and a blocking account get nothing later; an added member nothing earlier | encryption |
| P5c | A delete overwrites the text in the device's files | device-store |
| P6 | An operation that reaches one mailbox reaches all, even if its sender never returns | guarantees |
| P7a | A node with an old, empty or corrupt disk catches up before it votes or answers, without an operator | guarantees |
| P7b | A full disk refuses sends, loses nothing, and resumes when space returns | operations |
| O1 | The cluster serves during moves, splits and a rolling restart, and loses nothing | operations |
| O2 | No node exits by itself, except after corruption or a storage error | relay |
| O3 | Input above a limit gets a refusal, and later sends proceed | architecture |
