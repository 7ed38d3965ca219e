# The targets of attachments, backups, signals and consent

All figures are from release builds without LTO, on 6 or 12 cores of a guest whose other 20 were saturated, with the directory store. The manual has the methods.

| Target | Measured | Met |
|---|---|---|
| One stored copy for 1,000 members | 4 MiB and 80 bytes for a file of 4 MiB, which each member downloaded and compared | Yes |
| 80% of a plain upload | 95 to 96% at 1 Gbit/s. On loopback, 141 to 177% of one connection, and **44 to 54% of six** | At 1 Gbit/s |
| 80% of a plain download | 96 to 97% at 1 Gbit/s. On loopback, over 250% of one connection, and **66 to 69% of six** | At 1 Gbit/s |
| 32 MiB of memory | 8 to 12 MiB more than `send`, which has 33 MiB | As an increase; **not as the process's total** |
| A concurrent text within 100 ms | At most 62 ms of 19 on loopback. At 1 Gbit/s the slowest of three runs took 59, 96 and **142 ms**, of 48 | Not in one run |
| Transfers resume after a kill | `send-file` of 100 MiB, killed at 1, 1, 22, 65 and 96 MiB of its copy: one message each after `sync`, with the right bytes. Before, none | For a path |
| A restore of 300,000 operations within twice a catch-up | 4.0 and 4.3 s against 5.2 and 5.4 s, on 6 cores | Yes |
| An increment costs only what changed | 447 bytes for one message. A delete rewrites its segment of 2 MiB, and each call has one `HEAD` per MiB of the backup: 0.15 s for 128 MB. Its CPU time is **30 ms with 1,000 contacts and 352 ms with 10,000** | In bytes, apart from deletes; **not in time** |
| A signal within 50 ms behind 100,000 | Medians of 4 to 8 ms, and at most 38 ms of 451 | Yes |
| A muted conversation causes no push | A gateway got no wake-up for either of two devices after a text, an edit, a file and a call offer, nor in a muted group. It got them for another conversation, and after `unmute` | Yes |
| A request gets no receipt | None in a direct conversation or a group, also after `mark-read`. Both arrived after the other device had accepted | Yes |

The backup's repair now also has a test on Garage, with one deleted and one changed segment. It found no bug. Nor did the fuzz target `signals` in 831,540 runs, with coverage
of only the target's own crate, or the test that mutates sealed signals.

## Signals: the step, not the commit

The guess was that the commit of 32,768 operations made the maximum. Timing each step showed commits of 13 to 23 ms, and steps of up to 58 ms. A long step lets more batches
finish their decryption, so the next is longer, until it reaches the limit of 32. The slowest signals took two or three such steps, probably behind the envelopes that those had released.

Each cell has three alternating runs. The 100,000 messages are in one conversation.

| Batches per step, operations per commit | Slowest signal, 6 cores | Catch-up | Slowest signal, 12 cores | Catch-up |
|---|---|---|---|---|
| 32, 32,768 (before) | 99, 146, 146 ms | 1.46 to 1.59 s | 105, 117, 120 ms | 1.05 to 1.20 s |
| 16, 32,768 | | | 42, 55, 68 ms | 1.09 to 1.23 s |
| 8, 32,768 (chosen) | 29, 31, 35 ms | 1.48 to 1.68 s | 25, 35, 38 ms | 1.18 to 1.31 s |
| 8, 8,192 | 32, 38, 40 ms | 1.48 to 1.65 s | | |
| 4, 4,096 | 21, 24, 25 ms | 1.43 to 1.71 s | | |

It is a trade-off. On 12 cores, the benchmark's mixed backlog of 300,000 took 5.43, 5.26 and 4.05 s with 8 batches, against 4.32, 4.40 and 3.71 s with 32. On a quieter machine, 150,000 took 2.02, 2.18
and 2.37 s against 2.17, 2.18 and 2.10 s. Short steps only after a first signal would cost nothing, and would pass this benchmark, which signals every 10 ms. But a call offer is a first signal.

## A kill during the copy

`send_file` uploads while it copies, so a kill left chunks in the store and no message. The store now has the file's path, size and time of modification until the copy is complete, and the next
process repeats the call when it opens the device. That needed no new table.

- **Continuing under the same key was rejected.** A change that leaves size and time equal would reuse the nonces of uploaded chunks. Starting over repeats only what was uploaded during the local copy, but the quota counts the file twice.
- **The first version passed its test and failed by hand.** It was in `open`, and `ruvo device sync` opens a device with `complete_link`.
- A copy of the store does not repeat the call, since its original may have. A snapshot of the whole file system from during the copy can send the file twice.

## What stands in the way

- **On loopback,** an attachment reaches 3.5 Gbit/s. It does more than a plain transfer: it encrypts, hashes, and writes a local copy, which an upload also syncs, on the store's own disk here. That was not profiled. Without the copy, the original could not change after the call.
- **A text on a full link** waits in the link's queue. Here it crossed that queue of 20 ms on every hop, also between the nodes. A window that follows the delay needs finer progress than `fetch` reports.
- **A stream or a `Blob`** cannot be opened again, so a kill during its copy still loses the call.
- **An increment examines every conversation,** at about 35 µs each. Skipping one needs a stored mark of change that no path misses: late contents, acknowledgements, erasures and branches all add to a backup without
  a new operation. A missed mark would silently omit data, and the device simulator does not yet check what a backup has. It was not attempted.
- **An import** uses one core, and a catch-up all. Against the 3.7 to 5.4 s of 12 cores it is within the target too, but it was not measured in the same session.
- **A signal behind many conversations,** whose commits are longer, or behind the sync of a slow disk, was not measured.
