# A salvage on each node silently chose one damaged copy

- **Found by** a model's review. If each node salvaged only its own disk with `--incomplete`, the least damaged copy became the shard. Devices got a
  gap for envelopes that two other disks had.
- **Cause:** only [one node's salvage merges](merged-salvage.md), and the recovery ranked incomplete states like logs.
- **Fix:** the recovery refuses to choose. An incomplete state's position now says whether it is from as many directories as the shard had voters.
  If the best one is not, and another replica has an incomplete state, the shard waits, and `status` names the merge. `recover-shard` keeps only the best copy.
- **A regression,** found by another model tester: with one disk gone, the merge could not end the wait, and the advice discouraged `recover-shard`. It now names that
  step (`merge_without_a_lost_disk_resumes_after_the_advised_recovery`). A directory without a replica of the shard no longer counts.
- **Rejected:** a merge among running nodes, which needs a transfer of whole states from followers to the leader before any may serve. And a refusal in
  `salvage`, which cannot know whether the other disks still exist, and would fail scripts that run it on each node.
- **Test:** `salvage_on_each_node_keeps_every_envelope_that_any_disk_has` follows the advice, and gets every envelope.
  `salvage_resumes_from_the_least_damaged_copy` and `salvage_of_damaged_envelopes_reports_exactly_those` now run `recover-shard`.
- **Cost:** such a shard needs one more command. The position has 7 bits of the node's ID instead of 8. `ruvo admin` of an earlier release cannot parse the
  status of a node that waits for this reason.
