# Encrypting, pruning and sharing the device's store

## Encryption

| Option | Verdict |
|---|---|
| Encrypt the secret columns with an AEAD that Ruvo already has | No cost in the build, but account IDs, conversation IDs and times stay readable, and every new column can be forgotten |
| A VFS of our own | Unsafe code and a home-made page format |
| SQLCipher on the system's OpenSSL | The release archive and the wheel would depend on its version |
| SQLCipher on AWS-LC, which rustls already builds | It uses OpenSSL 3's `EVP_MAC` interface, and another provider needs a variable in every dependent's build |
| **SQLCipher on a vendored OpenSSL** | 6 CPU minutes per clean build together with SQLCipher, `perl`, and 5 MB of binary |

The payload files (`history-store.md`) made this cheap: three quarters of the bytes bypass SQLCipher's CBC and HMAC-SHA512,
and get AES-GCM per item instead. Items, not pages, because an erasure must overwrite one without rewriting its neighbors
with other bytes. Nonces are random, because a rollback or a restored backup reuses offsets. In a profile of an encrypted
catch-up, the page cipher and its hash took 0.27 of the connection thread's 3.2 CPU seconds.

## Pruning

I first designed a pruning that removes records, with a horizon that the account's devices share so that their digests
agree. It failed in three places:

- A later edit of a removed message cannot be told from one whose original is missing, so it would be a permanent gap. The
  time in the target's ID would tell, but comes from the author's clock: a slow clock would get new messages pruned.
- The device would answer another account's sync as complete, and so close its gap without supplying anything.
- A phone could not prune while the laptop keeps everything.

Keeping the headers solves all three with one flag per record, and needs no horizon: a message is hidden if the revision
that it would show is pruned. The price is that short texts free only 40% of their space. Contents have a file of their
own, so that the holes are whole blocks.

The first version completed an erasure after each conversation and each 2,048 messages. With 3,000 conversations and
300,000 operations, pruning everything took 51 s on a loaded machine, the worst gap among all calls. Conversations share
blocks, so each block was rewritten many times, with several syncs for each conversation.

## Notifications

The design had the second process take the directory's lock. But an app that is suspended in the background keeps it.
Background checkpoints had already ended SQLite's exclusive mode, so the second process reads a snapshot instead. Olm
decrypts from the stored session without saving it: a sender starts a new chain only after a reply, which the app has stored.

Ending the exclusive mode had two costs. A reader can block the truncation of the log, which SQLite reports in a result
row and not as an error. And each statement outside a transaction takes a file lock, so long queries now run in one.

## The first connection

AWS-LC seeds its generator from CPU jitter, which is 70 ms in the profile of every process that connects. Building with
`AWS_LC_SYS_NO_JITTER_ENTROPY=1` selects the operating system's source, with RDRAND as the second. I first left it unset,
because like `RUSTFLAGS` it reaches only builds inside this repository. But those include the release archive and the
bindings, and it was the largest part of every short command, so `.cargo/config.toml` now sets it. Medians of 15 alternating
runs on a loaded machine, between builds that also differ by an hour of other commits:

| Command | With jitter | Without |
|---|---|---|
| `ruvo device sync` | 67 ms, 61 ms of CPU | 24 ms, 20 ms of CPU |
| `ruvo admin status` | 60 ms, 64 ms of CPU | 21 ms, 21 ms of CPU |

The Olm and Megolm keys always came from the operating system's source alone, so that source had to be trusted already.
