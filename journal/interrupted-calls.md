# Cancelled calls and forks

## The problem

Four reproductions through the Python wheel: a cancelled `approve_link` added the device ten seconds later, a cancelled
`create_account` lost the recovery key, a cancelled `open_device` kept the directory locked, and a call in a forked child
ignored its timeout.

## Cancellation

There were two causes.

1. The call's thread never learned of the cancellation. Every call now takes `impl Into<Deadline>`, and the binding's future
   owns a guard that expires the deadline. The connection already dropped expired requests before each transmission, so
   cancellation needed no second mechanism. `approve_link` ignores it between its two requests.
2. uniffi 0.33 lowers a result when the Rust future completes, and frees the future without lifting it. In Python one more
   iteration of the event loop lies between the two, and in Kotlin one check for cancellation.

| Option for the second cause | Verdict |
|---|---|
| A later open takes the lock from a client that was never used | A leaked client cannot be told from an unused one |
| An asynchronous wait and a synchronous `take`, wrapped in each language | Four functions in three languages |
| The asynchronous part closes the store, and a synchronous one opens it again | Races with other waiters for the lock |
| Change the generated runtime so that a ready result is returned without suspending | Chosen: two sed scripts, for every call |

The last commit of an enrollment runs in the future's final poll, so it is either not made or its result is returned. After
the change, 520 cancelled `create_account` and 2,134 cancelled `open_device` calls could all be repeated.

Left: Kotlin's `withTimeout` may discard a value that its block has returned. No library can prevent that, but [`create_account` can be repeated then](discarded-recovery-key.md).

## Fork

- The `blocking` crate's pool has no threads in a child. A call now starts its own thread.
- A wrong guess: that was the only pool. The reproduction passed, and a new test with a backlog of 200 messages still hung in
  rayon's. That pool is now per process ID.
- `rand` 0.10 does not reseed after a fork. Each thread reseeds at its first call in a process.
- `flock` belongs to the open file, which the child shares, so closing it in the parent released nothing. It is now unlocked
  explicitly. That alone would let the child open a database whose SQLite locks and shared memory it has inherited, so a
  registry of open directories refuses that.
