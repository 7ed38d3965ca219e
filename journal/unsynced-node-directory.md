# A power loss left a node's directory incomplete

**Found by** an independent model tester, who cut the workstation's power after `add-node`, on ext4 and on btrfs.

**Cause.** Each file was synced, but not the directory, so its hard links and its new name could be lost. `init` had the same mistake.

**Fix.** Both commands sync each directory that they write, and the parent of one that they create. That costs one `fsync` per node.

**Tests.** `init_syncs_its_directories` and `add_node_syncs_its_directory` log the syncs of the real commands. Both failed without the fix.
