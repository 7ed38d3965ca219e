# The history store, and the speed of a catch-up

## Problem

A catch-up of 300,000 operations should take 5 s on 8 cores. Megolm costs 14 CPU seconds but runs in parallel, so the
limit is the one thread that applies and commits. The prototype measurement for SQLite was 1.3 to 1.5 s for 300,000 rows
with one index and 72 MB. The history needs three indexes and 170 MiB, because each operation has a 210-byte header and a
signature. I aimed at 2 s and did not reach it.

All figures are from a machine whose load average was between 35 and 160, and whose disk was shared with other benchmarks.
One binary needed between 17 and 24 CPU seconds for the same catch-up, so only figures of one row or one table compare.

## Layout (`history_store` benchmark, CPU seconds, including 0.65 s of parsing)

| Change | Before | After |
|---|---|---|
| First layout: wide rows, a row per content, three current indexes. 8,192 operations per commit | | 5.5, 5.5, 6.0 |
| The same with 1,024 per commit | | 8.8, 9.1, 9.4 |
| The same with 32,768 per commit | | 4.0, 4.4, 4.5 |
| Skip lookups in a range of subject keys that is known to be unused | 5.5, 5.5, 6.0 | 5.3, 5.4, 6.2 |
| 16 KiB pages | 5.3, 5.4, 6.2 | 5.2, 5.3, 5.4 |
| Narrow rows, packed chunks, 32 rows per insert and a deferred index of dots, together. 4,096 per commit, one run | 6.7 | 5.4 |
| A cache of 128 chunks, for serving a sync (wall seconds for 104,000 operations) | 0.60, 0.63, 0.70 | 0.49, 0.69, 0.71 |

- The batch size mattered most, which pointed at pages rewritten per commit: one page of the dot index per active stream,
  and one wide row's page per edit. The second layout addresses both. I expected 35% and got 19%. I did not measure its
  four parts separately.
- `STRICT` made SQLite journal every page of a multi-row insert, even with `OR FAIL`: 3% of the profile.
- The chunk cache gained nothing and was removed.
- 16 KiB pages wrote 1,347 MiB instead of 792 in a real catch-up, for 6.8 s instead of 7.1. Rejected for the sake of flash.
- My first profile was 45% `malloc`, because the generator's garbage shared the heap. The benchmark now uses the binary's
  allocator.

Ten times the operations took 54.8 CPU seconds instead of 4.2, and 3,000,000 operations leave local calls unchanged.

The connection thread of a real catch-up spends 48% in the engine and its statements, 25% in commits and 13% in
checkpoints. What I did not try: a payload file outside SQLite, which would write the 130 MB once instead of twice but
complicates erasure, backups and an encrypted store; and checkpoints on another thread, which exclusive locking prevents.

## Pipeline (`device` benchmark)

| Change | Result |
|---|---|
| 4 batches of 2,048 per commit instead of 1 (one run each) | 7.1 s instead of 8.3 |
| 7 or 6 decryption threads instead of 8, on 8 cores (one run each, load 50) | 4.4 and 4.4 s instead of 4.7 |
| The store on tmpfs (one run each) | 5.4 s instead of 6.8: what waiting for the disk costs |
| A 32 MiB cache and a checkpoint every 25,000 pages, instead of 16 MiB and 10,000 | 5.0 s instead of 4.4, and the same bytes written |
| 3 batches of 2,048 per commit, 7 threads and a 16 MiB cache, against the first pipeline (4,096 per commit), alternately | 6.6, 6.3 and 6.0 s against 6.3, 6.2 and 5.9 s. No gain |
| 2 batches per commit and 8 MiB of credit, against 3 and 10 MiB, alternately | 6.2, 6.1 and 6.3 s against 5.6, 6.0 and 6.4 s. Peak RSS 94 to 96 MiB against 92 to 112, and once 122 |
| A step ends early for a waiting caller, and takes no batch when it uploads or completes an own operation | Median time to a send's acknowledgement 33 ms instead of 104 ms. That catch-up takes 7.0 s instead of 6.2 |

The single runs misled me: the alternating comparisons show little or no gain beyond 4,096 operations per commit. A step
takes two batches, which keeps the memory well below 128 MiB. The catch-up met 5 s only in the quietest minute. The worst
waits of a call, 115 to 270 ms, did not clearly improve. I believe that they are checkpoints on the shared disk, but did
not confirm it.

## Membership

Every membership operation evaluates all of the group's membership operations again. In a group that was built by 5,000
single adds, one more add costs 46 ms, all 5,000 in one batch 51 ms, a message 20 µs, and the first message after opening
the store 31 ms. Creating those 5,000 one at a time took 221 s in total, so an app should add accounts in lists. An
incremental evaluation would remove this, at the price of a second implementation of voiding.

## A stale sync request costs a whole upload

After answers were planned only once the earlier envelopes are applied (`device-review.md`), the benchmark's catch-up took
17 to 22 s instead of 6. Its devices were linked one after another and then stayed offline, so each had the later ones'
link requests at the head of its mailbox, with empty version vectors. It answered each with the entire backlog, which
those devices also had in their own mailboxes. Before that fix the conversations were unknown when the answer was planned,
which hid the cost.

The benchmark now completes the links first, since it measures a catch-up. The waste remains in the product: an answer
includes operations that arrived after its request. Limiting it to what was stored when it was planned should be safe,
because later operations reach the requester's own mailbox, but needs care with tombstones and with forwarding.

With the links completed, the catch-up took 8.1 to 8.3 s and 28 CPU seconds on the idle machine, and 6.6 to 9.3 s on three
separate 8-core machines. So the guess that the earlier 6.2 s was inflated by other load was wrong.
