# A new user's trial

A model that had not written Ruvo played an app team and an operator, with only the README, `docs/`, `deploy/`, the examples
and the generated reference. It read the source only after recording a stumble. The machine had 32 cores, shared with
other builds at a load average of 80 to 290, so every time here is an upper bound. A model types faster than a person:
the times show that nothing blocked, not how long a person needs.

## What was done

| Task | Result | Time |
|---|---|---|
| `cargo install` from a `file://` URL, then `ruvo demo` | Worked | 16 min to build (24 CPU minutes), 3.9 s to run |
| `release/build`, then `ruvo demo`, and the wheel in a new venv | Worked | 24 min to build (49 CPU minutes), 2.6 s to run |
| Two devices from Rust, and from Python | Both examples ran unchanged | 3.1 s and 1.3 s, apart from compiling |
| The SDK's features from a new Rust program | Worked at the third compilation | About 3 min |
| The same from Python, without push, rate limits and an expired code | Worked at once | About 2 min |
| Three machines, monitored, behind HAProxy, with two devices chatting | Worked, after one deliberate mistake | About 1.5 min |
| All other operator procedures | Worked, with the stumbles below | About 4 min |

- **Builds:** both resumed a build that had been interrupted among its first dependencies.
- **SDK:** unread counts, pages, subscriptions, message states, receipts, a sync's deadline and progress, linking, revoking,
  safety numbers, pruning, an encrypted store, blocking, deletion, rate limits and a restart of the relay. A webhook
  verified a wake-up's signature, and a second process decrypted it from the encrypted store while the app had it open.
- **`ruvo device`:** text output, `watch`, and link codes that were mistyped, reused or 17 minutes old.
- **Operator:** four network namespaces were the machines, and nodes ran as an unprivileged user. The run covered 14 edited
  node directories and 6 wrong specs, tokens, new certificates and a new authority, a rolling restart, a dead node, stuck
  shards, replacing node 0 by node 3, and restoring all nodes. `RuvoShardUnavailable` fired. Of 223 sends, 4 timed out,
  all because of the deliberate outage, and `watch` printed each of the 223 exactly once.
- **Not covered:** the unit passed `systemd-analyze verify`, but never ran under systemd. Grafana, Kotlin and Swift were not
  tried. The namespaces and most `ruvo device` commands ran a development build from just before `trace-message`, which was
  tried on local clusters.

## Stumbles

| Step | Expected | What happened | Fix |
|---|---|---|---|
| Start the nodes before `--bootstrap` | A hint | `status` said "catching up" forever, and `--bootstrap` then refused twice: for the data and for the sync counter | `status` says that every replica is empty, and why that may be. The guide has the way out |
| `ruvo admin restore` as root, like the installation | A node that starts | `Permission denied` for `data/lock`, and after a `chown` for the sync counter | The guide uses `runuser` |
| Check a saved `node-N/` after replacing the authority | It can rebuild the machine, as "Failures" says | `BadSignature` | The guide says to update the copies |
| Start a removed node, as `Restart=always` does | It exits again | It runs, and its peers refuse it every second | The guide says to disable the unit, and to update HAProxy and Prometheus |
| `status` after `drain-node` | The node is marked | `ready` | `draining` or `drained` |
| `status` with no node running | | `0 of 3 ready ()` | `(none answered)` |
| `backup` into a used directory | A refusal | `cannot create shard-1: File exists`, after 2.6 s | It is refused first, by name |
| Lower `retention`, as a runbook says | A command | `set-policy` does not know it, and the guide named no way | The guide does, and the way was tried |
| `watch` while a node is killed | A short cause | A link to rustls's manual on `close_notify` | "the connection to the relay ended unexpectedly" |
| `ruvo cluster stop` | | It ended with "Devices connect with" | It says that the cluster is stopped |
| Open an encrypted store again | `StoreKey::from_bytes` | Two failed compilations | The example shows `try_from` |
| Progress and `wait_for_link` in Python | The Rust names | Neither exists | The bindings' page names the equivalents |
| Push on a local cluster | | No page said where the table goes, or that the HMAC key is the decoded secret | `push.md` does |
| Reconnecting | | No page gave the delays | `device.md` does |
| `release/build` | | 7 minutes without output, and the archive lacked 6 files that its documents link to | It prints a line, and has the files |

Not fixed:

- A rate-limited call fails with a plain timeout, so an app cannot tell it from an outage.
- **A waiting send resumes up to 16 s after a long outage.** After one of 110 s behind HAProxy, a send had still not succeeded
  14 s after `status` was healthy, while a new process then needed 0.2 s. One repetition with one device took under a second,
  which was luck: of 12 devices after an outage of 27 s, the first finished 2.2 s after `status` was healthy, the median after
  9 s and the last after 16.4 s. That fits the session's round over three replicas and the configured address, with 2 to 4 s
  before each attempt, even after a redirect. Following redirects sooner would change the load of a reconnect storm, so it
  needs that measurement first. This and the next item were fixed later (`device-session.md`).
- During that outage, the device's error named the last attempt (`tls handshake eof`), not the missing leader.
- `--check-config` accepts a `runtime_directory` that is not on tmpfs, of which the node warns when it opens its disk, and a
  `listen.peer` on loopback with a remote `peer_address`.
- `inspect-mailbox` and `trace-message` name a device by its index, and `list-devices` by its ID. An expired token's time is
  in Unix milliseconds.

## The times of `ruvo admin`

Milliseconds for the whole process, from a release build against local clusters with two accounts. A range is three runs.

| Command | 3 nodes | 60 nodes | 3, one paused | 60, one paused |
|---|---|---|---|---|
| `status` | 84–114 | 220–315 | 5,396 | 5,474 |
| `check-restart` | 78–102 | 124–186 | 5,371 | 5,360 |
| `inspect-shard` | 87–127 | 112–152 | | |
| `inspect-mailbox` | 69–252 | 80–148 | 5,624 | 594 |
| `trace-message` | 75–116 | 157–286 | 5,368 | 5,535 |
| `get-map` | 50–81 | 115–134 | 316 | 321 |
| `issue-token`, `inspect-token` | 7–25 | 11–20 | | |
| `issue-certificate`, `issue-authority` | 85–108 | 78–136 | | |
| `reload-certificates` | 116–136 | 168–291 | | |
| `set-policy` | 81–260 | 87–347 | | |
| `finalize-upgrade` | 84–107 | 61–137 | | |
| `backup`, the first and two more | 1,893, 165–172 | 2,140, 360–413 | 6,339 | 8,029 |
| `restore` | 220 | 200 | | |
| `split-shard` | 2,679–2,940 | 2,648–2,999 | | |
| `add-node` | 228 | 234 | | |
| `drain-node --wait` | 5,856 | 4,575 | | |
| `resume-node` | 218 | 193 | | |
| `remove-node` | 1,882 | 345 | | |

`init` took 547 ms and `recover-shard --dry-run` 239 ms, on 3 nodes with the development build.

Size costs at most about three times, for the commands that ask every node. **The worst gap is a silent node:** one paused
process makes `status` about 50 times slower, because it waits for the whole `--timeout`. `status` needs that answer, but
`backup` and `inspect-mailbox` need only the leaders, and wait as well.

## Afterwards

Commands no longer wait for a node that its leaders report as silent: with one node paused, `status` takes 0.7 s instead of 5.4 s.
A rate limit has its own error code, admin commands name devices by ID, and a send resumes within a second of an outage's end
([device-session.md](device-session.md)).

A later run of the documents' commands on a clean clone found that the README's first one, `cargo run --release -- demo`, failed:
the example chat app had added a second binary. The trial had used `cargo install`, and CI the archive. `default-run` fixes it.
