# The targets of the browser and Node.js packages

[The manual](../docs/javascript.md#speed) has the method: three alternating runs on 12 cores. Chromium's digests equal those of Node.js in each.

| Target | Measured | Met |
|---|---|---|
| The web package, gzipped: 2 MB | 1,944,290 bytes | Yes, by 56 KB |
| Opening 100,000 messages: 500 ms | 257, 287 and 314 ms, for a store of 300,000 operations | Yes |
| A catch-up of 300,000 in Chromium: 45 s | 22.2, 20.6 and 24.8 s | Yes |
| With progress and a responsive page | The longest frame took 46 ms. The slowest call took 661 to 823 ms | Yes |
| The same in Node.js: 1.2 times native | 0.96, 1.06 and 0.99 times | Yes |
| A newcomer gets two linked profiles | `examples/web-chat/start`, then three profiles, with a QR code decoded from a screenshot. The test's 26 screens and 8 more were looked at | Yes |

## The package's size

It had 2,044,126 bytes. Each row is the gzipped module of that build, which had 1,992,108 bytes, after `wasm-opt`.

| Passes | Bytes | CPU time |
|---|---|---|
| `-Oz` | 1,986,180 | 87 s |
| Duplicate functions removed, and the rest ordered by use | 1,971,695 | 5 s |
| **Functions ordered by name** | 1,888,798 | 5 s |
| The same, without duplicates, and with locals ordered by use (chosen) | 1,879,938 | 5 s |
| By name after `-O1`; after `-Oz` | 1,871,735; 1,885,867 | 27 s; 92 s |

The guess was that the optimizer would help. It removes 6% of the module and 0.3% of the download. The order matters instead: gzip looks back 32 KiB, and the instances of a generic function, such as 444 KB of
B-tree code, are adjacent only by name. No chosen pass changes an instruction, so the catch-up was not compared. Leaving out SQLite's JSON removes 37 KB of code. Leaving out its dates fails to link, for lack of `gmtime`.

## What using the chat found

| Finding | Change |
|---|---|
| A link showed no total | Each page of an answer to an own device has the count so far and an estimate from the version vectors. A message of its own for the total would cost an envelope, and be lost to a restarted recipient |
| 100 MiB took 27 s to send, and 5.5 s to download | With a `Blob` as the request's body instead of an array, it takes 5.2 s. That is one run each under Playwright, whose inspection of requests may be the cause |
| Nothing was shown while a file was copied | A status line |
| "Block and delete" could not be undone, and a contact could not be blocked | Both can. A block no longer shows the banner that promises missing history |
| A revoked device accepted messages, which waited forever | It has no input field |
| At a phone's width, a group's title shrank to one letter | It has a row of its own |
| A tab that opened after an eviction once got `store_evicted` instead of `no_device`, and its test once hung | By the code, the tab followed the evicted leader, which could end without naming its successor. That leader now stops announcing itself and asks for the new one at once. The test then passed 13 times; no order of events was found that reproduces it each time |

## What stands in the way

- **The margin is 56 KB, and no test checks it.** The TOML parser has 60 KB of code and rayon 25 KB, before compression. The rest is Ruvo's own code (2.3 MB) and SQLCipher (0.9 MB).
- **A call waits up to 0.8 s during a catch-up,** because the store has one thread. That was not profiled.
- **The import of a backup shows a count without a total,** and so does a link whose supplier has restarted.
- Safari, phones and Electron were never run.
