# CI on a slow host

**Problem.** CI failed twice for version 0.3.0, the second time after 49 minutes. Its output kept only the end of the log, which named one of at least three failures: an upload that
takes 5 s alone had exceeded 120 s. A host with steal time throttles the whole virtual machine, so the low priority of the compilers beside the tests probably did not protect those.

**Decision.** Every job builds before any test starts, and a failed step repeats its panics last. The packages of the check have no LTO, and clippy's dependencies no optimization. With
prebuilt dependencies and a load of 40 to 170 from other builds, a run took 1,121 s. Retries and longer timeouts were rejected, since they would have hidden the product bugs below.

**Method.** The cluster and device suites ran with 24 to 40 threads on 4 to 12 busy cores, and each test that failed was then repeated alone.

| Failure | Rate | Cause | Fix |
|---|---|---|---|
| mypy on a group policy | Always | Python's records had lost their default values | Product |
| `round_trips_delay_commits_and_devices` | Always on Linux 7.3 | The kernel refuses a `txqueuelen` above 32,767 | Benchmark |
| `ordinary_member_repeats_a_lost_removal_after_a_fork` | 15 of 40, then 0 of 40 | An answer had a message without the lost entry that it names, and the device then waited for the offline author | Product |
| `salvaged_fork_from_before_a_split_waits_for_the_operator` | 1 of 16 | `status` left log-only voters out of a majority, and **advised discarding the true history** | Product |
| `connected_clients_report_each_state_of_a_message_across_a_relay_restart` | 1 of 200 | By reading: the SDK filtered its deadlines by a later time than its step's, so one in between woke nobody | Product |
| `rebooted_old_disks_wait_for_the_later_nodes_that_their_map_lists` | Once | The controller gained voters before the test copied the disks | The test fixes three voters |
| `retries_through_every_node_deliver_once` | Once | Probably a change of leader discarded the last `Ack` | The test logs in again after an election |
| `disk_that_its_own_backlog_fills_recovers_when_the_other_replicas_trim_it` | Once, then 0 of 24 | [Not confirmed](open-relay-bugs.md#a-small-disk-reached-0-bytes-before-its-replicas-were-suspended) | None |
