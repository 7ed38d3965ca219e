# `recover-shard --keep parent` offered a history that it could not serve

- **Found by** an independent model tester. A shard split in each of two histories, and its copy from the first met the child of the second. The command demanded `--keep`, and `--keep parent` acted as `--keep child`:
  the mailbox had 0 of 20 envelopes, the devices were told to resync, and the command failed after 60 s with the exit code 1.
- **Cause:** the choice was offered for every diverged child, although the copy no longer had that child's hashes.
- **Fix:** if no copy has them, `status` and the command name only `--keep child` and a restore of every node, and `--keep parent` is refused before it changes anything. A timeout of the command exits with 3.
- **Wrong guess:** the range in a replica's status is that of its configuration, which may be from the map. Testing that refused valid choices in two scripts, so the status now also has the range of the state.
- **Not built:** replacing the child by that of the other history. The controller has no operation for it, and a restore has the same result.
- **Test:** `parent_that_has_split_too_is_not_offered_for_the_accounts_of_the_other_child`. The tester's script passes.
- **Limit:** a copy whose own split is logged but not applied still counts as having the hashes.
