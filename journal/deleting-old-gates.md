# Deleting the code for programs of 0.1.0

## The problem

Feature versions 1 (571889e) and 2 (624efec) both call themselves 0.1.0. For their nodes, the relay kept a second way to expire envelopes, to
repeat a restored suspension, to encode recipients, to answer polls and to recover shards. 104 lines named one of 13 constants for versions 2 and 3.

Their data must still open, and a cluster that they left at version 1 or 2 must start, serve and be finalized. So must a cluster of 0.2.0 that was
never finalized, which has the same map.

## Options for a map below version 3

| Option | Result |
|---|---|
| Keep the map's version until `finalize-upgrade` | Keeps every gate. Finalizing needs upgraded devices, so it can take weeks |
| Serve nothing until the controller has raised the version | One gate, but one dead member stops the cluster, and so does a controller of 0.2.0 during a rolling upgrade |
| Refuse every earlier node below version 3 | An unfinalized cluster of 0.2.0 could not be upgraded while it serves |
| **Use version 3 at once, and let the controller raise the map** | Chosen. 0.2.0 already handles a peer whose map is ahead of its own |

One gate remains. A map of version 1 has no retention, and one node's file may be outdated. A leader therefore logs no clock reading, and nothing expires,
until the controller has every member's report and takes the longest retention.

## Recognizing an old program

The first guess was to raise the peer protocol's minimum. That fails: 0.1.0 and 0.2.0 send the same hello, the same device protocol version, and the same admin requests.

| Program | Evidence | Result |
|---|---|---|
| A node | Its replication messages have no incarnation. Below version 3, a peer gets no log command until it has answered a heartbeat for a shard that does not exist | Its process is refused at each hello, and both logs say to upgrade it |
| A node, for `ruvo admin` | Its status has the version, and its map lacks the initial rows | An error that says to upgrade it |
| A node of 571889e, for a device | Its `Welcome` has no send window | The same. 624efec cannot be recognized |
| A device | **None.** It lacks `accepts_partial_acks`, but so does any minimal client of the documented protocol. `leader_wait_ms` is 0 at a first attempt | Served like one of 0.2.0, and refused once its account has a logged group |
| `ruvo admin` | Only `recover-shard` without a scope. A marker such as ALPN would also refuse 3954f13c | That request is refused. Others work, or fail with the old program's own error |

Sending an old node a map of version 3 would also stop it with the right message. One upgraded node would then end all others. With the refusal at the hello,
the old majority keeps serving.

## What was deleted

1,348 lines of code and tests were deleted and 605 added, of which about 250 are the refusals and their tests. 15 lines with such constants remain, all for stored data.

- **Node:** Unix time entries and the exchange of retentions; restored changes that wait outside the log, with their peer message and proofs of versions; gossip as
  the answer to a poll; `was_downgraded`; the stripping of recipients' flags; the short push token; and the gates on branches, periods, backlogs, block times, claims, compact checkpoints and former epochs.
- **Replication:** surveys without confirmations or learners, epochs that repeat no split, messages without an incarnation, the extra generation for an old
  follower, and the copy of a claim for a downgrade.
- **Commands:** recoveries without a scope, backups from applied entries, maps without initial rows, and the retries after `invalid request`.
- **SDK:** the search for a group's creation in single peeks.
- **Simulator:** four allowances for version 1: a missing position, a wrong time, an unverifiable cursor, and no clock jumps or reverted machines. Seeds that
  started at version 2 now start at 3. Those at version 1 remain, and test the migration.
- **Tests:** 18 of removed mechanisms, among them two expected failures of a rollback at version 1. The one with a real cluster now passed at version 3. Two tests of full disks used
  version 2 to make a checkpoint wait. They now run at version 3, where it is compact, so they check the same promise on another path.

## What stays

| Where | Why |
|---|---|
| `ruvo-shard`: `AdvanceTime`, the versions in requests for the account log and block times, archived watermarks, and shards without a branch | A replica must apply an old log as its peers did. A leader of 0.2.0 also still writes such entries |
| `ruvo-controller/src/map_migration.rs` | Stored maps without a retention, a `bootstrap_id` or recoveries |
| `ruvo-replication`: inherited incarnations, and inferred move versions | Old disks |
| `first_start_delay`, and the migrations of device stores | Old files |
| Two fallbacks in sync, for `reads_damage` and `known_cutoff_ids` | Old devices cannot be refused, and their requests may wait in mailboxes |
| The SDK's handling of `MALFORMED` for two requests | A relay of 0.2.0 at version 1 answers so |

## Checks with real programs

Each ran on one overloaded machine, with development builds of this change and of 571889e. The load was `ruvo bench` of the old release: 200 operations/s for 50 s.

| Start | Steps | Result |
|---|---|---|
| 9b613f5, 3 nodes | Rolling upgrade, downgrade of one node, upgrade, finalize | No violation in 80,135 envelopes, no refusal, slowest acknowledgement 138 ms |
| 9b613f5 at version 1, 6 nodes, twice | The same. In the second run, three nodes were upgraded before the controller's | The same, with 123 and 1,106 ms. The map got version 3 at the restart of the controller's first node |
| 3954f13c, 5 nodes | The same | The same, with 336 ms |
| 571889e, 5 nodes | Stop all, start four, start the fifth, finalize; then restore its backup | Four served at version 1. All messages arrived, and the restored cluster was finalized |
| 571889e, 3 nodes | Upgrade one, downgrade it, upgrade two, then the third | Each majority served, the other side was refused, and all messages arrived |

800 new seeds of the relay's simulator passed. 624efec was not built. The archives `relay-3` and `relay-4` keep disks and a backup of 9b613f5 and 3954f13c.

After `finalize-upgrade`, an old node or `ruvo admin` stops with `controller_replica_count must be 3 or 5`, since it validates the map before it reads the feature version.
Only another stored format could change that message.

## Reproductions that no longer apply

`added-node-cannot-downgrade`, `old-nodes-block-new-epochs`, `status-hides-controller-wait`, `upgrade-stops-every-node` and `upgrade-refuses-own-disk` run nodes of 0.1.0 beside
later ones. The last keeps its test in `upgrade.rs`. `deferred-sends-exhaust-rate-limit` needs a cluster without backlogs, which no longer exists. These entries describe deleted code:
[downgrade-loses-bootstrap-id](downgrade-loses-bootstrap-id.md), [restored-change-stops-first-release](restored-change-stops-first-release.md),
[restored-child-of-an-earlier-release](restored-child-of-an-earlier-release.md), [upgrade-blocked-epochs](upgrade-blocked-epochs.md).
