# A restore superseded the replicas of an added node that was down

An independent model tester backed up three nodes, added a fourth, lost the first three disks, and restored them while the fourth was down. When it returned,
it moved its current replicas to files and copied the backup's state. `status` was healthy.

## Cause

The restored nodes cannot wait for a node that their map lacks. That node's map refuted their recovery only if a group had moved to a *majority* of later
nodes. With fewer, the new epoch outranked its logs.

## Fix

A recovery records whether its leader was restored. A map with any later voter of a shard refutes such a recovery. The added node then ignores the restored
ones and keeps its replicas, they stop, and `status` reports the conflict. The operator either discards the added node, or restores again while it runs, which
continues from its logs. `restored_nodes_do_not_supersede_an_added_node_that_was_down` does the latter.

| Option | Verdict, on paper |
|---|---|
| One later voter refutes any recovery | If only the controller was lost and forced, intact shards rejoin today without a loss. They would get a conflict instead |
| A conflict in each replica that a recovery did not ask | Children of later splits would still be retired, and a forced recovery could not prefer that replica to the later generation |
| `restore` reads the workstation's map | It runs on the node, without that file |

## Cost

An added node that returns with its disk stops a restored cluster until the operator decides, as two such nodes did before. The sends that the restored nodes
have acknowledged meanwhile are lost by a second restore. An earlier release drops the flag, and behaves as before.
