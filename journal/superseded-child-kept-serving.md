# A superseded child kept serving after a forced recovery

Two tests in `forked_splits.rs` had each [failed once](forced-recovery-after-forked-split.md) for it. An independent model tester then showed that `recover-shard --keep parent`
succeeded while two cut-off nodes of the child served on: 10 s later they acknowledged 20 sends, none of which was delivered.

## Causes and fixes

| Cause | Fix |
|---|---|
| Only the controller stopped the child, after the parent's report. Until then the child served, or even started an epoch | A node whose parent replica has recovered the range takes its replica of the child out of Raft at the next tick |
| The command waited only with `--keep parent`, and only for the first child | It waits for every child in the recovered range that could serve |
| It counted a silent node as one without a replica | It fails after 60 s if a majority of a child is silent, and names those nodes |

The stopped replica keeps its data, and recovers as after a reboot if the parent loses its leader or its range. Deleting it there would be simpler. But old disks can bring
back a parent from a lost recovery, and only the controller can tell that.

Without `--keep`, no child has served, and none can start without a confirmation. So the command does not wait then if the controller is down.

## What remains

A child that has moved to other nodes than its parent's serves until those get the controller's map, while the command is still waiting. If they are cut off, they serve on, and the command
fails. No message can stop them then, and a lease would stop every shard that loses the controller. The same holds on shared nodes if the child started its last epoch in the same
second as the parent or later, since generations count seconds.

## Tests

`child_stops_once_its_parent_has_recovered_its_range` failed without the first fix. `stopped_child_resumes_if_its_parent_is_discarded` and
`child_may_serve_while_it_has_a_replica_or_a_silent_majority` cover the rest.
