# How mailboxes are stored

## Problem

A node's memory must not grow with stored envelopes or dormant mailboxes, a backlog of 300,000 envelopes must read
sequentially, and the store's share of the roofline is 22 to 39 of about 160 µs per operation.

## Chunks, not envelopes

Prototype measurements (10 M envelopes of 300 bytes, fjall batches):

| Key per | CPU per envelope | Warm scan |
|---|---|---|
| Envelope | 7.3 µs | 2.1 to 2.3 M envelopes/s |
| Chunk (one mailbox's envelopes of one checkpoint, up to 64 KiB) | 4.2 µs | 14 to 20 M envelopes/s |

Chunks won on both.

## A checkpoint is captured first and written later

On paper, "a checkpoint writes what is still unacknowledged" writes nothing for connected devices. But devices
acknowledge about once per second, and at capacity a checkpoint is due every two or three seconds. I estimated that three
quarters of the connected mailboxes would have an unacknowledged envelope at any moment. Each would cost a chunk and later
its deletion, which triples the number of keys.

Options:

1. Leave young envelopes out and keep the WAL for them. Recovery would need the sequences of those envelopes without
   applying their entries again. Rejected as too intricate.
2. Capture the state at index A, wait 1.5 s, and write it with the trims that were committed meanwhile. A trim is a
   maximum, so replaying it later has no effect, and a replica that answers between A and the trim is still right, because
   the device has stored what it acknowledged. Chosen. `checkpoint_delay = "0s"` turns it off.

## Expiry is one number

Expiring by visiting mailboxes would make apply time depend on the number of dormant mailboxes, and would read the store
on the event loop. Instead, time entries divide the log into periods, each envelope carries its period, and expiry raises
`expired_period`. Readers compare the two. Space is reclaimed during checkpoints, by each replica at its own pace.

The expiry index has one entry per non-empty mailbox, for its oldest chunk. My first idea was one entry per chunk, but
most chunks are trimmed within hours, and a visit costs a 45 to 100 µs seek 30 days later for nothing.

Reclamation replaces expired chunks with one chunk that lists their senders. Reads and trims then need no second table for
`ResyncRequired`.

## Trimming without a scan

fjall has no range deletes, and finding a mailbox's keys costs a seek. A mailbox's record says whether it has a single
chunk, whose key is then known. That is the common case for a device that acknowledged just too late.
