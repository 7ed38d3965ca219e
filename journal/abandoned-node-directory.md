# `add-node` kept a directory of an abandoned history

An independent model tester restored a backup of 3 nodes after the cluster had grown to 7, and added the four machines again. `add-node`
gave out the same IDs and skipped their existing directories. The map in the last one refuted the restore, and all 12 shards stopped.

Before the cluster gets a new ID, `add-node` now renames any directory with that ID. Doing it afterwards would fail for a repeated
command, which finds the node already added. It is not deleted, since a local cluster keeps its data there.

Test: `added_node_gets_no_directory_of_an_abandoned_history`.
