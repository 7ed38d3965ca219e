# An upgraded node refuted its own cluster

## Problem

An independent model tester upgraded the last 0.1.0 node of a healthy cluster, and all 16 shards stopped with a conflict. That node
had stored the current map without `recoveries`, which it does not know. After its upgrade it took the missing record, and the
nodes that had joined since, as proof of a stale recovery. The same tester found that a node added during the upgrade could not be
downgraded, since 0.1.0 refuses `recoveries` in `cluster.toml`.

## Fix

| Option | Verdict |
|---|---|
| Only omit the list from `cluster.toml` | Every added node would then refute the cluster |
| A map of feature version 1 refutes nothing | On paper: former voters on a backup could supersede a cluster that is not finalized |
| Mark each map that passed through 0.1.0 | On paper: every such cluster has the mark, and nothing can clear it before `finalize-upgrade` |
| **Record each recovery's map version; at feature version 1, only a lower version refutes it** | Built |

Versions cannot prove descent, but a lower one disproves it. An epoch of the controller takes the wall time as its version, so that
case stays protected. A leader whose node learns of recoveries from a frame restarts its controller, which then commits them.

The controller's `move_version` has the same gap, found by reading: 0.1.0 drops it, so earlier voters could refute a recovery by later
ones. A configuration that has lost the field now counts with its own version.

## Tests

`tests/upgrade.rs` in `ruvo-controller`, and `earlier_voters_refute_no_recovery_whose_move_an_earlier_release_has_dropped`. The
tester's scripts run the released executable.

## Cost

Until `finalize-upgrade`, a shard's epoch that former voters confirm from old disks, without an epoch of their own, is not refuted.
