# `watch` kept the device while its output blocked

**Found.** An independent model tester piped `watch` into a loop that runs `send`. With a backlog, every `send` timed out.

**Cause.** The only thread that checks `command-lock` also wrote to the full pipe.

**Fix.** Another thread writes the lines. With 1 MiB queued, `watch` closes the device until the reader catches up, and the
relay keeps the rest. Queries had the same mistake, and now close the device before they print.

**Test.** `watch_lets_commands_run_while_its_output_is_not_read`.

**Cost and limits.** The queue can exceed 1 MiB by the messages that are already stored. Warnings on standard error are still
written with the device open.
