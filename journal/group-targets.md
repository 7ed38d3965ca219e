# Groups: each guarantee and target beside its evidence

**Problem.** Groups had [a log](logged-groups.md), but [imports](group-imports.md) broke two of its guarantees in rare cases. Several device seeds failed, five allowances of the
oracles were too broad, and two targets for 5,000 accounts were not shown to be met.

## Guarantees

| Guarantee | Evidence | What stands in the way |
|---|---|---|
| 1. A later message reaches an added member or shows a gap, and never reaches a removed one | `leak` and `silent_gap` of the simulator, which excuse an import only after a restore of the relay. `stale_device_imports_nothing_…`, `block_prevents_an_import_…` | A restored relay forgets a change until a device that has it connects, which is an accepted cost. A restored backup's pending message omits later members |
| 2. An acknowledged message is never hidden or failed later | `late_failure`, `hidden_message` and `failed_but_shown`. `device_that_has_lost_its_own_leaving_gets_no_acknowledgement` | A restored store cannot know of its original's acknowledgement, and reports a failure until sync withdraws it. After a restore of the relay, members ignore what a removed account writes to its own import |
| 3. Order across conversations, and no wait for another device | `delivery_order`, for which a gap is now an excuse only after a fault. `message_that_precedes_its_head_…` | A log whose shard is silent for 5 s is overtaken, with a gap. An operation in a group without an import can wait 5 s for answers |
| 4. Stored histories open, and their groups continue | `group_of_the_last_release_shows_the_same_…`, and backups of old groups | A group in which all remaining devices have a gap, while a member never answers, cannot be imported |
| No cycle among the modules of `device/` | None by name matching, also within `sync`, `outbox`, `inbox` and `gap_state` | |
| 20,000 new seeds pass | **Not met.** 6 of 6,400 failed on three builds with these fixes, and 3 of 700 with `--imports` and six features that lose data. Without the fixes and with the broader oracle, 8 of 9,904 sampled seeds did | [The open seeds](#open). A seed takes 1.4 s of CPU time, so 20,000 need 8 core-hours per build |

## 5,000 accounts

Three runs at 19e04bfa on six reserved cores, without link-time optimization. [device-performance.md](../docs/device-performance.md#large-groups) has the method.

| Call | Target | Measured |
|---|---|---|
| Creation; a member's first send | 3.5 s, 20 requests | 62 to 71 ms and 10; 2.5 to 3.0 s and 11 |
| A later send | 2 kB | 544 B |
| A send after an add | 10 kB more | 1.5 to 1.8 kB more |
| A restored member's sync | 1 s | 0.48 to 0.54 s |
| A change of members after 1,000 instead of 100 | No slower | 8.4 to 9.4 ms instead of 10.5 to 11.3. Right after opening the store it takes 1.04 to 1.3 times as long, because the log is loaded |

The last row took 25 ms instead of 12.5 in one run before. The recovery record listed every account that the group had ever had, and 70% of the CPU time went into recomputing it, with one query per former member.
A group now counts as large for the record once its log has had 32 accounts. That took the upload from 5.0 kB to 380 B. The first send did not change: its earlier miss came from saturated cores. It needs 7 to 8 s of CPU time, so it misses 3.5 s on two cores.

## Only an informed device imports

A device that has lost a removal, while no other is online, sees the same as one that has lost an ordinary message. So it must leak, wait or fail. Only the last was built.

| Option | Assessment |
|---|---|
| Import after 5 s, as before | It leaked (seeds 10216 and 120023), and a removed account got acknowledgements that the members ignored |
| Keep the operation pending | It loses no text, but it is a hold: it waits for another device, and either blocks the outbox or is overtaken |
| Send the ciphertext, and the keys later | The audience is signed, and an acknowledgement promises the keys |
| **Ask the members, and fail after 5 s** | It keeps all four guarantees. The cost is that a message which 0.2.0 has held can fail at the upgrade, and its text is erased |

A request makes an informed member import the group, so no new rule decides which answers suffice. A block counts only if the relay has counted a change, or else one blocked member would stop every old group.
A loss on the relay does not count, because it gives all members a gap at once.

## Other fixes

| Seeds | Cause | Fix |
|---|---|---|
| 5006, 810002165 | A departed sender supplied messages whose key was discarded or had expired, and nothing proved its right | Each checked envelope without a key admits one operation |
| 810008295, 810015790 | The same after the gap had closed with another device's answer | After a gap, a former member may fill a hole before a checked message |
| 810010507 | An answer omitted messages whose acceptance was unreported during an outage, and closed the gap without them | It waits for that acceptance |
| 123072, 810004670, 810003525 | One restore started two incarnations, and the second repeated accepted sends, which then failed | One incarnation, and no failure for a displayed message. No directed test covers the latter, or a snapshot of a restored store |
| 210032 | A backup repeated a leave that a removal had completed without an entry | It ends no later membership |
| 123297 | An own device never repeated its incomplete answer after a loss on the relay | It does. No directed test |
| 300134 | A device stopped, because it tried to repair an import under its conversation's ID | That answer is dropped. No directed test |
| 810000692, 810008367 | The oracle did not know that opening a conversation writes account state, and ignored a withdrawn failure after a restore of the relay | It knows both |
| A test that failed 3 of 24 runs | A lost device among a large group's daily suppliers delayed an offer for an hour, depending on the date | Only a supplier that has made an offer is awaited. 36 of 36 pass |

A seed that passes after a fix may just have another history. 810002165, 810008295, 810015790, 810003525, 810004670, 810008367 and 210032 were diagnosed from their traces only.

## Wrong guesses

- I failed every restored operation whose view preceded the import. After a restore in place, that included new messages (seed 810016681). Only 0.2.0 could cancel one.
- I suppressed the failure of a displayed message before a refused one was undone, which would have hidden every refusal. Reading found that.
- The monitor's first rule for withdrawn failures took a restored device's empty list for a withdrawal, in 2 of 700 seeds.
- I doubted that an acceptance can stay unreported for 70 s, until a trace showed it. Why no ping reported it is not known.

## Open

| Seed | Bug | Why |
|---|---|---|
| 1057 | An admin whose device list has forked cannot change the members | The log keeps no fork point, so accepting a fork would readmit a revoked key, and existing devices would refuse the entry. It has an expected failure |
| 810014834 | The delete of a restored message omits a former member that has the first copy | A wider audience gives a lasting gap to one that lacks it. It has an expected failure |
| 810006407 at 3954f13c and ba57ea14 | New members await state that they have | Each add came from a device with a gap, so it announced state, and no marker followed. Each of three accounts then left for a while. Their terms cover every version, but `verify_state` combines only the device's own with one supplier's, and asks only accounts that were members at its add. A fix must store and merge several summaries. It has an expected failure |
| 810018466 at e4432c62 and ba57ea14 with `--imports` | A lasting hole in the author's stream | A write of state failed and became a no-op, which has no second copy. Its header was damaged before another device had it, and the final stores lack that dot. The header is really lost, but the oracle assumes a second copy of every write of state, so it reports a false gap. The oracle is unchanged |
| 810020158 and 810020560 at ba57ea14 with `--churn` | An account that was removed and added again is no member after a fork. One restore suffices | A device's branch ends between the removal and the add: in the first seed that of the account's own restored backup, which leaves, and in the second that of a member that was removed meanwhile. `compare_branch` takes its repetition for a new decision, and drops the lost add. Ignoring all entries without an intent there would readmit an account whose later, real removal is repeated from another branch. A safe fix needs the repeated entry's identity in each repetition, which a leave and an admin's update lack. It has two expected failures. The former members that the second seed's account lists are those at its removal, as for any former member |
