# The backup of a leaderless shard lacked acknowledged sends

## Problem

A model's review found that `backup` copied a follower's checkpoint, warned, and exited with 0. That has two separate causes.

1. A follower learns of a commit only with the next append or heartbeat. Without a leader it never applies its last entries.
2. The only replicas with a send may not answer.

## Fix

The backup takes the best log, and adds its unapplied entries to the shard's last page. `restore` writes them to the WAL, as a salvage does, so
the first leader commits them. Earlier releases ignore the field, so the format keeps its version.

No command can copy what only dead nodes have. So the backup succeeds only if the answering replicas prove the copy complete, by the rule
of their own recovery. Otherwise it writes the same files, and exits with 1.

## Cost

A backup beside a single survivor, or a dead and a rebooted replica, now fails although it may be complete.

## Tests

`backup_of_a_leaderless_shard_has_every_acknowledged_send` covers the first cause. The earlier test of that name expected a send that only two killed
nodes had. Its steps are now `backup_from_a_follower_that_may_lack_an_acknowledged_send_fails`.
