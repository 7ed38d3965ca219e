# A postponed split kept its shard on a drained or dead node

- **Found by** an independent model tester. A backlog postponed a split that the controller had accepted, and a drain never ended.
- **Cause:** the planner skipped every splitting shard, since a split normally takes seconds. Nothing withdraws a split.
- **Fix:** it repairs, drains and evicts a parent that reports a large backlog, or has a low disk. The controller already replaces the row of a
  child whose split has lost a race with a move, so the split follows on the new nodes.
- **Rejected:** withdrawing the split, which may commit at any moment; and moving every splitting shard, which would replace rows needlessly.
- **Test:** `shard_whose_split_a_backlog_postpones_leaves_a_drained_or_dead_node`. Its model now reports the parent during the wait, as a node does.
- **Cost:** each step of such a move retires one ID of the child.
