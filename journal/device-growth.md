# A device's costs grew with its account

**Problem.** At 9b613f5 a recovery was quadratic in the contacts (9 s with 800), each connection reviewed every group, each edit or read loaded all edits of
its message, and overwritten state was never erased. [device-performance.md](../docs/device-performance.md#growth) has the results. The changes were not timed one by one.

## Indexes

| Scan | Replacement |
|---|---|
| The conversations of one account | `group_accounts`, which is filled at first use after a change of members, so that no send pays for it |
| The review at each connection | A stored flag per changed conversation, which the review clears once it finds nothing to do |
| The order of the conversation list | A stored timestamp |
| All gaps and answers, for one conversation | A `GapView` of that conversation's accounts |
| All memberships, for the recovery record | Those of the changed conversations, if the relay's record still includes the last complete one |

They are tables of the device, not of the history, because the migration from format 5 runs the merge engine before they exist. For 250 simulated
seeds, a temporary assertion compared the first, third and fourth with the scans, and found no difference.

## Checkpoints

An index on the winner would have made only reads constant. A write must also rule out that it is a copy of, or superseded by, any earlier revision.
A checkpoint stores the greatest ID and timestamp instead, and everything that does not exceed them takes the old path. IDs of one millisecond have no
order, so a checkpoint leaves out the last millisecond. The first run with 5,000 edits still grew 4.8 times, because the acknowledgement loaded all of them.

## Overwritten state

| Option | Result |
|---|---|
| Remove the record | Rejected on paper. A later copy from a restored device would win, and key cutoffs need the header's hash |
| Supply a no-op in its place | Rejected on paper. It has no signature, is an equivocation beside the original, and tells a restored author that its write was undone |
| A local stub, and a message with the erased dots | Chosen |

The database never shrinks, so an overwritten write drops its second copy at once. Doing that for every write made a damaged title a permanent gap,
which a test showed, so writes up to 1 KiB keep it.

## What the benchmark found

- An account could create only 128 groups. The SDK gives a creator's groups one prefix, and the relay chose the bucket of a head by the first byte.
- Creating 5,000 groups offline had not uploaded after 7 minutes of CPU time. Each step examines the whole outbox. That is not fixed.
- A run with 10,001 correspondents ended with a gap after the expiry, which names at most 10,000 senders. The largest complete run has 3,000.
- Each answer still reviews all open gaps, so a recovery whose answers arrive one at a time is quadratic, at about 40 µs per gap and answer.
