# An independent promise check

## Problem

The relay, its session library and the Rust checker share their authors' reading of the protocol. A promise that all of
them misread passes every test. `promise-check/` is a second client and checker in Python, from the documents and the
`.proto` files alone.

## Decisions

**Record frames, not conclusions.** The client could log "send 7 was acknowledged", but a bug in it would then hide one in
the relay. The record has raw frames, and the checker derives acknowledgements, clones and cursors again. It also lets a
corrected check run on an old record.

**One process per run.** Its record has one order, so "confirmed before" needs no clock, and every read can be checked
for staleness. The cost is throughput: the default is 200 sends and about 950 envelopes per second. Runs in parallel give
more faults, not more load per cluster, for which there is `ruvo bench`.

**A gap must account for each send.** Excusing every absent send of a mailbox that had a `ResyncRequired` would make the
short-retention runs vacuous. Each absent send gets a range of possible sequences, from its sender's neighboring sends and
from `CaughtUp`, and is matched to its own sequence in a gap. The same range gives the age and the sender to check.

## The checks can fail

Unit tests alter a correct record once for each kind of violation. Three real clusters were also made to break a promise:

| Defect | Violations |
|---|---|
| All disks and their sync counters rolled back by about 1 s | 561 `lost`, 377 `diverged`, 6,884 `stale_read`, and others |
| A retention of 4 s, where the checker expects 6 s | 271 `expired_early` |
| A retention of 14 s, where it expects 6 s | 35 `expired_late` |

## Results

135 runs of 70 to 180 s, on 3 and 7 nodes and on successive commits, had 2,544 faults and 4.7 million acknowledged sends.
Six of them ran at a nominal 1,500 sends per second. None showed a violation by the relay. Seven failed because of the
client, the proxies or a check, as listed below. The machine's load average was mostly between 70 and 165.

## Wrong guesses

- The checker took an absent cursor as always valid, and reported `EPOCH_CHANGED` for a new account as a false gap. The
  account's first login had committed before the epoch, without an answer, so the relay was right. The check is now
  stricter: a device that saw an earlier epoch must be told, and one that was added in the epoch must not.
- The partition proxies first shared the clients' event loop. With 7 nodes on a loaded machine, they delayed heartbeats
  beyond the peer timeout, the nodes dialed again and again, and the loop stopped for 25 s. Two runs ended without leaders.
  With one proxy process per node, the same seeds pass.
- Two copies of a device had the same sequence accepted, one before and one after a forced recovery. The recovery had
  resumed from a paused leader, whose uncommitted entries thereby took effect. That is the data loss that the new epoch
  announces. For an epoch that ended, the check now counts only what a `SendAck` of that epoch confirmed.
- A one-time key was claimed twice. The client had repeated an unanswered `PublishPrekeys` in a new incarnation, where the
  relay cannot recognize it. The client was fixed, and the check is unchanged.
- A device that should have left after its first login missed that moment, and logged in again after a forced recovery had
  lost its new account. It now leaves after its first `Welcome`, even if the connection is already closed.

Both changes to the checks were read by the author of the shard, who did not write them. The first is stricter than before
in both directions. The second is narrower only for an epoch that ended, and its test shows that two confirmed sends with
one sequence are still caught there.
