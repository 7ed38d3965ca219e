# Backups failed, or omitted data, while the cluster changed

Independent model testers found these with real nodes.

| How it showed | Cause | Fix |
|---|---|---|
| A backup exited with 0 and lacked a whole shard | An isolated node supplied a map from before a split, and nothing compared it with the files | The map comes from the controller's leader if there is one. Each file must have its shard's whole range in that map |
| 42 of 66 backups failed while nodes were added and removed | Each source was chosen once, and any split failed the whole backup | Further rounds repeat only the shards that failed or split, and then the controller |
| A split that could not proceed failed every backup | Any pending row was refused | The parent's file covers a pending child, for the backup and for a restore |
| Without leaders, about a quarter of the shards came from an empty, bootstrapped replica | Followers were ranked by their own term, which is random after a bootstrap | They are ranked by their last applied entry, whose term the status now has |
| After machines were replaced, `restore` loaded nothing on the new ones and exited with 0 | An added node's `cluster.toml` is from before it had replicas | `restore` refuses such a node, and names the map that it needs |

The tests are in `ruvo/tests/cluster/backups.rs`. Only the tester's script covers the isolated node's map, since it needs latency on the
admin connections.

A shard without a leader now delays a backup by two more surveys. If a shard has split and the controller cannot record that within
60 s, the backup still fails: a restore of a child that the map lacks was not attempted.
