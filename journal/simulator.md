# The simulator

## Problem

The protocols had been reviewed on paper and never run. A fault test on real processes takes about a minute and cannot
be replayed, so it explores few interleavings. `docs/simulator.md` describes what was built; this is why, and what it found.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What to check | Replica internals; or only what devices observe | What devices observe, so that the checks survive changes to the node. The one exception is two leaders in a term: devices rarely notice it, and the first version missed a vote that is not persisted |
| Devices | A model of the protocol; or the production session | The production session, with a store that lags. That found a bug in the session itself |
| Limits | Production values; or tiny random ones, different on each node | Tiny ones. A seed of 19 virtual seconds and 240 operations installs about 5 snapshots and holds 23 elections. With production values it would never write a snapshot |
| Mix of faults | The same weights in every seed; or a random subset | A random subset, since some faults mask others: a reset of the connection clears the stale disk level below |
| Frames between nodes | Only what TCP does; or also loss, duplication and reordering | Also those, because `peer.proto` says that any frame may be lost |
| Naming the seed of a panic | A global panic hook; or a thread per seed | A named thread. It works in a release build, which aborts, and needs no global state |
| Regression tests | The failing seed; or a narrowed scenario | A narrowed scenario. The first tests listed seeds, and the next change to the scenario generator made them meaningless |

The profile is flat: allocation takes about 10%, Ed25519 about 10%, and no function of the node reaches 3%. So the
simulator was not optimized further.

## Bugs found

| Seed, at the time | Symptom | Cause | Fix and guard |
|---|---|---|---|
| 111 | A confirmed link record was `NOT_FOUND` | Its expiry came from the clock of the one node that received it | The age starts no earlier than the shard's last time entry. With the bug restored, 4 of the regression test's 30 seeds fail |
| 14,555 | Envelopes expired at an age of 2.6 s, with a retention of 2.9 s | A leader whose outgoing frames were held queued a time entry, was deposed, and passed the entry to its successor. The old time then dated newer envelopes | A leader proposes time entries directly or not at all. Even a narrowed scenario reached this in only 1 of 1,500 seeds, so an assertion guards the submission queue |
| 23,143 | A sign-up never completed | A peer missed the single message that a full disk had space again | Every level is repeated each second. With the bug restored, 8 of the regression test's 150 seeds fail |
| 23,143 | That login timed out after 1.5 s seven times in a row | Each fast handshake undid the growth of the session's timeout | A timeout doubles the next one; a session test covers it |
| 202,031 and 3 more of 30,000 | An epoch changed, although only one disk had been lost | A node was ready one WAL append before its recovery was durable. A power loss just then made it lost again while the others rebooted | A replica is current only once its condition is durable. With the bug restored, 3 of the regression test's 200 seeds fail |
| 17,024, the only failure of the first 100,000 | Envelopes expired 0.6 s early, with every clock right | Delayed frames make peers' clocks look behind, and the median of the clocks dated the envelopes | The date is at least the leader's own clock. A leader whose clock is ahead thus expires late, until another leader corrects it. A unit test of the estimate checks it, since the seed soon stopped reaching the bug. A leader whose clock is behind and whose peers' frames are delayed can still expire early by that delay |
| 23,926 | A map had one shard ID twice, and a node refused to start | A refused proposal restarted the controller in its term. It planned from the committed map, while its earlier delta was still in the log | A controller starts only once the whole log is applied |
| 23,389 | An epoch changed, although only one disk had been lost | A node that rebooted with an old disk was ready, because its old map lacked the replicas that it had lost | After a reboot, a node is ready only once the controller has confirmed its map |
| 18,872 and 32,209 | A node never got the map again | Its upstream in the tree had been removed, got no more maps, and still answered | The proper upstream contacts it. The first fix missed the top nodes, whose upstream is a replica of the controller |
| 19,731 | A mailbox was never trimmed | The route named a former member, which dropped the trim without a hint | A replica's commands go to the leader that it follows |
| 3,707 and 5 more of 32,000 | An idle device did not reconnect within 25 s | It backs off for the length of the outage, and did so again after a healthy node's redirect | Each attempt follows one redirect without that wait, and `connect` ends the wait; session tests cover both |
| None | A claimed one-time key could be offered again | A new epoch resets the publication sequence, and a node retries requests from before it. Found while writing the rules for data loss, and reproduced in a shard test | A publication needs a login in the current epoch |

## Failures that were the simulator's

- **Duplicates after an epoch change**, in 13 of 2,000 seeds. A source with a new epoch forwards its whole outbox under a
  new watermark, so recipients in other shards get some operations twice. The design asks for that. Keying the watermark
  by the epoch that accepted the item looked like a fix, and is wrong: after a loss, one (epoch, position) can name two
  operations, and the second would be dropped silently. The check now excuses exactly the operations that were incomplete
  when their sender's shard changed its epoch. The first guess, a cloned device, was wrong.
- **Slow, not stuck.** With snapshot chunks of 256 bytes and 60 ms per store write, three seeds needed 41 to 48 s after
  the faults; with a credit of 431 bytes, two needed more than 25 s to drain. All were making progress. A longer fixed
  timeout would let the 30 s login timeout hide a missing answer, so the timeout fell from 40 s to 25 s and now runs from
  the last progress, and disks become fast when the faults stop. Seven seeds with 128 KiB bodies were sending tens of MB
  of snapshots at as little as 256 KiB/s; that limit now grows with the bodies.
- **A node that never restarted.** An aimed fault and an exit in the same step overwrote each other.

## Injected bugs

`crates/ruvo-simulator/injected-bugs/run` applies one patch at a time and runs seeds 0 to 199, and more if none fails.
All 20 bugs were caught, 19 of them within the 200 seeds that the tests run. The counts come from several runs of the
script while the code was changing, so a rerun gives other counts.

| Bug | Failed seeds | First symptom |
|---|---|---|
| `accept-forward-hole` | 4 of 200 | `CaughtUp` omits acknowledged operations |
| `accept-retry` | 32 of 200 | Duplicated |
| `acknowledge-before-forward` | 183 of 200 | The result omits a recipient's newer device list |
| `acknowledge-before-fsync` | 108 of 200 | An undamaged disk is corrupt after a power loss |
| `acknowledge-unstored-envelope` | 3 of 200 | An unjustified `TRIMMED` |
| `expire-by-one-clock` | 11 of 200 | An unjustified `EXPIRED` |
| `forget-outbox-after-election` | 17 of 200 | The recovery stalls |
| `forget-vote` | 1 of 2,000 | Two leaders in one term |
| `ignore-clone` | 27 of 200 | A send never completes |
| `omit-expired-senders` | 48 of 200 | Lost |
| `omit-outbox-from-checkpoint` | 25 of 200 | Lost |
| `omit-watermarks-from-checkpoint` | 36 of 200 | A replica's mailbox differs |
| `reissue-one-time-key` | 44 of 200 | A key is claimed twice |
| `respond-before-append` | 5 of 200 | Two leaders in one term |
| `skip-read-index` | 160 of 200 | An existing account is unknown |
| `skip-watermark` | 104 of 200 | Duplicated |
| `trim-one-too-far` | 85 of 200 | An unjustified `TRIMMED` |
| `trust-rebooted-disk` | 6 of 200 | The recovery stalls |
| `vote-below-recovery-target` | 5 of 200 | `Welcome` has forgotten accepted sends |
| `vote-with-empty-disk` | 25 of 200 | `Welcome` has forgotten accepted sends |

`forget-vote` was missed at first. It needs a crash between two candidates' requests in one term. Restarts within 1 to
20 ms, a fault point during elections and the check for two leaders were added together, and it is still rare. Real bugs
were rarer than most injected ones, at about 1 in 10,000 seeds, so the tests' 200 seeds do not replace a long run.

## Review of the changed checks

The author of the shard, who did not write these changes, read their descriptions above and accepted them. A slow disk is
a fault, so it should end with the others. A timeout from the last progress still fails a stuck seed, because the work
after the faults is finite. The exception for duplicates is the limit of P2 that `docs/guarantees.md` states.

## A late frame as a clock reading

In seed 326,923, envelopes with a retention of 4 s expired after 3.5 s, with `ResyncRequired`. The leader's clock was behind, and the
last frame from each follower was one that later frames had overtaken, 1.5 and 2.1 s old. The documents listed that as a limit,
but the leader had seen better readings. It now ignores one that is over 100 ms behind its estimate, for up to 5 s. A true upper
bound needs the follower to echo a time of the leader's, which changes the peer protocol and is not built.

The search for these last bugs took four runs. About 40,000 seeds from 200,000 showed the wrong setup time of the data-loss seeds
([changed-tests.md](changed-tests.md)), 65,000 from the same start an overtaken report ([controller.md](controller.md)), and 85,000
from 300,000 this one. Seeds 300,000 to 399,999 then passed. Two real bugs in 150,000 seeds suggest that more seeds would find more.

## Replaced nodes with empty, old and swapped disks

Those seeds never damaged disks while the cluster changed, so they missed a split brain that real processes showed. The
severities `MajorityPerShard` and `DataLoss` now combine the two. Commit `676606f` precedes the fixes, and 138 of its
seeds 0 to 999 fail with only `MajorityPerShard` enabled:

| Failure | Seeds |
|---|---|
| A second history: a leader lacks entries that a surviving majority committed | 25 |
| `Welcome` has forgotten accepted sends, or a session stops without cause | 7 |
| The recovery or the trimming stalls | 106 |

No seed there reports a destroyed replica, since a seed ends at its first failure. Without the check for a second history,
3 report that a node destroyed its intact replica.

After the fixes, 30 of 6,000 seeds of all severities failed:

| Seed, at the time | Whose fault | Cause | Fix |
|---|---|---|---|
| 5,504 | Product | Two forks of the map gave shard ID 9 to different ranges. One superseded an intact replica of the other | A child's ID follows from its first hash. A check of the range in the replica would still leave two shards with one ID |
| 113 | Product | A discarded node took the bootstrap ID from its map's file, and conflicted again | `status` tells the operator to replace the file |
| 2,344 and 3,899 | Product | The map lost a node's addition, and nobody asked for that node's map, which was not newer | A node requests all rows from such a peer. Only those seeds tested it |
| 426 | Simulator | The controller lost a removal, and the operator ignored the node that was down | It starts an empty machine |
| 680 | Simulator | A restarted node knew only two clocks | The check accepts the earlier one |
| 585 | Simulator | An alarm that fired while its device was stopped blocked later ones. The first guess was a route from the second bootstrap | The alarm is cleared |

At `b7f72aa`, 12 of 12,000 seeds fail. Only seed 560 has a diagnosis: old disks on drained nodes form a second controller.

| Seeds | Symptom |
|---|---|
| 560, 6,041, 8,631 | `DeviceSuperseded` for a device without a copy |
| 4,779, 6,394, 8,974 | After a second bootstrap, the operator's model of `status` discards a surviving majority |
| 4,776, 8,119, 11,323 | A replica of the controller has no leader |
| 7,229, 8,639, 11,614 | A shard has no leader, a node is not ready, or it has other replicas than its map lists |

## From 1 failure in 1,000

Scans of 32,000 to 65,000 seeds ran between the fixes. Almost every failure had old disks on several nodes during moves.

| Symptom | Cause | Fix |
|---|---|---|
| Replicas differ, an outbox never empties, or a map never arrives | A reverted majority repeated a term, so Raft matched different entries | Elections skip a random number of terms. A step from the wall clock would let concurrent candidates share a term, but the reverts often fell within one second |
| A reverted follower never catches up | A heartbeat's commit was checked by index only | It has the entry's term |
| An intact majority is superseded | One current voter forked with former ones, and its higher terms made it the best log | A log that has passed a committed configuration without it ranks below that entry |
| The same | Former voters started an epoch without asking their learners, or resumed with a bootstrapped disk and no confirmation | Both now ask |
| A second history | A lagging voter elected a reverted node, although it knew of its removal | It refuses a non-member whose log is too short for that entry |
| The controller never gets a leader | Former voters started an epoch, and its record waited 5 s. Meanwhile their configuration superseded the current replicas | The delay is gone, replicas refute such a configuration by its `move_version`, and the group adopts no target before the record |
| Each discard is followed by another conflict | A leader without a map drew a new bootstrap ID, although its peers had adopted one | It keeps the adopted ID |
| The same | A map that had lost the controller's move refuted the current voters | `move_version`. The first fix compared target versions, which a fork of the map reuses |
| Peers drop all frames | An entry changed the map without its version, and frames named a recovery that it no longer had | Every change is acted on |
| A shard waits for a voter without a replica | The controller lost the move, or only an uncommitted entry named the voter | A listed peer's request creates it, and otherwise its vacancy is an answer. Creating it for any peer could revive a second history |
| No command helps | All replicas had skipped their split, tombstones outlived the map, or the map named former voters | Empty replicas survey, a forced recovery overrides tombstones, and the advice uses the newest voters |
| A replica without a leader stays forever | It was from an abandoned history with a higher version than the map's | `status` names `discard-history`, which leaves a tombstone of version 0 |
| Two shards serve one range, or a row stays pending | Rows from a fork of the map arrived after the parent's last change | A new target makes the parent report again, and each report completes its children |
| The same | The operator forced a parent with its former range, and its empty child too | The child waits for the parent |
| `status` advises discarding a surviving majority | Conflicts with nodes that were shut down never ended, one stop request lasted forever, and sides were ranked by size | Reports expire, the last notice counts, and a side with a majority ranks highest |
| A superseded replica never rejoins | Its copy failed for corruption or an I/O error, and was retried forever | Only a full disk is waited for |
| A snapshot never completes | The WAL outgrew its retention during each transfer | Each such restart doubles the retention |
| A forked follower counts as current | It had applied past the read index, in its own history | A read needs an applied entry of the leader's term |
| A node neither leaves nor rejoins a shard | An uncommitted configuration or a tombstone from an abandoned history had the higher version | The first counts as unlisted. The map and an invitation together override the second |
| A forced recovery never gets a leader | It chose a rebooted learner's log. The voters had only rebooted, so the learner compared their targets with their own logs | Learners' logs count once a majority has a target beyond the voters' logs |
| The same | The operator's configuration with a narrower range has no log position, so forked voters ranked their logs above the target again | They keep comparing with the last configuration that has one |
| A replica of the controller waits forever | An old disk brought back a configuration that refutes the recovered group. The map named its node, so `status` named no command | It counts as unlisted |
| A seed runs for minutes | A superseded controller kept committing, so each copy of its replica was outdated and it was never deleted. Two controllers then overwrote each other's map | A superseded replica stops first |
| The cluster time stays wrong after all clocks were corrected | Three nodes were removed meanwhile, and their last readings were the majority | Removed nodes' readings are dropped |
| A node stays stopped for one that was discarded | Its map lacked that node's address, so it could not ask again | A node withdraws its requests before it discards its disk. If that message is lost, the stopped node needs a restart |
| `status` advises `discard-history` after one damaged disk | A removed replica waited for a slow store to write its split or snapshot | A replica that knows its removal is not unlisted, nor is one whose node lacks the current row |
| `discard-history` has no effect | A conflict is durable, but its configuration is not, and every other node had lost that | The discard needs no configuration |
| A conflict lasts, and `status` names nothing | A node that the second bootstrap does not list ran alone, so no node stopped | Serving nodes get the advice too |
| A stale controller's epoch supersedes an intact majority | The shard had moved to later nodes, but no map had the report yet | A target refutes a recovery too |
| An intact child gets a conflict | A forced recovery of its parent recorded the lost split with the parent's version and voters, which replaced the child's row | That record has the lowest version |
| The controller waits for a running voter | Its tombstone, from another fork, had the same version as the group, so each ignored the other | The configuration that names the node wins |
| A shard waits for a running voter | A replica of an abandoned child had the same range, and counted as its unsplit parent | A parent starts at a lower hash |
| Replicas of one bootstrap join another, and `status` splits their majority | Nodes took entries while the `bootstrap_id` was only in memory, restarted, and adopted another | The ID is stored first |
| A removed node stays stopped after a fork of the map undoes its removal | The simulator's processes do not exit, so its operator saw no node to start | It restarts that node |
| `status` calls a child empty, and its forced recovery supersedes intact data | The only copy was in a parent that was over 200 entries behind in applying its log | A committed split counts as under way until it is applied |
| A drain never ends | A report of a node's previous process arrived last, and named the only receiver as silent | The receipt for another process causes a new report |
| A move never starts, and the map changes forever | The shard had met a target of an abandoned controller, whose versions start at the wall time. Each new target was higher by 1 | The next target's version exceeds the met one, whatever the map's version is |
| A split never happens | Two forks of the map gave one ID to children of different versions of the parent, and a replica of the abandoned child held it | The ID depends on that version too. Discarding the replica would leave a tombstone, which blocks the split as well |
| A shard and the controller never get a leader | A stale controller removed two nodes that had the current majority, and the merged map kept both facts | A removed node that a row lists is draining again |
| A forced recovery of the controller never gets a leader | The best log ended with an uncommitted epoch of former voters, which had returned to their tombstones | That replica is discarded. Letting it campaign among the present voters could overwrite intact ones |
| An epoch changes after one reboot, with no disk lost | A node that had missed two splits destroyed its replica of the parent. While the child's record was being written, the map created the grandchild as `lost` | A child that is not open yet counts as an ancestor |
| A login waits for 30 s on a silent connection | A paused node's challenge took 7.4 s, and the timeout is four times the latency | A late challenge at most doubles the timeout, as a missing one does. Repeated timeouts still reach 32 s |
| A recovery gives half of an intact range to a child with old data | The child was from an abandoned history, and the map still had its row | The parent's version is compared with that of the split ([forked-maps.md](forked-maps.md)) |
| A listed child never gets its replicas | With IDs that depend on the version, another fork's child had the same range, and counted as an ancestor that had yet to split | An ancestor has a lower first hash |
| Two controllers change the map forever | Each leader's first delta restarted the other before it recorded a report, so the former voters never saw the later configuration | A starting leader sends its configuration to the map's previous leader, if that is no member. Rewriting the row at each start would let a stale leader erase the evidence of the move |
| A removed node with an old disk never exits | The notices omitted the recoveries, which it had known before, and its request for them was ignored | Each new connection lists them again |
| A shard waits for data that a voter has | That log had a recovery from before the voter's promotion, so the survey counted it as neither a voter's nor a learner's | It counts as a learner's, and is nominated |
| A removed node of a second bootstrap keeps running | It ignored the notices of another bootstrap, and removed nodes get no request to stop | A notice counts if its sender joined after the node's map |
| `DeviceSuperseded` without a copy | A new incarnation had no position, or a request reached another history | The position is kept, and only a login decides |

On real processes, `former_voters_that_resumed_from_old_disks_stop_and_keep_their_replicas` failed in 2 of 7 runs. A replica first
heard of an intermediate configuration, and then ignored the conflict notices of its old peers as those of non-members.

## Open

- The oracle follows no move while a range is at risk, since it cannot tell the sides of a fork apart. If a majority of the new voters is
  damaged before that risk ends, it would demand sends that no disk has. [One seed](changed-tests.md#a-risk-without-a-fork) did, after a false risk.
