# The benchmark lost a majority of disks on a slow machine

## Problem

`failover_workload_has_no_violations` failed once at a load average near 130, with "the relay stopped acknowledging sends". No log was kept.

That message needs a full window of unconfirmed sends, and events that are left. In this workload only the final upload has both, so some shard had
refused sends for a minute. The workload empties, reverts and corrupts three disks, 6 s apart by the clock, whether or not the previous one has recovered.

With those faults 1 s apart, 2 of 2 runs ended with the same message. During one, `status` said that the controller had lost a majority of its
disks and waited for `recover-shard`. That is the documented behavior. It shows that slow recoveries suffice, but not that they caused the first failure.

## Attempt

I let such a fault wait until the earlier ones had recovered. A second reader found that this weakens the test, since a recovery of minutes then passes, so it was
reverted. A limit on each recovery would instead fail more often on a loaded machine than the overlap does. The test can thus still fail if a recovery takes over 5 s.
The message now names the phase and the number of sends.
