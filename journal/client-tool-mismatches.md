# Four places where a client tool differed from the SDK

**Found.** An independent model tester noted them as leads.

**Cause.** `edit` stored `-` as its text, unlike `send`. The bindings' `prune_history` required a conversation. Their
documentation said that an edit replaces `relates_to`. Both chat examples printed 100 messages and marked all as read.

**Fix.** `edit` reads one line of standard input, `prune_history` accepts none, the documentation says that `relates_to` is
kept, and the examples print back to the oldest unread message.

**Test.** `edit_reads_one_line_of_standard_input`, `test_all_conversations_are_pruned_without_an_id` and
`test_app_prints_every_unread_message`.

**Cost and limits.** An edit to the text `-` now needs standard input.
