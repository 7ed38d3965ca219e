# The chat examples skipped messages, and marked them as read

**Found by** an independent model tester. During a catch-up of 3,000 messages, `chat.py` never printed about 2,400.

**Cause.** `mark_read` covers what the device has stored at the call, including what arrived while the app was printing. The next pass looked only for
unread messages.

**Fix.** Both examples read back to a message that they have printed. The documentation of `mark_read` names the race.

**Test.** `test_app_prints_the_messages_that_arrive_while_it_prints`.

**Limit.** An app that ends between the two passes has marked messages that it never showed. Closing that needs a marker with a bound, which is a new call.
