# Review of storage, shards, replication and the controller

A review by a model that did not write the code. It followed one send from the Raft proposal through the WAL, apply,
checkpoint, trim and expiry, read the assumptions about fjall 3.1.14 against its source, and removed guards one at a time
to see whether a test fails.

## Bugs

| Finding | Consequence | Fix |
|---|---|---|
| A rebuilt machine that repeated the installation was bootstrapped as intact | It voted for a stale replica, and **acknowledged entries were lost** | [Below](#a-second-bootstrap) |
| fjall refuses to open if a power loss keeps a batch's trailer but not a sector before it | A healthy disk was quarantined | The start discards the last batch, and the commit count shows whether it was confirmed |
| A sync counter outside tmpfs only caused a warning | Restored along with the data, it proved an old disk current | Such a start counts as a reboot |
| lsm-tree stores the number of level 0 runs in one byte | A nearly full disk could leave a store that does not reopen | Commits wait at 200 runs |
| A compaction can fail after its version has reached the disk | Its output was deleted, although the next start needs it | The output stays |
| A node kept the first map version that a controller named, which may be uncommitted | In an idle cluster it could stay unready | It keeps the lowest |
| A heartbeat commits only acknowledged entries | A deferred follower applied an entry up to 6 ticks late, not 3 | The commit travels with the deferred entries |

## A second bootstrap

The docs only warned against it. A node cannot detect it by itself: its directories are empty and its map has version 0.

| Option | Verdict |
|---|---|
| Refuse `--bootstrap` if a peer has a later map | A large cluster already serves while its last nodes are installed, and an unreachable peer proves nothing |
| Start as `lost` | Every new shard would start a new epoch, and have 64-bit terms from the first entry |
| Start as `recovering`, now named `bootstrapped` | Chosen. A bootstrapped disk is then an old disk after a reboot, which the survey already handles |

- A new shard waits for all of its voters. A majority is not enough: a replica that never started and one that was
  bootstrapped again would form one without the third, which has the data.
- With that change alone, two replicas that were bootstrapped again continued from a stale third in the same epoch. A
  majority without any term beside a log with entries is impossible in a new cluster, so it now counts as lost. The reports
  must be newer than that log: without the second survey, new clusters changed their epoch when messages were lost.
- The bootstrap also marked the node's map as confirmed, so such a node could be ready without the replicas that it had
  gained since. It now waits for the controller.
- The first attempt missed the tests' 100 ms for the start, because the election waited for a timeout. The first
  candidate now campaigns after its survey and again after a fence, as it should after a power loss too.

30 real nodes on one machine start in 1.3 and 1.7 s (debug build, two runs), and 1,000 simulated nodes are ready within the
30 s of `idle_cost`. The simulator now bootstraps some wiped nodes again: 197 times in seeds 150,000 to 151,999, which all
pass, as do seeds 0 to 1,999 of the replication simulation.

Both simulations now count a new node as rebooted until it has recovered. Seed 30 had wiped a disk during the first survey,
which starts an epoch, as it does after any reboot.

## A second bootstrap of all voters

The shard restarted in epoch 0. On six real nodes, another shard then dropped 10 of 20 acknowledged sends as duplicates,
without any error. After a whole 3-node cluster was installed again, an SDK device could not register again: each login
failed with `AcceptedSequenceRegressed`.

| Option | Verdict |
|---|---|
| The controller remembers that a shard has served | It is lost too in a 3-node cluster, or in any shard on its nodes |
| The bootstrap marks the node's configuration directory | The operator copies that directory from the workstation again |
| A bootstrap starts a new generation, like a loss | Terms take 9 bytes, and an empty shard's configuration outranks the real one if it has moved |
| An epoch from the clock | Needs a right clock, and is no shorter: the field is `fixed64` |
| A random first epoch | Chosen. The first leader logs it, as after a loss |

The epoch alone was not enough:

| Remaining case | Fix |
|---|---|
| An earlier disk is attached again, and wins the election with its higher term | The first term is the seconds since 2026 |
| Former voters start a second copy of a shard that has moved or split | A bootstrapped majority waits for a confirmed map. If the configuration has changed, it counts as lost |
| The controller was bootstrapped again too, and confirms its first map | It waits `first_start_delay` for a later one. Peers dial every 250 ms and subscribe every 2 s |
| That wait is outlasted by a partition: the leader ignored the newer configuration, and owned the child's range for good | A leader steps down for a committed configuration above its own. The child is then retired, which is a documented limit |
| Two of a child's voters are bootstrapped again, but only one of the parent's | The child inherits the new condition `bootstrapped`, and a majority of those counts as lost |

Two attempts failed:

- The child first inherited `lost`. Seed 38 then changed an epoch without a loss: a new node finished its first survey after
  a split, and the power failed. A split commits on a majority that has left `bootstrapped`, so that condition is exact.
- Followers became current only with the next heartbeat, since their first read index preceded the epoch's entry. The leader
  now starts reads after that entry commits.

The hot path has no new step, message or sync. From the encodings, a term grows by 3 bytes, and an epoch that Protobuf used
to omit adds 9 to each trim command, forward batch and `Welcome`. An idle node in the simulator
sends 624 instead of 534 bytes per second with 3 nodes, and 688 instead of 596 with 3,000. Throughput was not measured.

The simulators stay as strict. The highest bit tells a first epoch from a recovered one, and both check that a shard has only
one first epoch. Seeds 152,000 to 153,999 pass, with 184 repeated bootstraps, as do seeds 0 to 1,999 of the replication
simulation. No random seed bootstraps a majority again; scenarios and real processes cover that.

## Assumptions about raft-rs 0.7.0

Read against its `raft.rs` and `raft_log.rs`. No mismatch was found. An upgrade must check these again:

| raft-rs | Why it holds |
|---|---|
| `become_leader` asserts that the whole log is persisted | A granted vote is dropped until the replica is durable |
| `maybe_persist` needs the entry below the unstable offset, and a conflict lowers `persisted` | Entries become stable after every step, and an append's result counts only up to `written_index` |
| `commit_apply` panics above `persisted` | The applied index is capped, and a snapshot creates a new `Raft` at its position |
| A follower acknowledges its commit index for any earlier append | `handle_append` answers first, with a position that the leader verifies |
| A heartbeat beyond the log panics, and term 0 is a local message | Both are refused before the step |
| `term` is 0 outside the log, so `maybe_commit` and `match_term` would match term 0 | Only index 0 may have term 0 |
| A new `ProgressTracker` has no votes, and a leader unwraps its own progress | A candidate steps down before the members change, and no leader removes itself |
| `hup` refuses to campaign with unapplied configurations | It is not called. A configuration takes effect when it is appended |
| A read index is dropped before the term's first commit, and `reset` forgets pending ones | Reads wait for that commit, and restart with each leader |
| The lease of check-quorum reads `leader_id` and `election_elapsed` | The own timer sets both. Only a leader calls `tick`, so the unseeded timeout is unused |
| A transfer restarts the check-quorum interval | `isolated_ticks` does not depend on it |
| An unavailable snapshot or entry sends nothing, and leaves the progress unchanged | Snapshots and WAL reads start from the progress, and an empty append detects lost ones |

## Guards without a failing test

Each of these could be removed with every test passing, or with only a seed failing by chance. Each now has its own test.

| Guard | Why no test failed |
|---|---|
| No append is accepted while a snapshot is installed | It needs a delayed append during one store commit |
| Next voters are named before the joint configuration | It needs a learner that alone has its promotion |
| A leader commits an entry of its term before it changes voters | It needs two leaders within one change |
| A survey discards its answers when the voters change | It needs an old disk during a move |
| A hole after the checkpoint makes a replica lost | Its three regression seeds no longer reached it |
| A leader probes a follower whose appends from the WAL were lost | The same |
| A time entry is at least the leader's clock | Seed 17,024 no longer reached it |

A regression seed stops testing its bug after a change of timing, and nothing shows that. One guard still has only a seed:
two leaders that share a term (30,153).

## Changes that were reviewed

**A recovery waits instead of discarding a split's child (f3dddc5).** Sound. A stale intact replica cannot lead meanwhile,
since the waiting replicas ignore votes. The random test now forces a recovery at an obstacle, but fails if that happens in
a seed that lost only a minority, so it is as strict.

**The expiry sweep (33a32ea to 70b7338).** No way was found to lose a retained envelope or a sender:

- A chunk is removed only if its last period has expired, by the retention record that the same batch stores.
- Its senders move to a marker under the key of the last expired chunk. Markers merge only into later ones, so a reader
  between two pages finds them. A gap may name too many senders, never too few, and says so if it has more than 10,000.
- A marker reuses an existing key, so a trim or a revocation in the same checkpoint finds and overrides it. The batch keeps
  only the last write of a key, which fjall needs, since a batch has one sequence number.
- Freeing old versions passes lsm-tree a watermark one above fjall's. `SuperVersions::maintenance` keeps the last version
  below its argument, which is the one that the oldest snapshot reads.

**Replication tests that changed after a failure.**

| Change | As strict |
|---|---|
| db930a2: the test of commit notifications turned deferral off | No, it left the default untested. It now runs with both |
| 027a600: with deferral, that test accepts 20 or 21 entries on the follower that did not ask | Yes. That follower may lack the entry itself, and the variant without deferral still needs exactly 21. Notifying every follower gives 22, and fails. Removing that commit's fix fails two tests, at the 500 ms for convergence |
| 8ba7c3d: a unit test replaces seed 17,024 | Stricter, since the seed passed without the fix. It asserts the exact bound, but does not cover the caller's choice of its own clock |
| db930a2: idle tests run three times as long for the same counts | Yes, for heartbeats every 3 ticks |
| 9252af9: with splits, a damaged node counts as recovered only once it is current | It injects fewer faults, but follows the documented rule that a late child inherits the recovery |
| 6c962d1: nodes get the map while leftover replicas are awaited | Yes: a real node does too, and scenarios cover removal without a map |

## Left alone

- A majority that reboots with old disks at once is not detected. Nothing on those machines can show it.
- The store uses undocumented parts of fjall: its snapshot tracker, version history and file formats. The version is pinned.
- `duplicates` found no logic written twice in these crates, only the fields that `ClusterMap` and `MapDelta` share. No public
  function is unused. The hand-written Protobuf fields of chunks remain, since they avoid reference counts per envelope.
