# Detecting a rollback that replication cannot see

## Problem

All three nodes were stopped, copied, started, and later rebooted with the copies. Replication sees a power loss and keeps
the epoch. A device's cursor was only a number, so once the mailbox had grown past it again, a newly acknowledged message
was skipped. The earlier sender found its accepted sequence lower, called it a protocol violation and reconnected forever.

Reading the code showed three more of the kind. A rolled-back source reuses outbox positions, which the destination's
watermark drops and acknowledges. An answer to a lost batch completes the operation that replaced it. And a shard that has
lost a device's incarnation refuses the device as superseded.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| A new epoch whenever a majority reboots | Every device resyncs after each power loss, and a disk that is reverted with its sync counter is still missed |
| A fingerprint of the last envelope in the cursor | Wrong: a source forwards an item again, so the lost `[A, B]` can become `[C, B]` |
| A hash chain per mailbox | Exact, also for a resumed machine. But it hashes on the delivery path, needs a store read in most logins, fails on expired envelopes, and does nothing for forwarding |
| The relay logs each device's first login after a reboot | Protects old devices too. But replication must say when a majority has restarted, and a return to a later copy of the lost history defeats it |
| Outbox positions that jump to the wall clock in each term | A clock that was once ahead makes the destination drop items |
| **A random branch per leader's term, and positions in it** | Needs nothing from replication, and nothing per envelope in the shard |

A branch per term is more than needed, but no rule has to decide which terms matter: a leader that never restarted can
also lack the lost entries. It costs one entry per election, about 6 bytes per `Deliver`, and about 40 bytes per batch and per
answer. A `Deliver` names its branch only if it differs from the login's.

A leader that is resumed from a snapshot of a running machine stays in its term and repeats its random numbers. It starts a
branch when its wall clock has moved by 2 s between two ticks, and mixes the time into the ID. No test covers a real resume.

## Forwarding

`send-protocol.md` records why a new epoch could not inherit a watermark: one position can name two operations. A branch
and a position cannot, so watermarks are now per branch and independent of epochs. That ends the repetition of acknowledged
sends after a source's new epoch, which happened when the source had lost only the record of their progress.

Watermarks per branch grow with each election. Deleting them by age or count alone would apply a long-delayed batch twice,
so a timeout would decide exactly-once. Instead the destination keeps the source's highest progress, and refuses an unknown
item at or below it. The source logs the refusal. If the item is no longer pending, the batch was only late. Otherwise the
source has proof of its own rollback. My first design then repeated the batch with a nonce. Starting a new epoch is simpler,
since progress is per epoch, and it also tells the source's devices.

I first took `progress > watermark` as proof that a destination was rolled back. It is normal: progress is the position
before the first waiting item, and counts the items of other destinations. The source therefore stores the position of each
destination's last answer and returns it with the next batch.

## Histories without positions

Former nodes that were restored from a backup of version 0.1.0 served without positions. A device started an incarnation
there, returned to the real cluster, and was refused as superseded. Its sends to the discarded side were lost without a gap.

A marker position, which only a shard with positions treats as lost, was rejected on paper: it does nothing before
`finalize-upgrade`, where the real cluster has no positions either. But the refusal names the shard's incarnation. If the
device has itself replaced that one, the shard lacks the replacement. A clone's incarnation is random, so it is never among
them. The device keeps its last 16, and the relay is unchanged. After any rollback, it also gives a cursor without a position
the epoch 0, which every relay answers with a resync.

On real processes, all 20 to 24 acknowledged messages then arrived, with a backup before and after `finalize-upgrade`, and with
old disks before it. Each ran once.

## What remains

- An unacknowledged operation that its sender issues again has a new ciphertext and a new incarnation. No relay can match it.
- A source that is restored from before its last 1,024 branches (first 8) forwards its outbox again. The destination could keep every
  watermark for good, at 20 bytes per election of every shard in each of its checkpoints.
- A device of version 0.1.0 sends neither a position nor its send state at login.

## Changed tests

`welcome_that_forgets_a_send_is_a_violation` asserted the endless reconnect. `welcome_that_forgets_a_send_stops_the_incarnation`
replaces it. The load generator counted that violation as a lost send; it now fails at once, as for any stopped session.

## Lost blocks

A rollback silently ended a block. The first fix repeated a device's blocks only after it had detected a loss on the relay, and its
test failed, probably because the device's last position had survived. A block that is missing without a logged unblock now counts as
proof too. If the rollback also lost an unblock, a device that never saw it blocks the account again. That is visible, and leaks nothing.

## Two false proofs

In 2 of 100,000 seeds without any damage, a shard started an epoch. Its leader had yet to apply a split, took a child's position
for its own, and logged the check. The entry now names the hash, and only its owner applies it.

After a rollback, a login replaces whichever incarnation the shard has. A delayed login of the device's previous incarnation then
replaced its successor, which stopped as superseded. The shard now stores that predecessor, and a login that loses this race reads again.

A replica of a fork passed its device's trim to the real leader, which deleted six undelivered envelopes with the same sequences.
A trim now has the position of the replica that submits it, which adds about 14 bytes to the log.

## Returning from another epoch

A device that returned from a fork found its former incarnation on the relay, took it for another copy, and kept the gap of a restore.
Ignoring former incarnations would hide a copy that has used one meanwhile. Storing their epochs would too, since that copy has the
same epoch. `Welcome` now names the replaced incarnation with its last accepted send, and the device keeps the last send IDs of the
incarnations that it leaves. This is the comparison by which a login detects a clone.
