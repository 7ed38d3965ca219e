# RuvoReplicasMissing was silent with three empty nodes

- **Found by** a model tester, as a lead. It repeated with the controller's three nodes emptied in a cluster of six: two shards had no replica and no series.
- **Cause:** the alert counted nodes without any replica. Two of the three had already copied other shards from their leaders.
- **Fix:** the gauge `missing_replicas` counts the replicas that a node's map lists and that it lacks, and the alert also counts those nodes.
- **Test:** a case in `deploy/alerts.test.yml`.
