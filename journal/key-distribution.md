# Megolm sessions, their keys, and omitted devices

## Problem

Every operation is encrypted once for up to 5,000 accounts. A key must reach exactly the devices that may read what it
encrypts, although senders have outdated device lists, and a delete must leave nothing on a device that yields the text.

## Cipher

| Option | Prototype measurements | Verdict |
|---|---|---|
| Olm per device | 23 µs and 256 bytes per device and message: 0.3 s and 3.2 MB for one message to 12,500 devices | Only for keys |
| Megolm, keys over Olm | 29 µs per message, whatever the audience; 51 µs to decrypt, in any order | Chosen |
| MLS | Not measured: it needs one agreed order of commits per group, which mailboxes do not give | No |

## What a session belongs to

The design had one session per conversation, rotated on removal, with exceptions for read markers and for edits and deletes
whose audience differs. Each exception is a place to forget a rule. A session is instead keyed by the hash of its exact
set of accounts. Removal, addition and all exceptions then need no code; only a revocation, age and count end a session.
The cost is a new key for everyone when a member is added, where the design sent one key to the new member. In a large
group that is one Olm message per device for each change of members, as measured below.

A group of 5,000 accounts with one device each, on a local 3-node cluster, in the dev profile, at a load average of about
70 on 32 cores, in one run of the test `group_of_five_thousand_accounts_receives_its_messages`:

| Step, until acknowledged | Time |
|---|---|
| Create the group: 4,999 device lists, prekey claims and Olm sessions, and keys in three sends | 3.7 s |
| The next message, including a new connection | 78 ms |
| Remove a member, then send a message with a new key for 4,998 devices | 0.59 s |

## Omitted devices

| Option | Problem |
|---|---|
| The new device starts a sync | Needs the sender to come online again. It remains as the fallback |
| The sender encrypts the operations again for it | Uploads every body twice, and the device cannot tell which of its undecryptable envelopes that settles |
| The sender keeps each session's first key, and resends it on request | The store then decrypts a week of recorded ciphertext, including deleted messages |
| **The sender keeps the key at each incomplete send's index** | Chosen. 229 bytes per send, gone at its completion |

Exporting a key costs a signature, so the sends of one step share the key of the first. That alone shortened a pipelined
upload of 30,000 messages from 5.4 to 5.8 s to 4.6 to 4.8 s (three alternating runs, dev profile, reserved cores). The upload
is bound by one core; a third of it is the two remaining signatures per message.

Even the chosen key decrypts the stored ciphertext of a message that is deleted before its acknowledgement, and a retry
needs those bytes. An erasure therefore discards the keys of all incomplete sends. Receivers advance their ratchets past
each stored message for the same reason; the stored first index then tells a replay from a message without a key.

## Sync messages

The design encrypted sync with a Megolm session of its own. A sync message has one recipient, so it is an Olm body instead.
That needs no session state, no signature (45 µs to verify, prototype measurement), and leaves no key on the sender.

## Olm headers in the parallel pipeline

Olm is sequential and a message decrypts once, so its state must be committed with its effects. With bodies of earlier
envelopes still being decrypted, a send could commit an Olm state that had consumed a later header, and a crash would lose
that key.

| Option | Problem |
|---|---|
| Decrypt headers only in the final commit | Every body after a new key in the batch is decrypted on one thread |
| Look ahead on copies of the Olm sessions | Each header is decrypted twice, at up to 240 µs, and a send invalidates the copies |
| **Commit Olm's effects first, with a second cursor** | Chosen. It shares a transaction with the previous batch's commit |

The second cursor was not in the first plan, which let redelivered Olm messages fail. That failure cannot be told from a
lost page of a sync answer, so each crash during a link would have restarted the transfer.

A sender's device list is fetched before its first envelope. Waiting without a limit would let any unavailable shard block
a mailbox. Putting the list in the first header avoids the wait, but a list can exceed the header's 16 KiB. The mailbox
waits 10 s and then treats the envelope as undecryptable, which sync repairs.
