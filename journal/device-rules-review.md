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

A second model, which wrote none of the code either, repeated the open cases and added others: about 120 directed cases through the
command line, 28 histories with damage at random offsets, and 265 random sequences with suspensions, deletions, restores,
recoveries and devices of version 0.1.0. They include forked device lists, lost one-time keys, 18 recoveries in a row, unavailable
shards, silent messages, notifications and replaced recovery keys.

Not tried: forks of a process, Kotlin and Swift.

## Fixes that were verified

- `delete-account` dropped the outbox, and left a group with a deleted admin.
- A re-added member's online `send` failed with `not_member` without applying its mailbox.
- A message that was damaged in the outbox was acknowledged, vanished, and left a permanent gap.
- A device that was linked from a pruned one showed neither the messages nor a gap.
- Releasing a held removal of an admin hid the messages of a member that this admin had added.
- A restored device's first online `send` silently omitted a member that was added after the backup.
- A blocked member that had left read later messages, and a blocked admin held every operation.
- A recovered or restored admin silently omitted a member that it had added, also in a send before it connected.
- On a 0.1.0 relay, a removal hid a message that an ended block had withheld.
- Releasing the removal of a blocked admin undid that admin's add.
- A damaged title failed every call. It is [now a gap](damaged-headers.md).
- A 0.1.0 device ignored a successor's changes of members.
- A restored backup sent a cancelled message, and a device that had revoked itself returned receipts.
- After a relay restore, one deleted member held its group for all others, for good.
- An add or a promotion that looked redundant to an admin that had not synced was acknowledged without any effect.
- The command that found damage omitted the message, and reported no gap.
- A deleted member became the successor of the last admin.
- A member that left during a block still got the messages of one that the blocked admin had added, even after both had synced.

Reading the code found most of the first review's faults. Random sequences found the restored sender, and the redundant add, which the
simulator's users never made. In 10 sequences, an account outside the group showed a lasting gap after a relay restore, which is right: it cannot know.

## Third review

A third model narrowed the simulator's oracle, and ran 94 directed cases through the command line, at 7c5f4e7 or later. It wrote
none of the code except the three fixes at the end of this section. It verified these fixes:

| Fix | Cases |
|---|---|
| A [deleted admin](deleted-admins.md) has a successor | Two deleted admins; a deleted, removed or blocking successor; an unread promotion; a later link; relay restores |
| A [lost removal](lost-removals.md) holds the group | After an expiry with a restored or recovered admin; after restores of all devices; behind a lost add in the backup's outbox |
| A restored outbox keeps its order and its failures | Messages, edits, deletes, state and changes of members; two restores; a restore in place; a second device |
| Damage is a gap that sync repairs | 24 histories with zeroed, truncated or flipped `headers`, and a device that was linked from each. An upgraded store [hid its damage](damaged-headers.md) at first; a read marker; a truncated `contents` |
| A new member gets no title that a blocked account has overwritten | This review found that leak. The writer is removed, leaves or is unblocked; the witness blocks it too; another device or admin adds |
| No preview of a removed member's text | A sender of version 0.1.0 |

It fixed three faults, each with a test that fails without the fix:

- **A new device's hold ended without an answer, and an account that had left read its messages.** A postponed confirmation set
  `confirmed_at` to 1, which was also the time of the enrollment gap. One of 21,600 seeds showed it, only as `wrong_members`.
- **A cancelled message was delivered.** It had been uploaded before a relay restore, and `cancel` looked only for a stored copy.
- **After any cancellation, a restored outbox ignored what the other copy had sent or cancelled.** `must_update_pending` was set after the last flush.

## Fourth review

A fourth model read 153f937, 4ad6ba1, f954e02, afcb890 and a1c3682, and ran 18 directed cases on real processes. It wrote only the fixes below.

One case upgraded three nodes of version 0.1.0 one at a time, downgraded two, upgraded them again, finalized and restarted. In each of
its 8 phases, old and new devices sent messages and titles past a block, and an account joined. No message or title was wrong. A node clears
`writes_state` before feature version 2, and a shard counts it only after its log has started a branch.

Six cases leaked, and all pass now:

| Fault | Cause | Fix |
|---|---|---|
| An upgraded admin's lost removal left no evidence, and the removed member read later messages. Its lost message held the group | The count of changes started at 0 within an incarnation that had stored changes | The migration counts them |
| A new member got an overwritten title if its writer had been removed, and the write had expired, or the writer or the relay had version 0.1.0 | Only the new count of a block held an add for a former member | Its expired and unreadable envelopes and its other counted sends do too |
| An account that had left got a message's text | A repeated add of the sender followed the witness's add, but the leaving knew only the first | The witness must precede every add |

- The 32 random bits of a send ID miss a clone once in 4 billion comparisons, and only if the sequence and both counts are equal.
- Version 0.1.0 has random bits in place of the count of changes. Its lost message thus holds the group, and its lost removal does not in 1 of 256 cases.
- Its removal has the form of a confirmation, so the migration does not count it. If one is lost after the upgrade, the count is no evidence.
  Counting confirmations would hold groups for each lost one.

## Open

These break a rule:

| Rule | Steps | Result |
|---|---|---|
| 2, 3 | The operator deletes the only admin of a group with a 0.1.0 device. The successor changes the members | That device sends to removed members, and added ones miss its messages without a gap. Only its upgrade can help |
| 1, 2 | The relay and every store that had a removal are lost or restored, and all members answer | No device has [evidence](lost-removals.md). The hold ends, and the removed member reads later messages. All show a gap |
| 5 | A relay restore reverts an admin's deletion, and the successor adds an account | That account and the former admin list the old members, with a gap, until the operator repeats the deletion |
| 2 | One device adds an account while another device of its own account leaves | The added account's messages can reach the former member [until the adding device or an admin syncs](membership-races.md#an-add-and-its-authors-leaving) |

Rule 2 requires these holds, although they resemble a dead end. Each is visible, and a release ends it:

| Steps | Why |
|---|---|
| After a relay restore, one member stays offline | Only it can know whether it has left |
| One other member can answer, after a restore of the admin and the relay, a loss beside a deleted admin, or a blocked admin's change in any shared group | No answer confirms its own author, and the relay does not know which group an envelope changes |
| An admin's lost change of members has left evidence | It may have been a removal |
| An admin adds an account after a blocked member wrote state, and no other member can supply that | The new member would get the overwritten value |

Minor, on a 0.1.0 device: it shows a gap after joining a group whose title was overwritten, shows a restored message whose first copy
was lost after later ones, and counts a silent message as unread. A restored backup reports `not_member` as `operation_cancelled`.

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
its result. All three are corrected. These exemptions remain:

- A hold counts as endless only with two other members, and all blocks end before the final checks. That hides the holds above.
- An overwritten value may reach a new member if its adder had blocked the later value's author, and has released a hold.
- After a release, the membership of added accounts is uncertain for that operation.
- A conversation with a gap is not checked for its members or an admin.
- An operation that a restore of both its device and the relay made untraceable is not required.

It generates no account deletion or old device, and rule 6's cancellations, full disks and forks rest on other tests.

### Later changes

These verdicts come from reading the changes from 4360997 to 60cd9f9.

| Change | As strict |
|---|---|
| `wrong_failure` for removals and demotions; operation numbers instead of times; every order of nine operations; livelocks; redundant adds | Yes, stricter |
| `display_order` for a restored outbox | **No.** It excuses the reordering above, which rule 4 forbids. Any possible loss or gap suffices, also if the first copy survived |
| `leak` after leaving during a block | **No.** It would accept that leak again, although it is fixed once the former member and the new one have synced |
| A cancelled operation may succeed after a restore | It demanded success before, which was wrong. Accepting both **cannot detect** a backup that sends it despite the acknowledged no-op |
| `wrong_failure` for a restored outbox whose author lost its role | Yes, now that the removal must overlap the operation. At first any earlier one counted |
| A damaged header counts as a lost store | Only with `--damage-headers`. It **disables** `false_gap` for that device, and so excuses the read marker's gap above |
| `failed_but_shown` exempts a former member | Yes. The sender is told, as rule 1 demands |
| `silent_gap` for an erased direct conversation, and for a reissue after a new add | Yes. The first still needs a gap for unknown conversations |
| `not_supplied` for held operations and unreadable edits | Yes, except that pruning or damage on any device counts, not only on the supplier |
| `deleted_text` for a lost delete; a held reissue is not durable; `not_cancellable`; a second day of retries | Yes. Each needs its cause in the record |
| The reference model for edited messages and former members; `damaged_header_is_an_error`; a superseded snapshot | Yes, for the changed rules |

The exemptions that were too wide are now narrower:

| Exemption | Now | Injected fault |
|---|---|---|
| `leak` and `wrong_members` after leaving | The block must overlap both the add and the leaving, and no admin or leaving device may have synced with both | Nobody reveals the leaving: 2 of 40 seeds. Only its author does not: 0 of 40, so a directed test covers that |
| A cancelled operation after a restore | A message or an edit stays cancelled if its no-op was acknowledged and survives, unless the user releases it | The backup ignores the no-op: 4 of 40 seeds |
| Any block or expiry excused every overwritten value | A block counts only for the blocked account's operations, and a loss only after a release | None |
| Pruning on any device excused `not_supplied` | Not if the supplier's files have the text | None |
| `display_order`; a damaged header | The first is removed. The second no longer covers a header with a second copy | None |

Narrowing alone was not enough: the first injected fault passed 400 seeds with churn, because independent draws almost never
produce its steps. Users now perform both sequences as one activity.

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

After the later fixes, two 8-vCPU guests each ran three alternating rounds of three runs, both builds with one codegen unit and no LTO:

| Build | First guest: median; range | Second guest |
|---|---|---|
| 571889e | 3.12; 2.81 to 4.42 s | 4.28; 3.94 to 4.45 s |
| 793a86d | 3.28; 2.86 to 7.00 s | 4.32; 3.83 to 5.10 s |

That is 5% and 1% slower, on noisy hosts. The three slowest runs of the first guest were its last round, and I did not find their cause.
An attempt with dc6e67e had shown about 15%, but only the older commit's release profile has one codegen unit, and without LTO the newer
build did not inline the curve arithmetic.

The whole benchmark takes 760 s of CPU time instead of 298. Its 51 senders never received, and now apply their mailboxes before each
group operation.

`first_created_handle` is not stored, so it cannot tell that an earlier process created an operation after a restore. That is why an
offline send still omits a new member. Each outbox entry should record the copy of the store that created it.
