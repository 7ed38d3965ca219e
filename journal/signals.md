# Signals

## Problem

An app could send a notice of typing only as a message. It was stored on the relay and on every device, waited behind the mailbox, and its loss was a gap.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The key | The X25519 secret of the two devices' identity keys, which needs no earlier message | An Olm session or a sender key starts with an envelope in the mailbox, so a first signal would wait behind the backlog. Lost signals would also use up a ratchet's skipped keys. The price is forward secrecy |
| Authenticity in a group | Each recipient's copy of the body's key is bound to the body's hash | A signature per signal would be evidence to third parties |
| Finding the connection | The sender's node passes the signal to every full replica of the shard | Going through the leader adds a hop, and stops signals during an election |
| Stale device lists | A list is fetched again after a minute, and for each call offer | An answer from each recipient's shard, as a send gets, would make every notice of typing a round trip per shard |
| A call to a sleeping phone | The replicas keep the offer and the caller's later signals in memory for 30 s | With the offer alone, a phone that wakes late rings for a call that has ended |
| The wake-up | A flag `is_call` on a wake-up of high priority | A third priority would be unknown to existing webhooks |
| When a device reports it | As soon as it is read, outside the transaction of a catch-up | With the events of that transaction, it would wait for the commit |

## What remains

[feature-targets](feature-targets.md) has the later measurements.

- The relay's simulator and the protocol client of `promise-check` send no signals or mutes. Only that checker's SDK devices do.
- Groups of more than 1,024 members would need a group key, since a signal carries one key per device.
