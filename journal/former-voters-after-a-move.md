# Replicas that knew of a move gave authority to former voters

Three of 8,000 relay seeds failed with a "second history" once the oracle checked a surviving majority. They had been taken for the
[second cluster](second-cluster-is-undetectable.md), which no node can detect. Their traces show that a node had the evidence in each.

| Seed | What happened | Cause |
|---|---|---|
| 93005219 | A shard had moved twice. An emptied voter and a lagging one learned the new voters from a peer, and were killed. After their restart they elected a former voter on a machine snapshot, with 8 of 79 entries | A configuration from a peer or a map was stored only with the next checkpoint, which a leaderless replica never writes |
| 93005658, 93007934 | Two former voters on machine snapshots elected a leader while all current voters were paused or stopped. That is the second cluster. A current voter then returned and followed that leader, whose term was higher | A follower accepted any leader, and only sent it the newer configuration |

The first loses acknowledged sends: its history had the later generation. In the second, a current node passes its devices' sends and reads
to the fork until the fork has stopped, and for as long as only the fork's messages arrive.

## Fix

- Each WAL update of a replica has its newest committed configuration, if its log lacks that. Learning one holds later votes until it is durable.
- A replica ignores a leader that is no member, and exchanges configurations with it. One that has joined since thereby becomes a member. A
  later generation is exempt, since a forced recovery may choose any nodes.

Both use existing messages, and earlier releases ignore the new field. A version of the leader's configuration in each heartbeat would save
the round trip, but would not cover a leader of an earlier release.

## Tests

`lagging_voter_remembers_a_move_after_a_restart` and `current_voter_does_not_follow_the_leader_of_former_voters` failed before the fix. The
three seeds pass, but that shows little, since the fix changes what each seed does.

## Cost

One WAL sync when a replica learns a configuration before its log has it. One round trip before a replica that missed a move follows a new member.
