# When a gap is closed

## Problem

Version vectors show a hole only when a later operation of the same stream arrives. After an expiry, a link or a restore,
the missing operations may be the last ones, or belong to unknown conversations. The device must decide from other
devices' answers when `has_gap` may become false. Too early is a silent gap; never is an app that always warns.

## Options

| Rule | Failure |
|---|---|
| Any answer closes the gap | The responder may have missed the same envelopes |
| Every asked device must answer | One unused tablet keeps the gap open forever |
| An answer from a device without that gap closes it | Two devices that both missed each other's envelopes wait for each other |
| **That rule, or answers from all devices that could have written the operations** | Chosen. The second half must exclude authors that were restored or revoked |

Each answer ends with the responder's own gaps. The rules are a function of two small tables, gaps and latest answers, and
are evaluated again after every change, so no order of answers needs a case of its own.

## Shape of the exchange

The design had three kinds of message: request, answer, and what the responder lacks. The third is an answer to an
implicit request, so the responder simply sends a request, marked as a reply. Either direction then closes gaps, and a
request that was lost is replaced by any exchange that the other device starts.

Forwarding recovered operations to the account's other devices was first planned as another exchange. Counting the worst
order of syncs gave six rounds, against the five promised. They are pushed instead, against the version vector from
before the recovery, which takes at most five.

A newly linked device asks only its own account for the first hour. Asking correspondents too would transfer each
conversation once per member. For the same reason, in groups above 32 accounts only admins supply others' operations.

## Faults found

- **A silent gap after a revocation.** The rule ignored devices that were known as revoked when the gap opened. The test
  of a message without a surviving copy failed: a user revokes a lost phone first and syncs afterwards, so the phone was
  already known as revoked although its last message had expired unread. What counts is the device list at the last
  complete catch-up.
- **A permanent false gap**, found by reading. A restored device reported itself as restored until all correspondents had
  answered. One that never does would have kept every other correspondent's later gaps open. The report is now specific to
  the correspondent, and a test covers it.
- **A false completion**, found by reading. A new incarnation discards unaccepted sends, which may be pages of an answer
  whose `SyncComplete` would still follow. It now drops unfinished answers and starts new exchanges.
- **Two more silent gaps**, found by reading. "All devices have answered" used a device list that could lack the author, so
  an answer now states its account's list version. And "all correspondents have answered" is true of notes to oneself,
  which nobody else has; such conversations now keep their gap.
- **A stalled repair**, found by reading. "A sync envelope never starts another sync" prevents loops, but left an
  undecryptable answer unrepaired until the daily retry. It now repeats the request at most once a minute or once per
  connection.

## Two restored correspondents

Neither could know that nothing was sent between the backups and the restores, so both kept a gap.

| Option | Problem |
|---|---|
| The relay's accepted send sequence | It counts sync messages and read markers too, and almost every device sends some |
| Record on the relay to whom a device writes | A write before sends, which the account's devices overwrite for each other |
| **The count of shared operations, in the low bits of each send ID** | Chosen. The relay already returns that ID. Clone detection keeps 40 random bits |

A device that has as many of its old incarnation's operations as the count says has lost none. If one is missing, the gap
must stay: "it went to this correspondent" and "it went to another that lost it, or was a note to oneself" leave the same
stores and the same relay. By counting turns, the exchange would need one more than five rounds give, so a device
with a gap asks once more when an answer says that its author is restored.

## Former members

The property test had asserted no gap only for members. Asserting it for everyone gave 76 cases in 2,061 seeds, all former
members: 68 with only a hole in a control stream, and 8 with a missing parent of a control operation. The guess in the
review, missing ancestors, was thus a tenth of the cause. Serving more cannot fill those holes without showing what happened
after the removal, so a former member ignores its control lane. Seed 4224 then had a message that depended on an operation
from the time of a removal that later lost its force; sync now serves those.

## A request ahead of a backlog

A device answered such a request with the whole backlog, about 3 s for 300,000 operations, although the requester's own
mailbox had it. Cutting the answer at the request's position in the store would also drop what the responder wrote or
recovered since, which the answer's reported gaps assume. Instead, the dots that the mailbox delivers after the request are
added to the requester's vector. With 100 messages of 90 KB behind the request, the answer shrank from 102 envelopes to
under 20; the rest is the download batch that contains the request. The dots stay in memory, since storing them would slow
every catch-up with a pending request, and losing them only repeats operations.

## A relay that lost links or accounts

The device list is signed, so anyone may give it back. A login carries the missing entries, and the relay appends those
that continue its list, which cannot undo a revocation. The login limit of 4 KiB holds about ten, so a long list takes several
logins. A lost account still needs a sign-up token, or the restore would be a way around the operator's tokens.

## One record of all causes

Reproductions showed gaps that closed without their message, or never opened: a responder that blocked the author or had pruned
counted as complete, and only known conversations could have a gap. Every cause is now a row of one table, by account, from which
both the app's view and an answer's report are computed.

| Problem | Chosen | Rejected |
|---|---|---|
| Conversations that the device does not know | `list_gaps`, from the senders that the relay lists for all of the account's mailboxes | |
| Gaps that lacked nothing after a revocation or restore (170 of 223 in randomized runs) | The relay keeps each ended incarnation's send count | |
| A new device took a sibling's pruning as its own | An absent content is a gap, which the device's own pruning ends | The flag `is_pruned` between own devices: the first answer won, although another device had the text |
| A blocker never learned that the blocked member had left | An admin follows each leaving with a no-op, whose missing parent is a hole | Holding each operation while any member is blocked: every send would wait for another member |
| Before feature version 2, a device that missed a whole block voided the withheld messages when it removed their author | Its cutoffs are incomplete until the relay logs ended blocks | |
| A lost group without other members | The conversation with the own account is recorded as unrecoverable, which other devices already inherit | A new field in the store and in answers |

Ending the inheritance at first reverted the pruning: the new device forwarded the contents that it had fetched, and the pruned
device stored them again. A pruned content now stays erased.

Two rules for holds were wrong at first. "Every member has answered" is vacuous when a former member's answer shows a group of one,
so a recovered admin's message reached nobody; it now also waits for the correspondents. And a blocked admin held the blocker's
leaving forever in a group of three, although leaving has no content to leak.

## Timeouts of the randomized test

Six of 96 runs at a load average of 120 never reached their checks. That version of the test waited for five rounds without an
expiry, with a retention of 4 s. The product promises recovery only if devices return within the retention period, and a
round of up to 12 processes took longer. The test had since been changed to restart the relay with a long retention, without
confirming the cause. I put the old loop back and starved it, with 8 or 16 tests on one core:

| Duration of a round | Rounds | With an expiry |
|---|---|---|
| Below 4 s | 42 | 0 |
| 4 to 6 s | 18 | 9 |
| Above 6 s | 129 | 129 |

With 16 on a core, the old loop timed out in 14 of 16 runs with the same message, and the present test passed 16 of 16.

The device tests also passed with 32 threads on one core.

## The only copy is on a new device

One of 42 further seeds failed (`RUVO_SEED=7312`, at a load average of 105). It depends on timing, and most repetitions pass.
An account's only device uploaded three operations to a group and was then restored from an older backup. They expired for
the second member. After six rounds, both still showed a gap, although the third member's devices had the operations.

Only a newly linked device of the third account had received them. When it was asked, it had not yet got its account's
history, so it lacked the group's membership and could serve nothing, and a requester asked again only after a day.
`linked_device_supplies_the_only_copy_once_it_has_its_history` forces that order, and failed with the same symptom. The
seed's own failure is too rare for its passing to prove anything.

A device now records the other accounts' devices that it answers while it has a gap. It starts one exchange with each when
its own account's gap or its last gap closes. An exchange opens no gap, so this ends; the test checks that further rounds
send no envelope. The answers go through the same filters as any other.

| Option | Assessment |
|---|---|
| Requesters retry sooner | Not built. It polls for as long as a gap is open, which may be forever |
| An exchange after every gap that closes | Not built. It multiplies the traffic by the number of accounts with a gap |
| Keep the request, and answer it again | Not built. It saves a round trip, but stores up to 32 MiB per requester, which accepts one answer per request |
| **An exchange after the own account's gap, and after the last** | Chosen |

I expected five rounds to clear every gap in that test, and an assertion of that failed. The message reaches every device
within five, but the restored author can close the second member's gap only after its own recovery, which follows the link.
The test allows five more rounds for that, and `docs/device.md` says so. While a responder's gaps stay open, the daily retry
is still the only one. [device-code-review.md](device-code-review.md) has the extra traffic.

## A blocked member's leaving

The relay withholds the leaving too, so the blocker kept sending to that account until an admin had synced. This caused three of
the eight `leak` seeds that were examined. A blocked admin had the opposite fault: it held every operation.

| Option | Assessment |
|---|---|
| Hold each operation while any member is blocked | Each send waits for another member. It remains the rule before feature version 2 |
| Let membership operations pass a block | Their keys must pass too, so the blocked account could fill the mailbox |
| Append an empty envelope for a withheld change | The same, and version 0.1.0 would report it as invalid |
| Count withheld changes, and announce each | The blocked account could keep the list of blocks invalid, which stops the outbox |
| **Count them, and let the device ask beside its check of the mailbox** | Chosen. It costs one concurrent read, only in groups with a blocked member |

The flag is `keeps_members` rather than its opposite, so that the sends of version 0.1.0 count.

The other five seeds had two causes. A former member of a group without members did not return the requester's own operations,
because an empty list of members also stood for an unknown group. And a gap in the own account was ignored unless that was an admin,
although it may hide that the account has left, after which no change of members reaches it.

## A blocked member's write of state

An admin that had blocked the author of the current title gave a new member the overwritten one, which it showed without a gap.

| Option | Assessment |
|---|---|
| Count a write as a change of members | No change on the relay, but each new title would hold the blocker's messages |
| Hold each add while a member is blocked | Each add waits for another member, or for a release if there is none |
| Mark the add as incomplete | It reveals the block, and the new member needs an answer that perhaps nobody can give |
| **A second count, which holds only adds** | Chosen. The relay learns which sends write state |

## Faults that scans of 10,000 and more seeds found

| Symptom | Cause | Fix |
|---|---|---|
| `silent_gap` in a group without known members | Only gaps of known members affected it | Any gap does |
| `wrong_failure` after a relay restore | A pending removal took its account out of the correspondents, so the cutoff counted as complete | Published members count too |
| `silent_gap` after an unblock | A recovered author had its message, but not the view that sync needs to serve it, and reported no gap | It reports one |
| `silent_gap` for a first contact | An own device's answer had no gap for a sender that it did not know either | The answer lists the accounts that have supplied the relay's loss |
| `silent_gap` after a restore in place | A login whose position the shard has lost replaces any incarnation, which hid the other copy | The welcome reports that |
| `silent_gap` in a group that a recovered account found late | Losses were recorded only for the groups known when the own gap closed | A later group with own operations is recorded too |
| `false_gap` that came and went daily | Two own devices were complete by each other's answers, and each new answer withdrew the last | Completions are kept |
| `false_gap` after a revocation or a restore | Only the author was asked for an undecryptable message | The gap is widened to the account |
| `false_gap` with an unrelated account | The fix for the recovered author applied to every requester for good | After the own gap closes, it applies only to requesters that know the group |
| `false_gap` after a reissue | A removed member returned the first copy without its withheld content | The content is taken from the stored copy |
| `not_supplied` in a large group | Only authors and admins were asked for a hole, and the device was both | It asks four members a day |
| The same, after the admin and an ordinary author had pruned | The device relied on that author's offer, and never asked the four | It asks them once a named supplier has answered, or after the answer timeout. Asking at once would fetch each hole up to four more times |
| The same (26003932 at f53c724), when 30 of 34 members had lost or pruned the messages | The members that the device asked in two days all lacked them when they answered. It asked only four a day, and counted itself | Each answer that leaves the hole starts a request to the next member, up to 32, which is what a small group costs. Four are still awaited at a time. An incomplete answer does not count against the limit for complete offers. Repeating an answer when its device fills its own hole would not get past members that have pruned |
| `silent_gap` after an expiry during a link | The own gap grew, but kept the correspondents that it had read before | It reads the recovery record again |
| `leak` when a held sender left | Its pending leaving made it a former member, which ignores holes in the control lane | Only a sealed leaving does |
| `stale_state` on a new member | The state's author was removed before it could reveal the state with a no-op | It started an exchange with that member. The [no-op of a former member](membership-faults.md) replaced that |
| `silent_gap` on a former member | A blocked admin that had joined after its removal added it again | Any block or unanswered gap is shown in the groups that the account has left |
| `silent_gap` after a restore and a link | Until its own gap closed, the new device ignored the losses in its siblings' answers. It reported the group as complete, which erased their record | Those losses count at once |
| `stale_state` for a removed author's write | A second, complete confirmation voided it, but was not sent to its author, which reported no failure | It is sent and served if the author may read its view |
| `silent_gap` in a late group without any own operation | Only such an operation showed that the lost device had known the group | An add or a removal from before the recovery does too |
| `silent_gap` after a relay restore and a re-add | The messages of the first membership left no hole | A removal from before the loss extends the gap to the group's members |
| `silent_gap` for a former member's messages after a restore | A complete cutoff ended its time as a correspondent | Only once the device has the cutoff's last message |
| `not_supplied` after a recovery | A group's author had left before the account's first sync, so the recovery record never listed it | The record includes former members that wrote to the account. Listing all would await accounts that left before it joined |
| `stale_state` on a new member | Its adder recovered a removed account's state only after the add | A missing control operation in a complete cutoff is a hole |
| `not_supplied` after pruning | A device displayed an edit, which a new device could not without the original's text | An edited message awaits no content |

Wrong steps:

- I made witnesses as strict about an ordinary member's leaving as about an admin's changes. After a relay restore, one unused device of any
  member then held the group for everybody, and a test timed out. A witness now needs one answer from that member's account.
- That still holds a group for an absent member after a relay restore. Ignoring ordinary members would end that, but send to one whose
  leaving the relay lost, so the hold stays and the app may release it. A deleted account was awaited too, which a review found.
- For the first contact, I first gave the gap a new time instead of extending the answer. A device whose own gap was still open kept the fault.
- I blamed a `leak` on a hole that did not grow with a buffered removal. It now does, but the seed's cause was a former member that did
  not supply a third account's membership operation.

Two holds still end only by a release, because an answer may not confirm its author's membership: that of a restored admin with one other
member, and that after a blocked or deleted admin's change when only one other member can answer.

## A leaving that the relay lost

Seed 32011093 at 405a82d failed with `leak`. A relay restore lost a leaving. Its device synced several times, but supplied it only in
answer to a request, and each request was lost or had expired by then. Another device of the account answered, which ended the holds.

| Option | Assessment |
|---|---|
| Await every device of each member | One unused device would hold the group for everybody |
| Store a transfer when the loss is detected | A stored transfer of the same conversation would take precedence, and a restart of the answers drops it |
| **Send the leavings before each request to a device that has not answered since the loss** | Chosen. It needs no stored state, and repeats with the daily request |

Only the leavings are sent. What precedes them becomes a hole on the receiver, which asks for it.

## A reissue before an acknowledged operation

Seed 33201250 at 1a3e0ea failed with `false_gap`. An admin's control operations 11 to 13 waited for an unavailable shard, while 14 was
acknowledged. A relay restore then lost the three. Their reissue discarded the first copies, so no device could fill the old dots.

| Option | Assessment |
|---|---|
| The author ignores holes at the dots that it reissued | Each recipient of the later operation has the same hole |
| The reissue names its old dot | A new field, and another copy of the store may have used that dot for another operation |
| Keep every first copy | It could outrank that other operation |
| **Keep the first copies that precede an acknowledged operation of their stream** | Chosen. The relay accepts sends in order, so those dots are this store's. Sync supplies them, and no rule of gaps changes |
