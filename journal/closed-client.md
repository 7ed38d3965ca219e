# A cancelled call or a closed client connected again

**Found.** An independent model tester cancelled `sync` and disconnected, or closed the client, just after the call had
started. The client connected, wrote, and kept its directory locked.

**Cause.** A binding's call has its own thread and its own reference to the client. Opening a connection knew neither the
call's deadline nor a closed state.

**Fix.** No connection starts after the deadline or after `Client::close`; both are checked under the connection's lock.
`close` takes the device out of the shared state, so the directory is free when it returns. Waiting for the calls' threads
instead was rejected on paper: a finalizer or a signal handler can call `close` on one of them.

**Test.** `cancelled_call_starts_no_connection`, and Python's `test_close_ends_starting_calls_and_releases_the_directory`.

**Cost and limits.** A call with a timeout of zero no longer starts a connection. A cancelled `approve_link` that has added
its device still connects to store the link record.
