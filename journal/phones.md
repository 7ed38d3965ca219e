# Phones: silent messages, first notifications, a new recovery key and suspension

A trial as an app team found four things that a phone app needs in its first week. Nothing here ran on a phone.

## Silent messages

A reaction was unread, became `last_message` and caused a high-priority wake-up.

| Option | Verdict |
|---|---|
| A new action | 0.1.0 would store it as a no-op and hide it, but the digests of one account's devices would differ for good |
| A flag in the content | A delete erases it, so a deleted reaction would become the last message |
| A flag in `NewMessage` that no merge rule reads | Chosen. 0.1.0 shows an ordinary message, and has the same digest |

The flag is beside `Action`, not in it. The equivocation rule compares actions, and the two versions would otherwise pick
different copies of a message that its author sent both ways.

In a large group, thousands of receipts can follow the last message. Skipping them in one index is linear, and a second index of
the other messages would cost each insert. Two disjoint partial indexes keep one entry per message, and a page merges two queries.

The migration must read every header, because 0.1.0 recorded nothing about the flag. One damaged header then kept
the store from opening, so the migration first turns such headers into gaps, in a scan of its own.

## The first notification

The second process lacked the sender's device list, and its login could only peek. It now fetches the list. Trusting the
identity key in the Olm message would have needed no change of the relay, but would let the relay forge a notification.

A group's first message also needs the creation, which is in an earlier envelope. The process peeks at up to 4 of them.
A wrong guess: that a message can share an envelope with a later receipt. Only a new member's control operations are batched.

## Replacing the recovery key

The device list of 0.1.0 already has the entry, and its relay enforces it. The obstacle was the recovery record, whose key is
derived from the recovery secret and stored on every device.

| Option | Verdict |
|---|---|
| A new record key, sent to all devices | An offline or released device would overwrite the record under the old key |
| The old record key, sealed in the list's entry | The text keeps its length, so 0.1.0 would accept it, derive a wrong key and overwrite the record |
| The old record key inside the new recovery key | Chosen. 182 characters instead of 118, which 0.1.0 refuses |

After a relay restore, the old key can fork the list before a device gives the entry back. Its devices were already revoked
again, but the key stayed valid. A device now repeats the replacement too.

## Suspension on iOS

| Option | Verdict |
|---|---|
| Only document `close` before a suspension | An app that misses the callback is killed, even while idle |
| A lock file in the app's private container | An extension would lock another file, and two writers would reuse ratchets |
| An idle connection to a second database as the lock | Chosen. It needs only the exemption that the main database needs anyway |

The main database cannot be the lock, since a notification's reader would count as a writer. The option is off elsewhere: a POSIX
lock ends when the process closes any handle of the file, and `flock` does not.

With a plaintext header, a wrong key does not fail `PRAGMA user_version`: it returned a value, and the first read of the schema
failed as corrupt. The key check now reads the schema. Released encrypted stores are not converted, since that rewrites the first
page and moves the salt, which would have to be atomic, for a version that was never built for iOS.

Also read: `mio` sets `SO_NOSIGPIPE` on Apple's systems, SQLite needs no temporary directory, and a sleep already ends the
session. `disconnect` did not wait for a background checkpoint, which holds a lock; it does now.

The package cache had the standard libraries of both `aarch64` targets for Rust 1.93.1, but not for 1.95. That of `armv7` was not
installable on Linux, and Debian has no NDK. The check takes 27 s on 32 cores, and 3.3 minutes of CPU time.

## Measurements

Medians of 11 `ruvo device` commands in ms, including the process's start, with an encrypted store and a local cluster. The
build had no LTO, and the 32-core machine had a load average of about 60.

| Command | 100 messages, then 10 silent | 200,000, then 20,000 silent |
|---|---|---|
| `list-devices`, as a baseline | 13 | 14 |
| `list-conversations` | 13 | 14 |
| `history --last 50` | 17 | 16 |
| `send --offline`, without and with `--silent` | 21, 19 | 21, 21 |
| `fetch-notification` of a new contact | 34 | 35 |
| `replace-recovery-key` | 34 | 38 |
| The migration from format 5, 3 runs | 19 to 25 | 1,586 to 1,818 |
| The same without the scan for damage, in an earlier run | 43 to 48 | 905 to 1,065 |

With the 0.1.0 program as the relay and as one device of the account, the digests were equal before and after a read marker. Its
relay refused the old recovery key and accepted the new one, its device kept sending, and a new contact's notification was
`Unavailable` after 27 ms.
