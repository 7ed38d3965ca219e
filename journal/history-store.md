# The history store, and the speed of a catch-up

## Problem

A catch-up of 300,000 operations should take 5 s on 8 cores. Megolm costs 14 CPU seconds but runs in parallel, so the
limit is the one thread that applies and commits. The prototype measurement for SQLite was 1.3 to 1.5 s for 300,000 rows
with one index and 72 MB. The history needs three indexes and 170 MiB, because each operation has a 210-byte header and a
signature. I aimed at 2 s and did not reach it.

All figures are from a machine whose load average was between 35 and 160, and whose disk was shared with other benchmarks.
One binary needed between 17 and 24 CPU seconds for the same catch-up, so only figures of one row or one table compare.

The next two sections are about the first design, which kept everything in SQLite and missed the target. "The redesign"
describes the current one.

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
checkpoints. What I did not try then: a payload file outside SQLite, which would write the 130 MB once instead of twice but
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

## The redesign

These figures are from an otherwise idle 8-vCPU AMD EPYC guest, with the cluster on the same cores. Its speed drifted by
25% within an hour, so each table compares runs of one invocation, which are single runs unless several are listed.

**Roofline.** Megolm takes 66 µs per message with 8 threads busy, so 20 CPU seconds, or 2.8 s on 7 cores. The disk writes
244 MB/s, so the first design's 840 MiB alone took 3.6 s. That design needed 11.6 to 13.5 s here. 2.3 s of it was an
upload of the backlog to another device (`sync-gaps.md`), which I disabled for the first two tables. The connection thread
used 7.3 CPU seconds besides: 3.7 to apply, 1.6 to commit and 1.1 for checkpoints.

### Fewer rewritten pages, in SQLite

Edits, deletes and the dot index change the same 2,000 pages in every commit, so I kept a transaction open across steps.
The session had to learn to return credit without acknowledging.

| Change, each on top of the previous | Time | Written |
|---|---|---|
| A commit per 4,096 operations, with the log synced only before an acknowledgement | 9.4 s | 844 MiB |
| A commit per 16,384 | 8.7 s | 526 MiB |
| A 32 MiB cache | 8.9 s | 525 MiB |
| Another thread syncs the log | 7.8 s | 525 MiB |
| Another connection checkpoints instead | 7.0 s | 587 MiB |
| A log of 128 MiB instead of 40 | 6.9 s | 596 MiB |
| A pipeline of 6 batches instead of 4, and 12 MB of credit | 5.9 s | 596 MiB |

I expected 4 s from this, and hoped to avoid a second file with a cipher of its own. But the thread still used 6.2 CPU
seconds, 1.3 of them in commits. The 130 MB of payloads also evicted the indexes from the cache.

### Payload files

Headers and contents moved to two append-only files, which other threads write and sync. With that I also moved the
parsing of Megolm messages and the freeing of operations to the pool, worth 0.2 s each in the profile.

| Variant | Time | Written |
|---|---|---|
| Checkpoints in the foreground, 4 batches | 6.2 s | 391 MiB |
| Checkpoints in the background | 5.8 s | 451 MiB |
| A pipeline of 8: foreground, only the log's sync in the background, checkpoints in the background | 5.5, 5.7, 5.2 s | 364, 364, 437 MiB |
| Then 8,192 or 32,768 operations per commit, instead of 16,384 | 5.3, 4.9 s | 554, 347 MiB |

The price is two more syncs for a send, which run in parallel. A stored send took 2.1 ms before, and 1.6 to 3.0 ms since.

### The rest

| Change | Result |
|---|---|
| A row of the dot index per 64 counters, instead of a deferred row per operation | 0.45 CPU seconds became 0.12. Read markers had forced the deferred index in almost every batch |
| Leaving the row ID out of the multi-row insert | 0.14 CPU seconds. SQLite journals such a statement in case the ID is no integer |
| Touching 32 operations' memory ahead of the merge | 5.1 and 5.2 s against 5.1 and 5.2. Removed |
| 8 decryption threads, or applying 4,096 operations at once | 5.3 and 5.4 s. Rejected |
| **Flat decryption jobs of 128 envelopes** | 4.0 and 3.9 s, in the next invocation and at equal CPU time |

The last was the surprise. A timeline of the profile showed the connection thread idle for 100 ms at a time while all
workers ran, which I took for waits for the disk. But a rayon worker that waits for part of its job steals other work,
including whole later jobs, and the mailbox can only store them in order.

`curve25519-dalek`'s AVX-512 backend decrypts in 44 µs instead of 66, and its serial one in 87. It needs `RUSTFLAGS`, which
a dependent's build does not inherit, and phones lack it, so it is not used. Batch verification would need a Megolm of our own.

### A bug that this introduced

A closing connection must now commit its open transaction, and it then reset the device's session state. If another thread
had connected meanwhile, that dropped the new session's queued envelopes, and the cursor moved past them: a test lost 3,138
of 10,000 messages. I found it by reading the code. Sessions are now numbered, and only the last may step or end.

### Sending meanwhile

A send must first commit the catch-up's open transaction. Each row is two runs with a send every 100 ms.

| Operations per step and per commit, for 1 s after a send | Catch-up | Store the message, median | Its acknowledgement, median |
|---|---|---|---|
| 1,024 and 32,768 | 4.9, 5.4 s | 26, 30 ms | 20, 19 ms |
| 1,024 and 2,048 (chosen) | 6.8, 6.2 s | 17, 16 ms | 20, 20 ms |
| 512 and 1,024 | 7.5, 6.6 s | 16, 15 ms | 20, 17 ms |
| 512 and 512 | 7.5, 7.3 s | 15, 15 ms | 20, 19 ms |

Only an outbox in a database of its own, with a second path into the history, would make a send independent of a catch-up.

## Membership

Every membership operation evaluates all of the group's membership operations again. In a group that was built by 5,000
single adds, one more add costs 46 ms, all 5,000 in one batch 51 ms, a message 20 µs, and the first message after opening
the store 31 ms. Creating those 5,000 one at a time took 221 s in total, so an app should add accounts in lists. An
incremental evaluation would remove this, at the price of a second implementation of voiding.
