# The shape of the SDK

## Problem

One core must serve a command line that runs for 20 ms, an app that stays connected, and later foreign-language bindings.
It must never send or acknowledge ahead of its store, and a catch-up must not block a send.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| API | `async`; or blocking calls and a listener | Blocking. It needs no runtime in the app and maps directly to bindings. Most calls are local anyway |
| Concurrency | An actor that runs every call; or a mutex | A fair mutex around the device. Reads need no message types, and a send waits for at most one step. The socket and the session stay outside it |
| Durability order | Effects that name the write that they wait for; or one transaction per step | One transaction. The session transmits only between steps, so nothing can leave early. After a failed step the session is dropped, since it may hold rolled-back sends |
| Store | A trait with SQLite behind it; or SQLite directly | Directly. A trait with one implementation and about 60 queries would only have hidden the SQL. WebAssembly will need SQLite's own port |
| Caches | Keep ratchets in memory; or load them per step | Per step. Restoring an Olm session costs 26 µs (prototype measurement), and a rollback then has almost nothing to undo |
| Two processes | SQLite's locking per transaction; or a lock file for the client's lifetime | A lock file. Two connected processes would share one send sequence and one cursor. The cost: a second process waits until the first closes the device |
| Rare steps (sign-up, linking, revocation) | States of the sans-IO device; or sequential code | Sequential code in `Client`, written so that repeating the call continues it |
| Recovery key | Created on request; or with the account | With the account. A key that is added later needs a way to give its sealing key to the other devices. It therefore cannot be replaced yet |

## What an app's screens need

| Question | Options | Choice and reason |
|---|---|---|
| Events | A callback only; an unbounded channel; or a bounded queue per subscriber | The queue, with `Lagged`. A callback may not make a blocking call, and an unbounded channel would hold a whole catch-up. The callback stays for bindings |
| Progress | Query the store; or a snapshot per step | A snapshot. The query took 7 ms with 1,000 conversations, and ended the download's step early. The total comes from a new field of `Welcome` |
| Delivery receipts | An operation per receipt; or a version vector over Olm | The vector. Operations would double a direct conversation's history and its sync, and a lost vector is replaced by the next. The cost: a new device lacks old receipts |
| Safety number | Of the account IDs; or of the device lists | The lists. The IDs are self-certifying already, and only the lists reveal a withheld revocation |
| Link expiry | The new device's clock; or the relay's | The relay's, from `Challenge`. The randomized test has clocks that are 400 days wrong. The cost: `request_link` needs a connection |
| `watch` and the store's lock | Block other commands; or close the device for them | Close it. Watching in one terminal and sending in another is the first thing that a user tries |
| Escaping in a terminal | Rust's `Debug`; or only control and bidirectional characters | The latter. `Debug` also escapes combining marks and joiners, which makes Hindi and Thai unreadable |
