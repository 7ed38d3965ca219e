# The bindings' iterators skipped uploaded messages

**Found.** An independent model tester got 256 of 260 messages from `iter_messages`. Writing the test showed that the
backward direction repeated messages.

**Cause.** A page ended at a pending message, whose position sorts after all uploaded ones and changes at its upload.

**Fix.** `read_page` in the shared library doubles its limit until the page ends at an uploaded message or at the end of the
history. Both languages use it.

**Test.** `test_iteration_is_not_disturbed_by_an_upload` and `uploadDoesNotDisturbTheSequence`.

**Cost and limits.** One page may hold all pending messages of a conversation.
