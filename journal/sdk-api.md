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
