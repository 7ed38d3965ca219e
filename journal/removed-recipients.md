# Operations in the outbox when a member is removed

## Problem

An operation's audience was fixed when it was created. One that waited in the outbox therefore reached a member whose
removal the device had applied meanwhile, by delivery and by sync.

## Options

| Option | Problem |
|---|---|
| Only leave the account out of the send | Any member's sync answer supplies the message |
| Rewrite the payload's audience at upload | A restored backup may rewrite it differently, which is an equivocation. Later operations' previous counters already assume the old audience, so an account that rejoins has a hole for ever |
| Name the view at upload in the copy | It may contain a pending removal that is uploaded later, so every recipient would first see a gap |
| List the removed accounts in the copy | 90 KB after a mass removal, beside 96 KiB of content |
| **A bitmap over the audience in the copy, and a header without content for those accounts** | Chosen. At most 625 bytes, and counters, deletes and cutoffs need no change. The removed member learns that a message existed |

The bitmap needs every device to compute the same audience, which [admin-ranks.md](admin-ranks.md) provides. A pending own
removal counts too: someone who sees the wrong person in a group and removes them expects an unsent message to stay private.

Two more causes were in the SDK:

- It sealed an operation and then waited for device lists, so a removal during the wait came too late. It now seals last.
- A device that returned uploaded before it downloaded, so in the usual case it would not have known in time. Group
  operations that were created offline now wait for the mailbox. My first test of this passed without the fix, because the
  removal arrived in the same step as the login. It now puts a backlog of 3,000 messages before the removal.

A revoked device needed no change: operations are encrypted at upload, and the relay does not deliver to it. A test covers it.

## What remains

A send that is encrypted and not yet accepted is retried unchanged. Its bytes may already be at the relay, and the device
cannot know until the relay answers, so it counts as sent. At most 1,024 sends are in that state.

## An attempt for unaccepted sends

`Welcome` tells which sends the relay has not accepted. If one was a group's operation, the device started a new incarnation in place of the retry. The reissue then waits for the
mailbox, and is withheld from a removed member like any pending operation.

| Variant | Result |
|---|---|
| The device decides when it handles `Welcome` | `retry_of_an_unaccepted_send_omits_a_removed_member` still failed: the session had transmitted the retry before that step |
| The connection also stops polling its transport at a login | That test passed, as did 63 device tests of interruptions, outages and groups, and 400 seeds with crashes, outages, restores and changes of members. Twenty interrupted calls under a rate limit sent as many messages as without it |

No test refuted the second variant. I left it out on a judgement. A new incarnation retires every Olm and Megolm session, so each reconnect with a group's send in flight would claim a
one-time key of every recipient again, and wait for their shards. That is every such sender at every failover. By reading, a large group's keys on a link that drops before their upload ends would start over
for ever. I did not measure either, and ran no load with it. The bug breaks no promise, since the message was created and sealed before the removal.

A safer design delays the retry until the mailbox is checked, and starts an incarnation only if that has a removal. The session transmits its sends in order and without the device, so it needs a new state there. I did not build it.

## Found by the property test

Seed 2061: a withheld copy lost to the no-op that replaced its refused reissue, and then waited for its content for ever.
Withholding now applies to losers too.
