# `recover-shard` selected a history while the child's nodes were down

- **Found by** an independent model tester. A parent was restored from an abandoned history, and the nodes of its child were stopped. The command asked nothing and acted as `--keep child`, so the parent's 10 envelopes
  for the child's accounts were not delivered. The devices were told to resync.
- **Cause:** a child that could not be compared counted like one that has the copy's last entry.
- **Fix:** if no replica of a child can tell and one of its nodes does not answer, the command is refused until that node runs or the operator adds `--keep`.
- **Test:** `child_that_only_a_silent_node_can_compare_may_be_forked`, and the tester's script on real processes.
- **Cost:** the recovery of a parent whose child's nodes are gone for good needs `--keep`.
- **Limit:** `status` does not compare the histories, so it can advise the plain command, whose refusal then names the choice.

## `--keep parent` superseded a child that nothing named

The same tester lost one of two children, and then the parent. The refusal named only the empty child, and `--keep parent` also superseded the intact one, with 20 acknowledged envelopes.
A shard's range is contiguous, and a recovery undoes all later splits or none, so the parent cannot in general take back only one child. The advice now lists all of them and says what is lost
(`advice_for_a_fork_names_every_child_that_the_parent_would_supersede`). With `--keep child`, the intact child stays.
