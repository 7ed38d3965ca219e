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
| O4 | A deleted account neither logs in nor signs up again | device |
| O5 | Once a device's write has succeeded, none of its earlier ones takes effect | protocol |

O4 was added on a second reading, and O5 when the documents began to promise it.

## Method

Release builds without link-time optimization, and the wheel of the same commit.

**One machine.** Each run is one scenario of `promise-check/run --wheel` for 120 s, on 3 or 5 nodes: 200 sends per second
from the second client, and about 15 SDK devices. Every device sends and acknowledges at most 30 ms before each kill. The
machine had a load average near 90 on 32 cores, from other work.

**Thirteen machines.** Twelve one-core virtual machines in three zones ran two clusters, with a retention of 30 days and of
40 s. A thirteenth ran `promise-check/run --relay --wheel` against each, and `ruvo bench --relay` against the first, with
6,000 connections and 1,000 operations per second. No new epoch was permitted.

| Second | Fault |
|---|---|
| 32 to 72 | Power loss, which drops unsynced writes, of one machine, of a zone, and of all twelve |
| 90 to 135 | A zone is cut off; a zone is cut off in one direction; all three zones are separated |
| 146 | A zone loses power and returns with disks from second 21, two of them without a reboot |
| 175 | A zone returns with empty disks. One machine is bootstrapped again |
| 205 | One machine's WAL is corrupted |
| 225 to 258 | The disks of one zone are full, and then of two |
| 272 to 335 | A zone's clocks are off by +2 h, -2 h, +90 s and -90 s. Meanwhile another zone loses power |
| 345 to 377 | Each cluster splits 8 shards; a power loss and a partition follow within a second |
| 392 to 480 | A rolling restart with `check-restart` |
| 486 to 550 | 3% packet loss and slow disks; a node is drained; its zone is cut off and loses power; all machines lose power |
| 565 | A zone pauses for 6 s |

## Results

The last two fixes came after the first full check, so it was repeated. No check reported a violation on these commits.

| Commit | One machine | Separate machines |
|---|---|---|
| 211e056 | 66 runs, 788 faults, 1,424,182 acknowledged sends | Thirteen, without the drain: 222,680 acknowledged sends |
| 948a3f5, which fixes the controller's reports | 36 runs, 332 faults, 580,728 acknowledged sends | Thirteen |
| 326de4f, which fixes late clock readings | 22 runs, 148 faults | Four |

**The run on thirteen machines was not repeated on 326de4f**, for lack of machine time. In its place, three relay machines
with a retention of 10 s ran for 295 s. One clock at a time was off by +2 h, -2 h and -90 s, during pauses, partitions and a
power loss; then all three lost power. While a clock was behind, no delay exceeded 3 s, which is within the promise.

| | One machine, 326de4f | Four machines, 326de4f | Thirteen machines, 948a3f5 |
|---|---|---|---|
| P1a, P2a, O3: acknowledged sends; envelopes | 301,496; 1,206,148 | 66,082; 333,699 | 224,381; 1,128,876, and 4,687,650 of `ruvo bench` |
| P1b: sends without a majority, none accepted | 2,442 | Not checked | 418 |
| P1c, P4d: new epochs | 42, all in `data-loss` | 0 | 0 |
| P2b to P2e, P3a: views; messages | 13,270; 20,924 | 3,962; 7,373 | 12,189; 24,725 |
| P2c, P3b, P5c: edits; deletes; read markers | 4,559; 1,491; 1,121 | 1,440; 467; 434 | 6,265; 2,104; 1,518 |
| P2d, P3c: SDK devices killed; restored; linked or recovered | 310; 27; 29 | 60; 11; 7 | 184; 34; 21 |
| P4a: `ResyncRequired` for expiry; for trimming | 2,692; 1,546 | 175; 442 | 187; 1,908 |
| P4b: final views with an excused gap; with a private one | 8; 0 | 10; 14 | 0; 6 |
| P4c: envelopes delivered at an age above the retention less 1 s | 39,770 | 7,109 | 11,240 |
| P5a: scans of the relay's files | Each run | For texts only | For texts only |
| P5b: SDK revocations; removals of members | 19; 35 | 7; 11 | 21; 52 |
| P6: sends delivered but never acknowledged | 4,665 | 700 | 4,868 |
| P7a, O5: `CaughtUp` answers; logins, none stale | 50,840; 22,569 | 12,079; 3,329 | 40,980; 11,645 |
| P7b: machines with a full disk | None | None | 8 |
| O1, O2: no node exited by itself | `reshape`, 2 runs | No change of nodes | 16 splits, 24 restarts, 2 drains |
| O4: deleted accounts | 359 | 84 | 354 |

## What the check found

**A read marker was missing without a gap (P4b).** After a restore or an expiry, another member's answer cleared `has_gap`,
but only the account's own devices have its markers, so read messages became unread without notice. On 064ba09 this failed
10 of 28 runs on one machine and both on thirteen. It first looked transient, and specific to expiry; it also followed plain
restores, and in one run was permanent. The SDK now reports `has_private_gap`. The check lets that flag excuse only other
devices' markers, and requires it to end unless the last copy can have been lost. No later run failed it.

**One full zone stops all sends.** With the disks of one zone full, the cluster acknowledged nothing until space returned,
although every shard had a majority with space. That is documented and loses nothing, but it was the longest stall: 33 s.

## Where the check was wrong

Each change was reviewed by someone who did not write it.

- It took a returned `flush` for an acknowledgement, and reported a lost message in 1 of 80 runs. The link from the sender's
  leader to the recipient's was blocked, and `flush` promises only acceptance. A first experiment seemed to refute that:
  with one pending send, no `SendAck` comes and `flush` times out. With a second send that completes, `flush` returned
  before the acknowledgement for 7 of 24 devices. The workload now also calls `wait_for_acknowledgement`, and everything
  that `flush` confirmed is due in the final views.
- It expected the gap between a blocking and a blocked account to close after a new epoch. They exchange no sync messages,
  which the documents now say.
- The first outage on thirteen machines was marked 2 s after the partition, when the devices had already been redirected,
  so it covered 2 sends. It is now marked at once.

## Not checked

- Push, delivery receipts, pruning, encrypted stores, concurrent changes of members, and groups above 32 accounts.
- Restores, links, revocations and deletions in a run with new epochs, and so the two cases in which the documents say that
  a gap is not shown. New epochs, backups and added or removed nodes were checked on one machine only.
- The two last fixes were found by the simulator. This check passed both with and without them, so it does not test them.
- Wrong clocks and power loss on devices; torn writes within a 4 KiB block; a load balancer.
- O3 for any limit but the body's size, and O5 for blocks and push tokens.
- P5a finds known plaintext in files. It says nothing about memory or the strength of the encryption.
- A gap that stays is accepted whenever a restore or a revocation could have lost the last copy, so some may be false.
