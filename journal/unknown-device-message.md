# A device message of an unknown kind voided an answer

**Found by** an independent model tester with a second client. A message of a later version's kind inside a sync answer kept the gap open
through 20 complete answers, although the protocol says that it is ignored.

**Cause.** The inbox represented "not decrypted" and "no known kind" by the same `None`.

**Fix.** Only the first voids an answer. It costs nothing.

**Test.** `device::tests::receiving::device_message_of_an_unknown_kind_voids_no_answer`.
