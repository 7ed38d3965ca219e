# `watch` skipped messages that another command had received

**Found.** An independent model tester ran `send` beside `watch`, which omitted up to 38% of a group's messages.

**Cause.** After it reopened the device, `watch` read only beyond the last printed position. A late message sorts before
that.

**Fix.** Before it closes the device, it notes the last operation handle and the buffered and pending ones. Handles ascend in
arrival order, so it then finds every new message, edit and delete.

**Test.** `watch_prints_a_late_message_and_an_edit_that_another_command_has_applied`.

**Cost and limits.** No format changes. An old message that another command shows again, because its author's removal has
lost its effect, is not printed.
