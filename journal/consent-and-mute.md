# Requests, mute and the deletion of conversations

## Problem

A stranger's first message got a delivery receipt and woke every device. An account could neither silence a conversation nor remove it.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What accepts a conversation | An explicit call, and anything that the account has written in it | With only the explicit call, no existing program would send receipts again |
| A group | It is accepted if the direct conversation with whoever added the account is | Making every group a request stops receipts among accounts that know each other |
| Conversations from before the upgrade | A device keeps sending their receipts | Accepting them at the upgrade would write one operation per conversation on each device |
| How the relay knows a mute | By the group's ID or the sender's account, both of which it already sees | A tag on each envelope depends on the sender, who could change it to get past the mute |
| An imported group | Its mute names each log that it has followed, and its importer is no inviter | The relay never sees the conversation's ID on a send. Any member may import, so the group would become a request at random |
| Concurrent mutes | Each has the timestamp of its operation, and the relay keeps the later one | Uploading the whole list lets a stale device undo another's change |
| What a deletion names | A version vector, in a read marker with a flag. Version 0.2.0 reads it as a plain marker | A timestamp erases a message that was sent earlier but had not arrived, which nobody has seen |
| What a deletion does | It prunes, like an [expiry](disappearing-messages.md) | Removing the headers would show gaps, and the other member's devices would fill them |

## What changed for existing programs

A program that only receives, and never opens or answers a conversation, no longer sends receipts until it calls `accept_conversation`. The tests of receipts did so, and now accept first.

## What remains

- A device answers a stranger's sync requests, which shows what a receipt would.
- Deleting a conversation, or the expiry of a whole one, is one step that other calls wait for.
