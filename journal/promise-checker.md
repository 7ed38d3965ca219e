# The promise checker

## Problem

A benchmark run has up to 5 million operations and 40 million envelopes, in several generator processes and later on
1,000 machines. The check must be complete, use only the clients' records, and run where the records are.

## Representation

| Option | Memory for 40 million envelopes | Verdict |
|---|---|---|
| A hash set of (device, operation) | About 1 GiB (computed), and no order | Rejected |
| A running hash per (sender, recipient) | Small | Rejected: it cannot say what is wrong, nor excuse an expired range |
| Per recipient, the received IDs and the addressed IDs, 4 bytes each | 503 MiB measured, with the slack of growing vectors | Chosen |

With 5 million operations of 8 recipients each and 100,000 devices, in one process, recording and adding took 4.7, 5.4
and 5.5 s and checking 4.5, 4.9 and 5.3 s (release build, one thread, load average 54 on 32 cores). Building and
verifying a 320-byte body takes 160 to 240 ns.

Every promise but P6 concerns one recipient, so recipients are partitioned. For P6, a partition reports which operations
without a known outcome it has and which it lacks. There are few, since each needs a sender that stopped.

## What a gap excuses

`ResyncRequired` has a count and a list of sender accounts, not operations. Excusing everything that a device with a gap
lacks would hide every loss in a run with expiry. So each missing operation must be assigned to a gap that lists its
sender, lies between the same sender's neighboring envelopes, and arrived at least the retention period after the send;
and each gap must be filled exactly. A gap that cannot be filled reports envelopes that expired early or never existed.

Assigning greedily gives false alarms: an operation that fits two gaps can take the only one that another fits. The
checker therefore finds a maximum matching, over classes of operations with the same eligible gaps. It assigns
acknowledged operations first and then those without a known outcome, which keeps the former assigned.

An epoch change has no count. It excuses repeats, and missing operations sent before it, and is itself a violation unless
the run could have destroyed a majority's data.

## Sparse identifiers

With one schedule per generator, a partition sees a thousandth of the operation IDs and device numbers, so the checker's
vectors became hash maps. `distributed-benchmark.md` has the digests that decide which senders' records it needs.
