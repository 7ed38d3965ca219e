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
The migration does not copy those of format 5, for which the rules above remain.

## Private lane and truncated files

A hole in the private lane set `has_gap`, for good on an account with one device. It now sets `has_private_gap`.

A truncated file is extended with zeros, which makes its lost items damaged ones. A missing file stays an error, because it may only
be misplaced, and the repair would discard every record.

## Open failures

The oracle now excuses only the conversation and the lane of the damaged header, and no longer a gap of the whole account. With it,
79 of seeds 0 to 2,499 fail, and none misses a message: 78 with `false_gap` (4, 36, 62), and 1256 with `state_leak`. There, a device
lost the only copy of a newer value of state, and gave the overwritten one to a member that it then added.

The probable cause of most false gaps is that an answer reports damage as a gap in all of the author's operations, which the requester
shows in other conversations, as a private gap, or as missing conversations. The option is therefore off by default, also with
`--all-features`.
