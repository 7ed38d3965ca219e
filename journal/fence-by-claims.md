# The fence of a replaced machine had no invariant

## Problem

The [first fence](replaced-machine-returns.md) ordered the starts of a node by their wall time, kept the numbers in the store, and was
patched five times. Independent model testers, a model's review and one simulator seed still found these faults. The first four were
regressions.

| Fault | Cause | Now |
|---|---|---|
| A peer whose store was full or stalled blocked an emptied node, and the reboot of an added one | Its answer waited for a store commit | The numbers are in the WAL |
| A replacement that only waited for a dead node made the original's disk count as lost | Its first frame fenced the original | A node claims only once a survey could end |
| A disk that was emptied during a downgrade counted as lost after the upgrade | Its peers kept the earlier disk's number | A message or a WAL record of an earlier release deletes the numbers that it outdates |
| A node stopped as replaced although one process ran (seed 71006153) | It had an old disk. The network delayed frames by up to 3 s, so those of its predecessor alternated with its own for 1 s | The holder must name the other process's random ID, which no late message can |
| A replacement whose own store stalled joined without a number | Its survey did not wait for the write | An answer counts only if it returns the claimed number |
| An original stopped a replacement that started from a copy of its disk | Both took a random step at their start | A rebooted disk keeps its number until its peers have accepted it |
| A fenced machine whose WAL stalled passed the fence after a restart, and sends were lost | Its new number reached the store before `lost` reached the WAL | One WAL record has both |
| A voter that joined while the replacement was down elected the original, and sends were lost | Only a node's own frames had its number | Survey answers, snapshots and changes of members carry the members' numbers |

The cause of the seed is from its trace, which has the unreliable network, the rollback and the stop 2.1 s after the restart.

## Fix

The invariant is that a replica ends its survey only under a number that no other disk has, and that every node whose answer it counts
has stored. It belongs to the survey, so it moved from the node into `ruvo-replication`, whose random faults now cover it.

| Option | Verdict |
|---|---|
| Keep the store, and reserve space for the number | On paper: a stalled store would still block, and nothing would order it with the WAL |
| The table in every WAL record | On paper: 13 bytes for each peer in each sync. A flag of 2 bytes shows just as well that no earlier release has written since |
| The number in the shard's configuration | On paper: a replacement could not log it without a leader, and a power loss has none |
| A longer overlap before a process stops | On paper: any bound fails with a longer delay |
| **Claim after the first round of answers, and ask again** | Built |

Three mistakes on the way. A resumed original learned of its loss from a heartbeat, gave up its number, and so overtook
its running replacement in 5 of 5 runs on real processes; it now keeps the number. An only voter gets no answer that would continue its survey, so it waited forever. And nodes that were
bootstrapped again fenced a machine of the first bootstrap, as in the first design; a node without a `bootstrap_id` now passes no numbers on, and
forgets them when it gets one. Forgetting alone failed, since a slower peer sent them back.

A model tester then downgraded three nodes until they had recycled their WAL, and started a drained fourth one after their upgrade. It
still had their numbers, which they had lost, so two intact disks counted as lost and every shard stopped. The store now has a copy of the
node's own number, for which nothing waits: `claim_outlasts_an_earlier_release_that_recycles_the_wal`.

## Numbers after a downgrade

Independent model testers found these, the first two by reading. Each has a test that failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| A kill between a claim and the commit of its copy left the earlier copy, so the node was fenced after a later downgrade | Each start repeats a missing copy | `start_repeats_the_copy_of_a_claim_that_a_kill_has_interrupted` |
| A replacement that joined under an earlier release had number 1 after its upgrade, so its original passed the fence, or even fenced it, and sends were lost | Such a disk claims a number once all of its replicas are current under a leader, and tells its peers | `replacement_that_joined_under_an_earlier_release_fences_the_original_after_its_upgrade` |
| A reverted node on which the earlier release had failed to start kept an old number, which its peers had forgotten. A peer's old disk later fenced it, and every shard stopped | The same claim, after any write of an earlier release | `old_disk_of_a_peer_does_not_fence_a_node_that_was_reverted_and_downgraded` |

A claim at the start would let an upgraded original pass, as it did in the first design. The late claim also exceeds the number that an absent node
has kept for a disk which was emptied during a downgrade. It costs one WAL sync on the node and on each peer, once.

## Tests

`tests/simulation/incarnations.rs` in `ruvo-replication` runs two machines as one node. `replacements.rs` has the cases on real processes.

## Cost

18 bytes in each replication message instead of 10 in each frame, and 2 bytes in each WAL record. A start that recovers needs one more
round trip, and one more sync on the node and on each peer, so a peer whose WAL stalls delays it. A rebooted disk from before the node's
last claim waits 3 s, and then counts as lost.

## What remains

- A replacement that ends between its claim and its first vote still fences the original. No peer can know which of the two it reached.
- A replaced machine that returns with an empty disk takes over from its running replacement. That equals an intended replacement of a machine that still
  runs: the same node starts with the same empty disk, and only the operator's intent differs. It surveys like any empty disk, so nothing is lost.
- A claim from a clock that was far ahead outranks those after a restore of all nodes. A peer's disk from before that restore then fences the current one, which
  counts as lost once. This is by reading; that node cannot tell it from a replaced machine.
- Disks that are [mounted late](late-mounted-disks.md) count as lost.
- The claim is the node's, so a replacement that has joined one shard makes the original's disk count as lost in all of them.
