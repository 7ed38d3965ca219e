# Fuzzing

## Design

Nearly every decoder is generated by prost, so a failure is more likely in the code that uses a decoded value than in
the decoder. The targets therefore feed sequences of inputs to whole state machines, starting from recorded traffic.

- Nodes have fixed seeds, so their challenges are constant and recorded logins stay valid. No check is disabled.
- One mutator of Protobuf's wire format serves all targets. It keeps enclosing lengths correct and tries boundary values.
  It was not compared with libFuzzer's default mutator.
- `operations` first used the in-memory history store. It now uses SQLite, whose integers are signed, because a large
  `u64` from another account could fail only there. The first 80,920 executions below used the in-memory store.
- Each execution of a node target starts a cluster, so it is slow: about 20 to 40 per second for three nodes.

## Executions

12.6 million, in runs of 2 to 6 minutes on a 32-core machine with a load average of 65 to 110. Coverage is libFuzzer's
edge count after the last run, including libraries. It was still rising for the two node targets, which need longer runs.

| Target | Executions | Edges |
|---|---|---|
| `device_frames` | 265,327 | 11,671 |
| `peer_frames` | 56,276 | 15,214 |
| `log_entries` | 559,596 | 5,479 |
| `stored_values` | 4,980,359 | 2,575 |
| `wal_records` | 973,115 | 4,238 |
| `backups` | 2,213,625 | 5,366 |
| `server_frames` | 1,223,300 | 2,612 |
| `device_lists` | 2,093,986 | 1,653 |
| `operations` | 211,375 | 5,596 |

## Findings

No input from a device or another account caused a failure. Each fix has a regression test.

| Source | Defect | Fix |
|---|---|---|
| `backups` | A checkpoint at index `u64::MAX` was restored, and overflowed when the node started | Backups and WAL records refuse indexes above 2^62 |
| `stored_values` | An outbox record without a pending destination panicked at each start | Reported as corruption |
| `stored_values` | So did two outbox records with one position, which the first fix missed | The same |
| Reading the code | Unordered ranges, a mailbox trimmed beyond its end, and a chunk with fewer periods than envelopes were accepted | The same |
| Known before | An `AcceptSend` with unsorted recipients was accepted, although the outbox searches them by bisection | Every replica ignores it |

`log_entries` did not find the last one in the 80,721 executions before the fix, so a few minutes without a failure are
weak evidence for defects that need several specific steps.

A [chunk beyond `last_sequence`](chunk-beyond-its-mailbox.md) made a reader resync without end. That is now an error. The target still stops after 100
resyncs, since it also draws histories that contradict themselves.

One failure was the target's own: it confirmed a send that had completed before an earlier one, which
`Session::confirm_sends` forbids.
