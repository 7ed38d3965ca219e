# A restore superseded the replicas of an added node that was down

An independent model tester backed up three nodes, added a fourth, lost the first three disks, and restored them while the fourth was down. When it returned,
it moved its current replicas to files and copied the backup's state. `status` was healthy.

## Cause

The restored nodes cannot wait for a node that their map lacks. That node's map refuted their recovery only if a group had moved to a *majority* of later
nodes. With fewer, the new epoch outranked its logs.

## Fix

A recovery records whether its leader was restored. A later node that still has a shard's entries ignores the nodes that descend from such a recovery, and keeps
its replicas. They continue to serve, and `status` reports the conflict while it runs. The operator either discards the added node, or restores again while it runs, which
continues from its logs. `restored_nodes_do_not_supersede_an_added_node_that_was_down` does the latter.

The first version let any map with a later voter refute the restore, which stops the restored nodes. An independent model tester showed two regressions within 20
minutes: an empty node whose `cluster.toml` listed such a voter stopped every shard, and so did a long-removed machine that booted once. The evidence is now the
node's own replicas, and it stops only that node. `added_node_with_an_empty_disk_joins_restored_nodes` covers the first.

| Option | Verdict, on paper |
|---|---|
| One later voter refutes any recovery | If only the controller was lost and forced, intact shards rejoin today without a loss. They would get a conflict instead |
| A conflict in each replica that a recovery did not ask | Children of later splits would still be retired, and a forced recovery could not prefer that replica to the later generation |
| `restore` reads the workstation's map | It runs on the node, without that file |

## Cost

An added node that returns with its disk does not join until the operator decides. The sends that the restored nodes have acknowledged meanwhile are lost by a
second restore. An earlier release drops the flag, and behaves as before.
