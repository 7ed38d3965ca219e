# Pruning left hidden text on disk

**Found by** an independent model tester.

**How it showed.** A tablet had a message and only the header of its edit. After it pruned, the message was hidden, `pruned_count` was 0, and the
text was still in `contents`. A device that was linked later showed it.

**Cause.** Pruning first gave up the awaited edit, which hid the message, and then visited only displayed messages. For the same reason it never reached
buffered or voided contents, or an earlier edit that arrived after it.

**Fix.** Displayed messages come first, and then the waiting records and the streams of removed accounts. Whenever a pruned message is resolved, the
revisions before its pruned one are erased.

**Tests.** `pruning_erases_the_revisions_that_are_not_shown`, `pruning_erases_an_old_voided_message`.

**What remains.** A revision that an earlier version left behind stays until its message gets another operation. Finding those needs a scan of every header.
