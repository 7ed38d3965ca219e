# Reinstalled nodes cannot know that they are a second cluster

An independent model tester moved every shard from the first three nodes to three others, stopped those, and installed the first three again with
`--bootstrap`. They acknowledged sends that the real cluster lacks.

## Why no rule in the node can prevent it

Compare that run with the cluster's first installation. In both, the three nodes have empty disks and the same files, get the same command, and hear only each
other and devices. A new device has no earlier state either. Whatever they do in one run, they do in the other, and the first installation must serve. The same
holds for former nodes that all return with disks or a backup from before the growth: their inputs equal those after a power loss, or a total loss, at that time.

A removed node that served in this way and then exits leaves no conflict in `status`, since only its own disk shows what it acknowledged. It keeps its files.

## What was considered

| Evidence outside the nodes | Why it is no fix |
|---|---|
| A marker beside `relay.toml` | That directory is on the lost disk, and the manual installs it again from the workstation |
| `add-node` updates the workstation's `node-N/cluster.toml`, with which `--bootstrap` is refused | It covers only that copy, and not images or backups. In a local cluster these are the nodes' own files, where a second `--bootstrap` is documented to work |
| A confirmation by the operator before the first send | `--bootstrap` is that confirmation |

The second cluster stops at its first contact with a current node, and keeps its data.
