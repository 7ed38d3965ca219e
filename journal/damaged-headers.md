# Damaged headers on a device

## Problem

A header's checksum turned one flipped bit into `corrupt_store` for good. A title is in its header, so the list of conversations
failed, and after an add so did every sync. A damaged content was already a gap that sync repaired.

## Options

| Option | Assessment |
|---|---|
| Skip the record in each listing, and remove it at the end of the transaction, as for a content | The same transaction could seal a message with a membership that lacks a removal |
| Store a placeholder that awaits its header | In a group's control lane it would be a membership operation. Merging, serving and confirming would each need an exception |
| **Roll back, remove every damaged record, and repeat the call** | Chosen. The history is then that of a device which never received them, which the merge rules already define |

A row's columns have the dot, the subject's key and the resolution, which is enough to correct the totals and to resolve the subject
again. A stream remembers its highest removed counter, so that a missing last operation is a hole too. The repair verifies all
headers, because it must load others, and a lost sector damages many.

No other device has an operation of the outbox. A no-op in its place needs the ID and the audience that were lost, and dropping it
leaves its edits waiting. A second copy of the header in SQLite needs no rule at all, and costs one row per own operation.

## What the simulator found

Directed tests passed, even with a zeroed file. With flipped bits in random headers, 82 of 1,200 seeds failed:

| Symptom | Cause | Fix |
|---|---|---|
| `corrupt_store` from every sync | The acknowledgement deleted the copy, the next read failed, and the rollback brought the copy back, so the repair found nothing | It rewrites the header from the copy |
| `silent_gap` on a requester | The supplier found the damage while it answered, and still claimed completeness | The end of an answer reports damaged streams |
| `not_supplied` after a damaged creation | Without members, the request left out the account's own operations | It asks for them |
| `missing_membership` from every sync | Reissuing a pending operation needed its view | It has no recipients until it is addressed again |
| A member seemed removed, without a gap | A former member ignores holes in the control lane, and the damaged header was its second add | Damage is always a gap |
| `silent_gap`, `leak` | An admin that lost its first add listed only itself, so nobody's answer was awaited | The group is held while a change waits behind damage, and the accounts that it names are asked |
| `stale_state`, `wrong_members` | The monitor read `has_gap` before the query that found the damage. So did `history` and `list-conversations` | They read it last |

The oracle first treated such a device like one that has lost its store. With `--damage-headers`, 22 of seeds 0 to 2,499 failed.

## Membership operations have a permanent copy

Three of those seeds (1373, 1615, 2245) missed a message without a gap. In each, a device had damaged its own creation or its only add
of a group. That header was its only record of the members, so it asked nobody, sent to nobody else, and reported no gap to them.
No rule can name the accounts that a lost header named. Every membership operation therefore keeps its second copy, at one row each.
The migration adds the copies for format 5, also for its outbox. The rules above remain for earlier damage.

Format 5 has no checksums, so a review saw a flipped bit in an upgraded store undo an edit without a gap. The migration now records one
per header in a table. Rewriting the headers would need free space for all of them, which iOS would not return.

## Private lane and truncated files

A hole in the private lane set `has_gap`, for good on an account with one device. It now sets `has_private_gap`.

A truncated file is extended with zeros, which makes its lost items damaged ones. A missing file stays an error, because it may only
be misplaced, and the repair would discard every record.

## Answers name the damaged dots

Once the oracle excused only the conversation and the lane of the damaged header, 78 of seeds 0 to 2,499 failed with `false_gap`.
An answer reported damage as a gap in all of the author's operations, and its own as a restore. The requester showed that in other
conversations, as a private gap or as missing conversations, and often recorded it as a permanent loss.

| Option | Assessment |
|---|---|
| Report the conversation as unrecoverable | Not built. Nothing tells when the missing operation has arrived from another device |
| Derive the gap from each device's latest answer | Not built. Asking, holding and reporting would each need a new case |
| **Report the dots, which become holes** | Chosen. A hole already asks, shows, is passed on and closes. By itself, this passed seeds 0 to 599 |

The reported dots are apart from a stream's highest counter, or a removed member could raise its cutoff. A lost header no longer has an
audience, so a group's dot may never be supplied. A complete answer marks it as omitted. Merely deleting it would let two devices report
it to each other forever.

The report used to be added after the last page, which missed damage that was found and repaired in between. It is now made when the
answer is planned, and new damage restarts unfinished answers. The first test of that passed without the restart, because the first
page loads 64 records and so failed in the planning's transaction.

## Conversation state has a permanent copy

In seed 1256, a device lost the only copy of a value, and gave the overwritten one to a member that it then added.

| Option | Assessment |
|---|---|
| Hold the add | Forever, if no device has the value |
| Omit all state from the add while a control stream is damaged | The member would silently lack the current values of other keys |
| Omit what the removed row's key and timestamp show to be overwritten | A device that is linked afterwards has no such row, and would leak the value |
| **Copy every header of the control lane** | Chosen. It widens an existing rule, loses no value, and a damaged title no longer holds the group |

Messages and read markers get no copy. With 5% of the `history_store` benchmark's 100,000 operations changed to writes of state, the
store grew from 53 to 56 MiB. CPU time was 3.04, 2.43 and 1.96 s without the copies and 2.19, 1.89 and 2.12 s with them, alternately in
a development build at a load average of 115, so the noise exceeds any difference. A value whose header was damaged before the migration
from format 5 has no copy, and can still be lost in this way.

With both changes and header damage in every seed, 1 of seeds 3,000,000 to 3,004,999 failed (3,002,608), with a false gap in a conversation
without damage. Its cause was an [answer that was not repeated](membership-races.md#an-answer-and-the-end-of-a-gap).
Header damage is now a feature of 15% of the seeds.
