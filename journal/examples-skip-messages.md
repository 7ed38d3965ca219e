# The chat examples skipped messages, and marked them as read

**Found by** an independent model tester. During a catch-up of 3,000 messages, `chat.py` never printed about 2,400.

**Cause.** `mark_read` covers what the device has stored at the call, including what arrived while the app was printing. The next pass looked only for
unread messages.

**Fix.** Both examples read back to a message that they have printed. The documentation of `mark_read` names the race.

**Test.** `test_app_prints_the_messages_that_arrive_while_it_prints`.

## The marker had no bound

An app that ended between two passes had still marked messages that it never showed. `mark_messages_read` now takes the messages themselves, and both examples use it.
It creates ordinary markers, so earlier versions merge them. `mark_read` keeps its meaning, which is right for "mark all as read".

| Rejected | Why |
|---|---|
| A position as the bound | A late message has an earlier position than those that the app has shown |
| `mark_read` stops at the app's last read | "Mark as read" in a list of conversations would then leave messages unread |
| Only the messages' own dots | Each edit would split the read state into one more range for good |

**Tests.** `marker_of_listed_messages_leaves_the_others_unread`, `marker_of_listed_messages_covers_the_edits_between_them`.
