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

## Randomized runs

After these fixes, both scenarios of the `convergence` test ran with seeds 101 to 148, eight seeds at a time at a load
average above 100. 90 of 96 runs passed. The other six, all in the same minute, never reached their checks, because
envelopes kept expiring between the rounds. The likely cause is that a round took longer than the test's retention period.

## Known imprecision

Two correspondents that were both restored keep a gap, because neither can know that nothing was sent between the backups
and the restores. The relay's last accepted send sequence could bound that, but it does not say to whom the sends went.
In a group, a third member now closes it: see [device-review.md](device-review.md).
