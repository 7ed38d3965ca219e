# The SDK in Node.js and browsers

## Problem

The SDK's calls blocked, and it used threads, files, sockets and a private certificate authority. A browser has none of these. A prototype had run it with
JavaScript Promise Integration, which suspends a blocking call, but that is experimental in wasm-bindgen and can suspend while a mutex is held.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| One core | Each waiting call is an `async fn`, and a macro defines its blocking form. One thread per process runs their timers | A tokio runtime per blocking call panics inside the app's runtime. Timers on the connection's thread would be late during a long step |
| The mapping of calls | One table in Rust from JSON to JSON, and one TypeScript class. A platform supplies only `executeCall` and `cancelCall` | Typed exports for napi-rs and wasm-bindgen define each call twice, and a tab's call needs serializing anyway |
| Node.js threads | One per client, which also keeps the order of calls that the app does not await | A pool reorders them |
| Tabs | The worker that holds a Web Lock serves all over a `BroadcastChannel` | Only a dedicated worker gets synchronous OPFS handles, so a `SharedWorker` cannot own the store |
| A call at a takeover | Queries and waits are repeated. A change fails with `interrupted` | Repeating it could send a message twice. Exactly once needs an idempotency key in the store |
| Resumable events | A checkpoint is the store's change cursor, and a replay lists the changes since | A durable event log would write on every commit, and need trimming |
| The local listener | The device port accepts `GET` in place of a ClientHello, if it is bound to loopback | A second port needs other addresses in `client.toml` and in redirects |
| Host names in redirects | None added: the cluster map's addresses are already host names, and `node-N@HOST` becomes a subdomain | A second address per node in the map |
| Slow links | A subprotocol with fragments and TLS records of 4,000 bytes, below the protocol | Smaller `Deliver` frames cannot split one envelope of 128 KiB, which takes 8 s at 128 kbit/s |
| Parallel decryption | Plain workers with their own instance of the module | Shared-memory threads need cross-origin isolation and a nightly standard library |

A checkpoint must not precede the events that it covers. The SDK queued a commit's events after it unlocked the device, so a cursor could
be created in between; it now queues them under the lock. A catch-up's open transaction is visible to queries before its events exist,
so creating a cursor commits and syncs first, and no checkpoint is made during a catch-up.

## Measurements

`bindings/javascript/test/benchmark.ts`, with encrypted stores, on 12 cores of a guest whose other 20 were saturated. The three rows are
separate sessions, not alternated.

| Build | Operations | Chromium | Slowest query meanwhile | Command line | Node.js |
|---|---|---|---|---|---|
| Decryption on the store's thread, steps of 32 batches | 100,000 | 15.7 s | 687 ms | 0.92 s | 0.89 s |
| Six decryption workers, and steps that start one batch | 100,000 | 5.7, 5.9 s | 477, 444 ms | 0.97, 0.81 s | 1.11, 0.91 s |
| The same, without unused SQLite extensions | 300,000 | 13.9, 14.5, 16.9 s | 509, 531, 609 ms | 2.11, 2.44, 3.00 s | 2.39, 2.44, 2.91 s |

The workers and the short steps were not measured apart. The remaining pauses were not profiled; the commit of 32,768 operations and its
checkpoint, which has no thread of its own here, are the likely cause. The module is 1.98 MB gzipped with `opt-level = "s"` and fat LTO, and 1.90 MB
without SQLite's extensions and the log's texts, although the workers' code and another version of clang came in between. The packed package then had 2.05 MB in a clean
build. With the group log, the module had 1.98 MB with one codegen unit, and 1.74 MB with `opt-level = "z"` outside SQLite and the cryptography; the package has 1.78 MB.
That module ran only once, on the saturated cores: 100,000 operations took 12.6 s in Chromium and 2.25 s with the command line, and opening took 440 ms.

## What failed, and wrong guesses

- **Deleting a site's data does not fail its open files.** The guess was that a write would then throw. In Chromium `sendText` succeeded, into
  a file that no longer existed. The worker now looks for a marker file before it confirms anything but a query. A marker per leader
  could not be created above the quota, so the history was unreadable. A fixed name failed too: Chromium also deletes the Web Locks, so a new tab became a second leader
  and created that file again. The marker now has a random name, and is created with the store.
- **A wake-up in wasm-bindgen is a microtask,** so the connection's loop would never let the socket's messages in. It yields through a `MessageChannel`.
- **A blocking call inside a tokio task** must poll without tokio's budget, which otherwise defers the wake-up until the call has returned.
- **`cfg_select!` around `mod`** hides the files from rustfmt, and made napi-rs expand an `impl` before its `struct`.
- Playwright's `route` does not see a nested worker's script.

## A round trip of 600 ms

TCP, TLS and the upgrade take three round trips, and the first attempt had 500 ms. The timeouts double, so the third attempt succeeded, after 1.5 s and two wasted
handshakes, and each request before a login started over. A longer timeout would slow the failover from a silent node. Extending it once TCP has connected does not
help either, because at 600 ms even that has not happened. The driver now keeps the last two attempts that have timed out, and uses the first connection that opens.

## What remains

[browser-targets](browser-targets.md) has the later measurements.

- An idempotency key for changes would remove `interrupted`, and a bot's duplicate answers.
- A frozen leader stops the other tabs. They could take its lock with `steal`, but not its file handles.
- Safari, phones and Electron were never run. Firefox ESR 153 passed the shared scenarios once, by hand.
