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

That argument assumed that the trim's entry survives. In seed 8,062,629 a lossy recovery lost it: two replicas had a mailbox trimmed
to 10 and the third to 0, and the device's node saw no need for a trim. A cursor from the third would also have got `TRIMMED`, a false
report of a restored device. The record now counts the early trims, so every replica derives the same applied trim from its log.
Waiting until the entry is durable was rejected on paper, since snapshots and backups have the checkpoint without the log. A trim at
every subscription would add a command to each login.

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

## One envelope log per shard instead of a queue per mailbox

The baseline kept a `VecDeque` of 112-byte envelopes per mailbox, whose fields were slices of the log entry. A profile at
saturation (3 nodes on 3 cores, half of `reference.toml`, 10,000 operations/s) put about 14% of the relay's CPU in apply,
reference counts, allocation and drops, nearly all of it cache misses. Recent envelopes are now records in one append-only
buffer per shard, linked backward per mailbox, and signing keys left the account record.

| Two machines, alternating | Operations per CPU-second | Peak RSS |
|---|---|---|
| Before | 3,421; 3,441 | 432; 433 MiB |
| After | 3,663; 3,456 | 356; 375 MiB |

I expected 10% and got between 0 and 7%. At a fixed rate the event loop spends what it saves on smaller batches, and the
store, at 37% of the CPU, hides the rest. The memory gain is real: envelopes no longer keep whole log entries alive.

mimalloc's small allocations are 3% of the profile, again as cache misses on its free lists. glibc's allocator, whose
thread cache is last-in first-out, was no faster (3,116 and 3,683 against 3,379 and 3,625 operations per CPU-second at
8,000 operations/s), had a worse p99, and used 60 MiB less.

## Checkpoints in steps, and other attempts at the tail

Timing each phase of the event loop showed rounds with 8 to 10 ms of CPU in `flush`. I blamed the three passes over a
shard's 3,300 modified accounts (capture, plan, release), and made the capture copy-on-write, the plan incremental and the
release constant. Each variant below ran once on each of three machines, in rotating order: 3 nodes on 3 cores, half of
`reference.toml` at 11,000 operations/s, with the value log and a flush interval of 2 ms.

| Variant | Operations per CPU-second | p99, ms | CPU in `ruvo-shard` |
|---|---|---|---|
| Whole passes | 4,572; 4,507; 4,781 | 102; 115; 56 | 7.1; 7.1; 7.2% |
| In steps | 4,484; 4,363; 4,389 | 99; 84; 79 | 7.4; 7.6; 8.2% |
| In steps, and touching an entry's accounts before applying it | 4,539; 4,535; 4,733 | 161; 74; 83 | 7.4; 6.7; 6.3% |
| That again, in a second series | 4,573; 4,710; 4,488 | 143; 64; 69 | |
| That, with mimalloc never returning memory | 4,581; 4,790; 4,420 | 118; 80; 66 | |
| That, without huge pages | 4,342; 4,342; 4,396 | 178; 78; 103 | |

My guess was wrong: the long rounds remained, and no difference in p99 is above the noise of these virtual machines, whose
threads also stall for up to 73 ms without using CPU. The 9 ms rounds may be first touches of a huge page; I did not
confirm that. Steps stayed, at about 0.5% of the CPU, because the pause would otherwise grow with the size of a shard. The
prefetching pass gained under 1% and was dropped.
