# A second subscription stopped a healthy node

**Found by** an independent model tester, with a wire client and no fault.

**How it showed.** A connection waited in the catch-up queue while a copy of its device acknowledged the mailbox. It got
`ResyncRequired`, and subscribed again. The node exited with "corrupt disk: no chunk of ACCOUNT/1 has sequence 1501".

**Cause.** The connection kept its turn in the queue. The node then read a page for the new reader, whose next envelope was not in
the store, and the shard took the empty page for proof of corruption.

**Fix.** A reader remembers the sequence that a read has found to be in the store. A page proves something only if it was prepared
for that sequence; any other page is ignored.

My first version checked the mailbox in the node, before it prepared the page. That left the trap in the shard's interface for the next
caller, and only a test that depends on timing could have shown it. Checking when the page arrives is wrong too: a checkpoint may have
stored the envelope after the page was read. The test has that order.

**Test.** `page_for_a_reader_that_needs_none_is_no_corruption`. `inconsistent_values_are_errors` now reads once before it prepares its page,
as the node does, and still expects the same errors.

**Cost.** 8 bytes per subscription.
