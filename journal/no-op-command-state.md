# A command without a new operation reported `acknowledged` for a pending outbox

**Found.** An independent model tester ran `mark-read` while a send waited for an unavailable shard.

**Cause.** The command took the success of `flush`, which means only that the relay has accepted what can be sent, for an
acknowledgement.

**Fix.** If operations are pending after `flush`, it waits for those that are not held, and reports a hold as `pending`.
The first fix waited for held operations too. One held group then made `mark-read` of any conversation time out, which
another model tester and both convergence tests showed.

**Test.** `command_without_a_new_operation_reports_a_held_one`.

**Cost and limits.** Such a command now takes its whole timeout, like a `send` in the same state.

A third model tester found two faults in the second fix. A cancelled message behind a hold did not count as held, so the command
timed out again; the test now has one. And a hold that ended between the wait and the query gave `acknowledged`. The answer now
comes from one state of the device; only the tester's script shows that race.
