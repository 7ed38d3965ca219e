# `watch` omitted most of a large backlog

**Found by** an independent model tester. A device returned to 40,000 messages, sent one, and ran `watch`, which omitted about 34,000 with a warning.

**Cause.** A catch-up commits more changes at once than a subscription holds. After `Lagged`, the command printed only what followed the last message,
and the backlog preceded the own one.

**Fix.** After `Lagged` it lists the changes since a cursor in the store, as it does after another command has used the device. The cursor advances a
second after each event, so that the lines it covers are still remembered and none repeats.

**Test.** `watch_prints_a_backlog_that_overflows_its_subscription_and_precedes_an_own_message`. **Cost.** `watch` reads each changed message twice.
