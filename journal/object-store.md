# The relay's object store

## Problem

A 100 MB video that was sent as messages put 620 MB on the relay, and delayed every other conversation of its sender until it was uploaded. Backups
need objects that never expire. Neither belongs in a Raft log. The options below were compared on paper, apart from the libraries.

| Decision | Chosen | Rejected |
|---|---|---|
| An object's name | The owner, a random ID and the chunk's index | The chunk's hash, as first proposed. The device would have to encrypt a file once before it could ask for URLs, and the relay would have to remember 100 hashes to charge a retry once. Readers verify hashes in any case, since every recipient has the key |
| Quota | A leaky bucket per account and kind, with the last 64 uploads | A row per object: 30 M new keys a day at the target load. A charge per request: a device that retries against a failed store would use up its quota |
| Who deletes an attachment | Its author's device, with a signed URL | The node: it would need a durable queue, or would lose deletions in a crash |
| Expiry and unused backup objects | One stateless sweep per shard leader | S3 lifecycle rules: they follow neither a changed retention nor a deleted account, and a directory has none. A queue of deletions in the shard: it misses abandoned uploads, and a restore loses it |
| How a sweep learns what is unused | A query with a read-index check, after the listing | The leader's local state and a minimum age: a leader that was paused for longer than that age would delete a new backup |
| A directory's URLs | The signing node's own ephemeral port, with a key per process | A shared key and a fixed port per node: both need provisioning, and a URL would still name one node |
| S3 library | `rusty-s3`: it signs `Content-Length`, has no I/O, and adds 8 small crates | `object_store` refuses to sign that header, so a quota could not be enforced, and it falls back to the instance metadata service |

## What was wrong at first

- The sweep asked about objects, not chunks. An account could upload 128 MiB, register the same ID again with one byte, and list it in its backup for good.
  The query now names chunks, and those beyond the registered size are unused.
- `Backup.object_ids` was a repeated field, of which a frame of 4 MiB decodes to 64 MiB. It is now one concatenation.

## What stands in the way

- A sweep lists every key: 1.3 M requests for 1.3 G chunks. That is cheap beside their storage, but was not run at that size. Keys with the day of the upload would list only what has expired.
- A restored copy of a cluster that shares its bucket deletes the original's later backups. Only the manual prevents that.
- A store can only limit the size of an upload, not how often a URL is used.
