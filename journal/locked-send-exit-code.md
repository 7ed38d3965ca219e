# `send` exited as pending although it stored nothing

**Found.** An independent model tester ran `send` while an app held the directory.

**Cause.** A timeout of the directory's lock had exit code 3, which for these commands means that the operation is stored.

**Fix.** Commands that store an operation exit with 1 then. The error's code stays `timeout`.

**Test.** `send_that_cannot_open_the_device_does_not_exit_as_pending`.

**Cost and limits.** None.
