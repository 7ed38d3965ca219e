# Review of the device's six rules

A model that wrote none of the code tried cases next to the known faults, on real loopback clusters: 76 directed cases
through the command line, 6 through Python, one race through the Rust SDK, and 162 random command sequences with an exact
oracle. Some mixed in devices, stores or a relay of version 0.1.0. The directed command-line cases last ran at 2a5c402,
where 59 pass. The others ran once, on earlier commits.

## What was tried

| Rule | Cases |
|---|---|
| 1. What was acknowledged stays | Removal after a block, an expiry or a release, from a second device, by an old admin, on an old relay; upgrades with hidden messages; 100 removals that raced with 1,590 messages |
| 2. Current membership | Blocked admins and members; removals that expired or were lost; restored outboxes; former members as witnesses; cancelling each kind of held operation; overwritten state |
| 3. Visible gaps | Links and recoveries around a block; mutual blocks; pruned and damaged suppliers; chains of revocations; read markers |
| 4. Once, in order | Restored edits, deletes, state, adds and removals; 120 messages across four conversations with removals |
| 5. No dead ends | Admins that leave, resign or delete their account; recovery in groups of 2, 3 and 36, and with old members |
| 6. True results | Cancelled requests; a full disk during a removal; self-revocation; deleted accounts; damage; wrong clocks |

Not tried: forks of a process or of a device list, lost one-time keys, 16 lost devices, unavailable shards, Kotlin and Swift.

## Fixes that were verified

- `delete-account` dropped the outbox, and left a group with a deleted admin.
- A re-added member's online `send` failed with `not_member` without applying its mailbox.
- A message that was damaged in the outbox was acknowledged, vanished, and left a permanent gap.
- A device that was linked from a pruned one showed neither the messages nor a gap.
- Releasing a held removal of an admin hid the messages of a member that this admin had added.
- A restored device's first online `send` silently omitted a member that was added after the backup.

## Open at 2a5c402

| Rule | Steps | Result |
|---|---|---|
| 2 | B blocks the ordinary member X, X leaves, B sends | X reads it. Only a blocked admin causes a hold |
| 2 | A removes X, adds N and is recovered or restored. X answers first, and A sends | It is acknowledged, and N shows neither it nor a gap. `is_exhausted` is vacuous for one member |
| 2 | A adds N, is restored, and sends before it connects | The same. A reissue keeps the view of an operation that the other copy never had |
| 1 | On a 0.1.0 relay: A blocks X, X sends, A unblocks, A's other device removes X | The message vanishes for all. The cutoff counts as complete, although that relay reports no ended block |
| 1 | A blocks the admin X, X adds N, A removes X and releases the hold | N is no member |
| 5 | B blocks the admin of a group of three | Each operation stays held until it is released, even leaving |
| 5 | Two members remain after a restore of the admin and the relay, or after a deleted admin's envelopes expired | The hold ends only by a release |
| 5 | One byte of a stored title changes | `corrupt_store` from the list of conversations, and after an add from every sync. Nothing repairs it |
| 2 | A successor changes the members of a group with a 0.1.0 device | That device sends to removed members and omits added ones |
| 3 | A 0.1.0 device is added after a title was overwritten | It shows a gap until it upgrades |
| 6 | A held message is cancelled, and an earlier backup is restored | It is delivered |

The first three rows and the last are fixed since, and a blocked admin holds operations only after a change of members
([sync-gaps.md](sync-gaps.md#a-blocked-members-leaving)). The hold with two members stays, because no answer confirms its own author.

A damaged title is [now a gap](damaged-headers.md). Of three minor faults, two are fixed: a cancelled value stayed in its author's
files, and a device that had revoked itself still returned receipts. Only the sending device marks a message to a deleted account as
failed. Telling the others would need a private operation for each such message.

Reading the code found nearly all of these. The random sequences found the restored sender, and the blocked member again.
In 10 of them, an account outside the group showed a lasting gap after a relay restore, which is right: it cannot know.

## Changed tests

These verdicts come from reading the changes through 26b057c.

| Test | As strict |
|---|---|
| Webhook retries | Yes. One dropped request and five responses are 6 failures |
| Store fixtures | **No.** It requires only the oldest format, so format 6 has none |
| `check_every_order` | **No.** Above 8 operations it sampled 5,000 orders. It is exhaustive again |
| `edits_wait_for_their_expired_originals_and_unsent_operations_survive` | **No.** It dropped `pending_count` |
| `later_member_does_not_close_the_gap_of_an_absent_author` | **No.** It accepts a hold or none |
| `blocked_account_reaches_no_device_until_it_is_unblocked` | The gap is the new rule, but the comparison of digests was lost |
| Mailbox checks, a forgotten send, large groups, pruning, future timestamps, notifications, the model | Yes, for the changed rules |

All five are restored: format 6 has a fixture, and the three device tests assert `pending_count`, exactly one hold, and equal digests.

## The simulator's oracle

At first it accepted every endless hold, excused a voided edit or add if the SDK reported it as failed, and no test asserted
its result. All three are corrected. These exemptions remain at 26b057c:

- A hold counts as endless only with two other members, and all blocks end before the final checks. That hides the holds above.
- One block disables the check for overwritten values in its seed.
- After a release, the membership of added accounts is uncertain for that operation.
- A conversation with a gap is not checked for its members or an admin, and a failed removal or demotion is always accepted.
- An operation that a restore of both its device and the relay made untraceable is not required.

It generates no account deletion, damaged header or old device, and rule 6's cancellations, full disks and forks rest on other tests.

## Cost of a catch-up

300,000 operations on one 8-core guest, with fat LTO, in three alternating rounds of three runs:

| Build | Median | Range | CPU time |
|---|---|---|---|
| 571889e | 2.96 s | 2.72 to 3.56 s | 16.8 to 18.9 s |
| 74aa062 | 3.48 s | 2.87 to 3.80 s | 17.5 to 21.8 s |

That is 18% slower, against a limit of 10%. The newer build won the first round, so noise may explain part of it. A profile showed no
dominant function on the applying thread. `--compare` fails between these builds, because the older one cannot open store format 6.

The 18% did not reproduce. The machine has no hardware counters, so I divided the samples of `perf` by those in Ed25519 verification,
which is the same work in both builds. The applying thread and the whole process then cost 1% more than at 571889e. Raw CPU time
had differed by 11 to 19% in the same profiles. The number of syncs is equal, and the log gets 18% more pages.

Both builds with thin LTO, on 8 cores of an idle 32-vCPU AMD EPYC guest, in four alternating rounds of five runs:

| Build | Medians of the rounds | Median | Range | CPU time | Written |
|---|---|---|---|---|---|
| 571889e | 2.90, 3.19, 2.87, 2.77 s | 2.89 s | 2.63 to 3.26 s | 18.1 to 21.5 s | 340 MiB |
| 9d6d7f2 | 2.82, 2.70, 3.12, 3.13 s | 2.97 s | 2.69 to 3.42 s | 18.0 to 21.0 s | 365 MiB |

That is 3% slower, and within the noise. Before that run, a receipt in a backlog stopped being decrypted twice, and an outgoing content
hashed twice. The benchmark's catch-up has neither, so their gain is not measured.

The whole benchmark takes 760 s of CPU time instead of 298. Its 51 senders never received, and now apply their mailboxes before each
group operation.

`first_created_handle` is not stored, so it cannot tell that an earlier process created an operation after a restore. That is why an
offline send still omits a new member. Each outbox entry should record the copy of the store that created it.
