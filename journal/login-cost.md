# The cost of a login

The target is 3,000 logins per second and core. The workload is `idle-churn.toml` with 20,000 accounts, 20 operations/s and
8,100 reconnects per second, on 3 nodes and 3 cores, so each login also includes a disconnect.

| Commit | Logins per CPU-second | Login p99, ms |
|---|---|---|
| 800a5e8 | 1,935; 2,106; 2,780 | 7,569; 5,374; 549 |
| 66f672a | 2,901; 2,782; 3,019 | 89; 283; 58 |

The runs alternated on the 32-core machine. The older commit fell behind in two of them, and its devices timed out and
dialed again. The newer one also has the compact TLS state and a larger share of a round for logins. It was 3% short.

## Attempts

| Change | Gain by itself | Kept |
|---|---|---|
| Verify Ed25519 with aws-lc, after dalek's check for weak keys | 38 instead of 48 µs in a microbenchmark | Yes |
| Write the upgrade response with the challenge | One write of four; 27 instead of 29 CPU-seconds in one pair of runs | Yes |
| Close with RST after the device's FIN | None: 29 against 27 CPU-seconds | No |
| jemalloc | None: 25 against 25 | For its memory |
| Recognize a weak key by its encoding, instead of decompressing it | 1.4% of a profile | Yes |
| Keep one-time keys out of the record that a login reads | None here, since simulated devices publish no keys. A real device's record was in the value log, so each login read the disk on the event loop | Yes |

## What remains

A profile before these changes, on an 8-core machine:

| Work | Share |
|---|---|
| Socket writes, including the receiver's side of loopback | 14.5% |
| Closing the socket | 13.5% |
| Reads, accepts, epoll and the rest of the kernel | 11.7% |
| Ed25519 | 10.7% |
| X25519 | 9.3% |
| P-256 signature | 4.6% |
| ML-KEM | 4.3% |
| Hashes, AES, and the rest of aws-lc and rustls | 9.2% |
| Allocation | 5.9% |
| Ruvo's own code, Raft, the WAL, the store and everything else | 16.3% |

Dropping ML-KEM would reach the target, and was rejected again: it is the only protection of recorded traffic against a
later quantum computer. Batch verification of signatures was not tried.
