# A salvaged shard ignored the retention

An independent model tester salvaged shards from a discarded bootstrap, and raised the retention from 5 s to 30 d. Those shards kept
expiring acknowledged envelopes after 5 s. A shard takes a retention only from a higher map version, and theirs was from the other
bootstrap.

| Option | Verdict |
|---|---|
| Reset the version at a new epoch | New log semantics, so it would help only after another `finalize-upgrade` |
| Reset it in `salvage` | The copied WAL entries bring it back, and shards that were already salvaged stay wrong |
| Let the leader log a higher version | A leader with an old map could revert a later retention |
| **The leader reports the version, and the controller raises the map's above it** | Built |

Test: `shard_that_was_salvaged_from_another_bootstrap_takes_the_retention`.

Cost: an optional field in the report. Such a shard gets the retention one report later, and only while the controller runs.
