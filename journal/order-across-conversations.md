# Operations overtook earlier ones of other conversations

Both were found by an independent model tester.

## A third member's answer

| | |
|---|---|
| Symptom | While a shard's forwards were delayed, a device showed a sender's group message before its earlier direct message, without a gap |
| Cause | Every request gets a request in reply, even from a device that lacks nothing. The answer had the messages that were still on their way to it |
| Fix | A device without a gap asks for no third account's messages in a group without a hole. Its mailbox will deliver them in order |
| Test | `sync_answer_keeps_the_order_of_a_third_device_across_conversations` |
| Cost | One field of the request, which earlier versions ignore. Such a message waits for its sender's shard |

The responder cannot use the request's `has_no_gap` instead: that is also set while a group has lost own operations, which only such answers supply.
An answer still has the control lane, because it reveals concurrent changes of members. A device with a gap still gets everything, and so does one whose
shard has ever lost data, since it extends that gap to accounts that an answer reveals.

## A held message

A device has a held group message for a member, and then a direct message for that member. It can do one of three things:

| Choice | Broken promise |
|---|---|
| Send the group message to that member first | The gap may hide that member's removal, so a removed member would read it |
| Delay the direct message | The hold lasts for as long as the members that can know are offline. One group would stop all of the device's messages to its members, and the read markers for its own devices |
| **Send the direct message** | The order across conversations |

I built the second: a held operation blocked its group's members like one that waits for a key. The order's expected failure then passed. In
`held_message_delays_nothing_else_and_is_sent_when_a_member_has_answered`, a direct message timed out after 120 s, although every shard was available. The other 40 tests of the outbox and of holds passed.

No fourth exists, because the device cannot tell the execution with the removal from the one without. Announcing the held dot as a hole was considered too. It does not
restore the order, tells a removed member of the message, and leaves a false gap for good if the member was removed or the device starts a new incarnation. The app
sees the hold, and can delay its own later messages.
