# Scans of new seeds

## Problem

The relay's simulator should pass 200,000 new seeds, and the device's 20,000. A seed replays only on one build, so every fix draws a
new sample. A scan measures a failure rate, and the same range passing later proves no fix. Each fix was therefore applied to the
scanned commit where its trace allowed that.

## Results

Each row followed the fixes for the row above. The checks and the generated faults changed between rows.

| Commit | Relay: failed seeds | Device: failed seeds | Change of the simulators |
|---|---|---|---|
| d0a2d6e | 48 of 32,000 | | |
| 510a392 | 40 of 48,000 | | |
| 27d6d58 | 35 of 63,000 | | |
| a72c124 | 16 of 76,000 | | |
| 1d3ec06 | 21 of 85,500 | | |
| caabf7e | 12 of 94,500, and 2 did not end | | |
| 1b90b36 | 11 of 160,000 | 4 of 20,000 | |
| 60cd9f9 | 14 of 200,000 | 1 of 20,000 | |
| d914177 | 6 of 151,500 | 8 of 21,600 | Four narrower exemptions in each oracle |
| 39a9c53 | 8 of 200,000 | 40 of 28,000 | Damaged headers, and two directed sequences of actions |
| 0f9d066 | 7 of 198,000 | 8 of 20,000 | |
| 5381fd7 | 4 of 223,000 | 4 of 20,000 | Four more narrowed exemptions of the relay's oracle |
| 060f99d | 0 of 17,000 | 3 of 20,000 | |
| f53c724 | 2 of 202,200 | 1 of 9,000 | Three more narrowed exemptions of the relay's oracle |
| 89d04bd | | 0 of 20,100 | |
| 405a82d | | 2 of 20,000 | A narrower exemption for holds |
| 7ab8343 with e2ca21d | 0 of 50,800 | 4 of 25,800 | Silent machines, blocked and full disks, CPU quotas, standby connections |
| e5c4543 | | 2 of 10,000 | |
| 143d1ea | 0 of 3,000 | | |

The causes are in [simulator.md](simulator.md) and [device-simulator.md](device-simulator.md), which also list the open failures.

## What the scans showed

- The device's 1 of 20,000 was too good: wide exemptions had hidden leaks. One exemption of the relay's oracle hid a fork in the same way.
- Fixes cause failures too. One new rule for holds caused 31 or more of the 40, after passing 1,500 seeds twice. A change of a rule needs the
  full 20,000, which take about 4 core-hours.
- The relay's rate has stayed between 2 and 7 in 100,000 for six scans. Many of the causes are forks of the controller's map that later
  merge, often with a split. Repairing each merged state has not converged. Refusing to merge forked maps has not been tried.
- Neither failure at f53c724 lost a send: one was a check that ran too early, and one an idle device's backoff.
- A scan without a failure bounds the rate only: 0 of 20,100 permits 3 in 20,000 at 95% confidence, and the next scan had 2.

## Failures that no fix explains

| Check | Failure | What is known |
|---|---|---|
| `watch_prints_changes_reconnects_and_lets_other_commands_run` | Once at a load average of about 115; its output was not kept | One cause is fixed, but may not be that run's. The test kills the nodes just as `watch` reconnects. An end of the stream during the WebSocket upgrade printed rustls's text about `close_notify`, which the test forbids. A mock node reproduced that; 110 runs on one core and 231 kills of real nodes did not |
| Device seed 3501815, shortly before 8f46d8e, with `--all-features --only membership,block,device-restore,expiry,relay-restore,clock` | `endless_hold` | Not diagnosed. It passes at 1e15a2c, where the other three of that scan [failed](lost-removals.md#saved-send-ids-are-the-only-evidence) |
| A restore of a local cluster, beside other local clusters | A stopped node could not bind its port again | Another process probably took the port meanwhile. The next run passed |

The relay's scan of 060f99d has only 17,000 seeds, because I stopped its machines too early.

## After the oracle checks a surviving majority during a risk

At 666c99b, 0 of 4,000 device seeds from 92000000 on fail, and 3 of 8,000 relay seeds from 93000000 on: 93005219, 93005658 and 93007934.
Each reports a second history after former voters on old disks have formed an outdated quorum. That matches the
[second cluster](second-cluster-is-undetectable.md), which the oracle excused until then. I read only their last faults, and added no exemption.
Their traces later showed [two faults](former-voters-after-a-move.md).

## After those fixes

These scans include feature version 2. No seed failed.

| Code | Relay seeds |
|---|---|
| With those two fixes | 6,000 from 95000000 |
| With the [peers' evidence](peers-as-sync-counter.md) | 1,000 from 95010000, and 10,000 from 95100000 |
| With the [times of answers](rollback-proofs-that-got-lost.md#two-epochs-that-do-not-know-each-other) | 14,000 from 95200000 |
| With the second fix of a [restore beside an added node](restore-superseded-an-added-node.md), which no seed models | 1,000 from 95300000 |

Six tests that had failed once ran in loops for 14 minutes at a load average near 100. None failed, so none of their causes is confirmed.

| Test | Runs |
|---|---|
| `controller_from_a_backup_keeps_a_later_retention` | 141 |
| `former_voters_that_resumed_from_old_disks_stop_and_keep_their_replicas` | 37 |
| `reinstalled_controller_waits_for_the_map_of_slow_nodes` | 65 |
| `split_keeps_connections_open_and_forwards_in_flight` | 130 |
| `failover_workload_has_no_violations` | 19 |
| `watch_prints_changes_reconnects_and_lets_other_commands_run` | 274 |

An independent model tester's restore once lost the last send although a replica survived. 12 runs that stopped all nodes 0 or 1 s after a send did not repeat
that. A send needs only two replicas, so the survivor may have been the third.

## Undiagnosed failures at d12afee

3 of 20,000 relay seeds from 98000000 failed. All were diagnosed later. Each passes after its change, which does not alter the run before its cause.

| Seed | Violation | Cause |
|---|---|---|
| 98001473 | A shard has a second history | The [oracle](refuting-voter-counted-as-follower.md) |
| 98005849 | A device gets a time that is off by 120 s, although only one clock is wrong | A [jump between two ticks](clock-jump-between-ticks.md) |
| 98010316 | One delivery takes 206 ms after a wiped node's return, where 100 are permitted | A [node without replicas](forward-to-a-wiped-node.md) was silent |

After those fixes, 0 of 3,000 seeds from 100000000 failed. With the [stop of superseded children](superseded-child-kept-serving.md), 1 of 9,500 from 100100000 did.

In that seed, 100107431, the first nodes were bootstrapped again, and the real cluster had removed one of them, which exited at each start. The simulated operator took the map with the highest version, which was
the second bootstrap's, and restarted that node forever instead of resolving the conflict. By reading, the real `status` cannot poll nodes that its map lacks, so it asks for the other side's `cluster.toml`, and
with that names `discard-history`. The simulated operator now leaves such a node alone during the conflict, and the seed passes. No check changed.

At 83f5f842, 0 of 13,000 seeds from 100200000 failed, and none of the seeds 5,000 to 6,499 of `ruvo-replication`'s random faults.
At 1fe9fb53, 0 of 20,000 from 102000000 failed. That build, which also ran the last scan of devices, included the change of 6fee3f05.

## Intermittent tests without a cause

| Test | Runs | What is known |
|---|---|---|
| `one_node_with_a_shorter_retention_expires_nothing`, which failed once without a log | 0 of 224 failed at a load average near 90, half of them on one core with a low priority. Each had its own network namespace | By reading, the stored map replaces the file's retention, and a shard ignores one from an earlier map. Two waits can fail without a bug: another program can take the stopped node's port, and a node that has withdrawn for a slow CPU gets no leadership back |
| The script for a [full btrfs disk](recovery-review.md) | 0 of 9 failed, each in its own network namespace | That excludes the suspected collision of ports, but is too few runs to confirm it |

## After the deletion of holds

| Failure | Cause | Result |
|---|---|---|
| `recipient_on_an_unavailable_shard_delays_no_other_…` failed 12 of 56 runs, and was changed to accept a gap | The test was right. A returning device buffered a group's message while it fetched the log, and showed the sender's later direct message first. `delivery_order` accepts any gap, so no seed found it | The mailbox waits for that group's fetch. The original assertion passes 40 of 40 runs at a load average above 90. A message that precedes its head is still overtaken, since its envelope does not name the entry |
| `DigestMismatch` in seed 6016 with `--imports` | An operation that awaits an entry is in the version vector and not in the digest. It cost a transfer of the whole conversation | Digests are not compared while either device lacks entries |
| `not_supplied` in seed 5006 | A delete discards the key that the sender owes to members on an unavailable shard, so it supplies the operations over Olm. No check of the relay covers those, and its account has left by then. The members refuse them as unproven, and so every later answer | **Open.** Trusting a sender of which an undecryptable, checked envelope is stored would let a removed member store one and write on. That needs a stored count of such envelopes |
| A leak in seed 10216 with `--imports` | A [stale import](group-imports.md#results). The oracle excused it, because the informed importer had a gap | **Open**, and reported again. The allowance also covered senders that had the removal themselves, and no longer does |
| `wrong_members` in seed 1 with `--imports --all-features --churn` | [Every copy of the creation is damaged](deleting-holds.md#tests) | **Open**, and an expected failure |
| `state_leak` in seeds 121191, and 120483 with `--imports` | A returning member repeated a value that had been overwritten in its absence, for an account that had joined since | It repeats no value from an earlier membership until it has all state |
| `not_supplied` in seed 120023 with `--imports` | An account has lost its removal from before logs, and imports a stale log. Its message there is acknowledged, and the members refuse it and keep a gap | **Open** |

`delayed_by_outage` takes the shard of any imported group for unavailable, which is wider than the promise. The record lacks the log's ID.

| Seeds | Options | Build | Failed |
|---|---|---|---|
| 500 from 120000 | `--imports` | Before the fix of `state_leak` | 120023 and 120483. None reports `DigestMismatch` |
| 500 from 121000 | | The same | 121191 |
| 400 from 122000 | `--all-features --churn --only membership,expiry,block,link,clock` | With that fix | none |
| 500 from 123000 | | With that fix | 123072 and 123297, which are not diagnosed |
| 600 from 124000 | `--imports` | With that fix | 124393, a livelock that precedes these fixes. It passes at a690d3c4, probably because cc869697 ends a former member's repairs |

In 123072, a restored device reports its acknowledged message as failed and withdraws that in the same step, while a removal of its account is under way. It fails without these fixes too.
In 123297, two devices of an account that has left keep a false gap after a restore of the relay. Without these fixes it has another history, which passes.

## Version 0.3.0

The scans drew unused seeds from 810000000 on, for each simulator in turn. These rows are of a3389665, with default options.

| Simulator | Seeds | Failed | Cause |
|---|---|---|---|
| Relay | 20,449 | 810027772 | [Two histories of the controller wait for each other](open-relay-bugs.md#two-histories-of-the-controller-wait-for-each-other) |
| | | 810037380 | One read of the disk in a round. Not diagnosed |
| | | 810042974 | A panic in the receiver of a snapshot. Fixed |
| Devices | 7,416 | 810025317, 810028222 | [Two repairs of a group's log](open-device-bugs.md) after a restore of the relay |
| | | 810048917 | `delivery_order` across two conversations. Not diagnosed |

In 810042974 the write of a file failed while the jobs of later pages were queued behind a blocked disk. The next page found no file to continue, and an assertion ended the node.
A failed write ends it anyway. But by reading, a queued last page could have been committed before that, without the failed page's keys. The writer of pages now refuses every page after a failure.
