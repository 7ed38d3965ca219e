# `watch` and the chat examples hid changes

**Found by** an independent model tester, without any fault.

| Program | What it hid | Cause | Fix |
|---|---|---|---|
| `ruvo device watch`, and any command that applies the mailbox | "Resync required", which the relay reports only once | The event had no warning | It has one |
| Both chat examples | A gap | They never read `has_gap` | They report each change of it |
| | The delete or edit of a message that 100 others follow | They read only the last 100 | They follow `MessagesChanged` |
| | The failure of an own message | They ignored `failure_reason` and `OperationFailed` | They print both, the first also after the last `flush` |

`ruvo-chat` also passed bidirectional overrides to the terminal, and both sent a byte order mark as text.

**Tests.** `watch_warns_that_a_resync_is_required`, `test_app_prints_an_old_delete_a_failure_and_no_override`, `test_app_reports_a_gap`.
