# A second `mark-read` waited for a hold

**Found by** an independent model tester. In a group with a held message, the command kept the directory for its whole timeout, and exited with 3.

**Cause.** A call that changes nothing waits for the conversation's earlier operations, since one of them may have the same effect. That included
operations that cannot have it.

**Fix.** The empty receipt of a read marker or of account state covers only the private lane, which is never held. I did not let every
such command return at once: a repeated `leave` would then exit with 0 while the leaving is held.

**Test.** `command_without_a_new_operation_reports_a_held_one`.
