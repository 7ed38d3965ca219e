# Salvage preferred the worse copy

An independent model tester found both bugs, with salvages and restores on three nodes.

## An earlier copy blocked a later one

After a restore, `salvage` skipped a later, complete quarantine and called the backup "newer". 0 of 12 later accounts existed.

- **Cause:** it tested only whether the node had any log.
- **Fix:** it compares last log positions, as the shard's recovery does between nodes, also for the parts of an ancestor's copy. It replaces only
  a replica that is lost and has never recovered, which equals emptying that replica first. For any other, the new outcome `rejoined` gives the reason.
- **Test:** `disks::salvage_replaces_an_earlier_copy_from_a_restore`.

## An incomplete child outranked complete ones

After a split, one node's `--incomplete` copy of the child won over two complete copies from a backup of its parent.

- **Cause:** both kinds have term 1. An incomplete index was at least 2^42, and a derived one was the parent's index times 2^19.
- **Fix:** complete derived states start at index 2^61, and incomplete ones stay below it.
- **Test:** `complete_derived_state_ranks_between_incomplete_states_and_real_logs`.
- **Cost:** such a shard's indexes exceed 2^53, so a JSON reader with floating-point numbers rounds them. An offset of 2^52 would have
  kept the bug for node IDs from 1,023 on.
