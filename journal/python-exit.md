# Python aborted at exit

**Found.** An independent model tester let an app exit without `close` while events arrived: SIGABRT, "exception not
rethrown".

**Cause.** A finalizing CPython ends any other thread that enters it with `pthread_exit`. The connection thread entered it to
wake a future, and Rust aborts on that unwinding.

**Fix.** An exit handler cancels every polled Rust future, after which uniffi calls nothing, and waits for the callbacks that
are running. A wrong guess was that cancelling suffices: uniffi invokes a callback outside its lock. Closing all clients
would miss calls without one, such as `open_device`, and break later exit handlers.

**Test.** `test_interpreter_exits_while_events_arrive`.

**Cost and limits.** Each asynchronous call has a wrapper in Python, whose time was not measured. Calls that are still running
after the last exit handler never complete.

**Regression.** The first fix cancelled the futures in the handler itself. Another model tester registered a handler before
importing `ruvo`, and its `flush` on the app's loop thread was cancelled. The futures are now cancelled when `atexit` releases
the handler, which CPython does after calling all of them.

That tester also saw 7 of 540 exits abort. A daemon thread's call raised `CancelledError`, and the thread was ended while it
printed the traceback. Such a call now waits forever: `test_call_of_a_daemon_thread_prints_nothing_at_exit`.

**Two more aborts,** found by a model tester. `atexit` never calls a handler that is registered during the exit, so an app that first imported `ruvo` there
aborted. It does release that handler, which now acts if no Python code is running: that tells the interpreter's release from that of `multiprocessing`. And an app that kept the result of
`gc.get_objects()` kept the handler alive, so the collector no longer tracks it. Test: the variants of `test_interpreter_exits_while_events_arrive`.
