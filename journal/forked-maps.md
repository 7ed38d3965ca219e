# Forked maps

## Problem

Two faults remained after forks of the controller's map. In both, a version that an unrelated change can raise decided between
two histories.

## A map refuted its own recovery

In seed 8,122,036 at `5381fd7`, the controller moved to nodes 4, 1 and 2 at version 5, and to 4, 3 and 5 at version 13. All disks
were wiped, and an operator forced the voters of version 5, which raised the row's version to a new generation. An old disk then
brought version 13 back. Its replicas refuted the row by `move_version`, so each forced recovery chose them. The map refuted that
recovery by the row's version, so `status` advised discarding their nodes.

The first guess was that the replica was stale and should be deleted. It had the later move, and the two rules disagreed. A
recovery now counts as later than a recovered row whose `move_version` is lower. With that diff, the seed passes on its commit
without any discard.

## A recovery left hashes to the child of a fork

The first fix compared the parent's version with the child's present one, which each move or epoch of the child raises. The row
now keeps `split_version`, which does not change. This case was found by reading; no seed has shown it.

| Option | Result |
|---|---|
| Compare `split_version` with the parent's reported version | Chosen. The controller retires such a child by the same report |
| Compare it with the version in the recovering replica's log | Rejected by reading: a salvaged fork would supersede a serving child, as in fault 25 of [recovery-review.md](recovery-review.md) |
| Refuse to merge forked maps | Not built. Each fork would need a discard of whole disks, also when no shard has forked |

Versions cannot decide if the parent has continued without a new configuration, or in another generation. It then waits for an
operator, as before. That forced recovery used to delete the parent's keys of the child's range. Each replica now copies its state
to a file before it applies a repeated split. The cost is one copy of the shard before it serves, also after an ordinary restore
from before a split.
