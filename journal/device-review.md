# A review of the device side

## Problem and method

The SDK's tests were written by its author, and share the author's assumptions. This review first drove `ruvo device
--json` against real clusters from scripts that followed only the interface and the design: 46 scenarios of links,
restores, clones, groups, erasure, `kill -9` and a retention of 4 s, each twice with a forward, reverse or random order of
syncs. Two randomized scripts followed, and then a reading of key distribution, sync answers, link records and decoding.

## Faults fixed

Except where noted, each has a test in `crates/ruvo/tests/device`.

| Fault | Cause | Fix |
|---|---|---|
| **A linked or restored device silently lacked a whole conversation**, in 4 of 4 runs of the reproduction | A sync request is an Olm message, so it is handled one pipeline stage before the Megolm bodies that precede it. The answer's list of conversations was fixed at that stage | The request is stored, and its answer is planned when the mailbox is applied through it |
| An answer could claim more than it contained (found by reading; no test) | Its gaps were read after the last page, and one may close during the transfer | They are read with the plan |
| Two members that were added concurrently never got each other's messages, without a gap, until an admin wrote | Neither was sent the other's add, and nothing named it | An admin that has both sends a no-op that names them |
| An account that a concurrently removed admin added kept sending acknowledged messages that nobody showed (3 of 60 random runs) | The removal was not addressed to it | An admin starts an exchange with it |
| After an expiry, a group's message was not recovered while its author was offline | Only the senders that the relay listed were asked | The group's members are asked too |
| A group kept `has_gap` while one author was offline, and for ever after two members were restored | Only the author's account could close a gap | A member that was sent everything reports the group as complete |
| `mark-read` with nothing unread, or a repeated `create-conversation`, reported `acknowledged` with the relay down or the device revoked | An empty receipt is trivially acknowledged | The command then waits for the whole outbox |
| `history \| head` printed an error, and a usage error's JSON message began with `error: ` | | Both removed |

The first fault escaped the 46 scenarios, the SDK's tests and the first randomized script. It needs a conversation that
the responder learns of in the same catch-up as the request. It appeared by accident, in a new test whose third member
had never synced. The second randomized script therefore creates conversations at any time and syncs rarely.

After the fixes, that script converged without a gap in 90 of 90 runs with links, recoveries and a restore, and in 29 of
29 completed runs in which all envelopes expired. The first, with concurrent membership changes, passed 80 of 80.

Options that were not chosen:

- For the first fault, a barrier that drains the pipeline before each Olm body. Any account could then force one commit
  per envelope.
- For the voided account, a removal addressed to it. It would end a grant that a later cutoff may restore, and its view
  may name operations that the account cannot read, which would leave it a permanent gap.
- For the group's gap, reporting gaps by third account. A responder that does not know the group or the author would
  report nothing, which reads as complete. A list of complete groups fails safely.

The test `third_account_supplies_the_signed_messages_of_an_absent_author` asserted that the gap stays after the admin's
answer. It now asserts the gap before the answer and none after it, since the design shows a gap "until those senders'
operations are supplied". `later_member_does_not_close_the_gap_of_an_absent_author` covers the case in which it must stay.

## Judged and left

| Behavior | Reason |
|---|---|
| Two restored one-device accounts keep a gap in their direct conversation even if nothing was lost | Neither they nor the relay know to whom the lost sends went. A false gap is safer than a silent one |
| An operation that was in the outbox when a removal arrived still reaches the removed member | The user sent it before the device knew. Its audience is part of its payload, which a reissue must not change |
| A backup from before an earlier restore needs `resume` | The relay sees the same login from it as from a superseded clone, which must stop |
| A new device whose approver never syncs again waits an hour before it asks correspondents | It shows a gap meanwhile, and revoking the approver ends the wait |
| `send -` keeps spaces, lines of only spaces and a lone CR | They are text. A byte order mark, CRLF and empty lines give the same result as a clean file |

Variants of `client.toml` and of a workload either gave the same result or an error that names the cause. The reading
found no way for another account to get a key or content outside its audience, and no panic on its input.

## Fixed later

The first two rows above, a former member's gap in 1 of 140 random runs, and accounts that a restored relay lost are in
[sync-gaps.md](sync-gaps.md) and [removed-recipients.md](removed-recipients.md). Link codes got a checksum. `send -` now skips
lines of only spaces, and refuses a lone CR, which had turned a whole file into one message.
