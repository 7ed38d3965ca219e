# A failed output lost the recovery key

**Found.** An independent model tester ran `create-account` with its output on a full disk.

**Cause.** The command erased the key from the store before it printed it, and ignored a closed pipe.

**Fix.** It prints first. For it and `replace-recovery-key`, any failure to print is an error that says to repeat the
command.

**Test.** `command_that_cannot_print_a_recovery_key_fails_and_can_be_repeated`.

**Cost and limits.** If the last commit fails, the command exits with 1 after it has printed its result.
