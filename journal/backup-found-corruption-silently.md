# Corruption that a backup found was hidden

- **Found by** an independent model tester, who flipped one bit of a queued envelope on a leader. Every backup failed with a TLS error,
  `status` stayed healthy, and the node's next start discarded its disk. With one bit on each node, a clean restart discarded all three.
- **Cause:** the backup's thread only logged its error, while the store had already written the corruption marker.
- **Fix:** a backup reads through a snapshot that writes no marker. The node reports the shard in its status, so that `status` names it
  and `check-restart` does not count that replica. The command takes the shard from a current follower of the same term, at the same index.
  `inspect-mailbox` and `trace` had the same mistake; corruption there now ends the node, as at a device's read.
- **Test:** `disks::backup_reports_a_damaged_leader_and_copies_another_replica`.
- **Cost:** the repair takes an operator, and the report ends with the process, until the next backup from that node.
- **Rejected:** exiting, since one backup reads every shard and could quarantine every disk at once. Failing `/readyz` could likewise take
  every node out of a load balancer.
