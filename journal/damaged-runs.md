# Repair of a damaged run

## The problem

A wrong checksum in one run, or a missing file, stopped the node. Its next start quarantined the whole disk and copied every shard again.
At a terabyte per node, one bad sector thus cost a terabyte of traffic, and a second one on another node left each common shard with one copy. Nothing
read the runs of an offline mailbox before its device returned, so damage could accumulate for a retention period.

## Options

| Option | Copies | Verdict |
|---|---|---|
| Quarantine the disk | The node: 1 TB | As before |
| Fetch the damaged mailboxes from another replica | A few KiB | Replicas trim and merge at different times, and a damaged index hides which mailboxes a run had. It needs a second transfer protocol |
| Install a snapshot and keep the log | One shard: at most 16 GiB | The replica would never lose its vote, but a snapshot below the applied index is a new case in each step of recovery |
| Quarantine one shard with hard links | One shard | Keeps evidence, but needs the space twice, and a salvage of partial directories |
| **The leader orders the existing rebuild of one replica** | One shard | Built |

## Decisions

**The leader decides, and reads its own state first.** Two damaged replicas that each deleted themselves would leave one copy, which nobody had
verified. With three damaged replicas, none is deleted, and a device is redirected until one can read its envelopes.

**A damaged replica keeps voting.** Its log and accounts are intact, so the shard tolerates the same faults until the order arrives.

**The mark is not stored.** After a restart, the next read or scrub finds the damage again.

**The simulator counts such a rebuild as an emptied replica**, like a start that quarantines the disk. Seeds 18 and 56 had reported its lost votes as a
violation. In exchange it checks that only a host with injected damage reports any.

## Not done

Damage to fjall or to a file of accounts still quarantines the whole disk. An inspection by `ruvo admin` returns the error, and does not mark the replica.
