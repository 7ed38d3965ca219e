# A rebuild that progressed never ended

Both were found by an independent model tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| At 10 Mbit/s, an empty node received about 200 MiB of a 36 MiB state in 150 s, and installed at most one of six shards | The receiver repeats its request after 1.1 s, and the leader answered each with another chunk, which lengthened the next round | The leader answers a repetition only after twice the last chunk's time, and doubles that with each answer. It therefore also helps receivers of earlier versions | `slow_link_carries_few_chunks_twice` |
| Each stall of 11 s of the receiver's store restarted the transfer | The leader dropped its snapshot after 10 s without a request, and the receiver requests nothing while it writes | That timeout is 5 minutes while the follower answers heartbeats | `stall_of_the_receivers_store_does_not_restart_the_snapshot` |

The backoff alone did not pass its test, in which one chunk takes 1.3 s. The heartbeats wait behind a chunk, so the follower had forgotten its leader and
dropped every copy. It now accepts a chunk of its transfer without a known leader, also if it could not repeat its request meanwhile, and waits 30 s instead
of 3 s for the next offer.

That wait failed 2 of 5,000 simulator seeds: a transfer that its leader had ended kept the replica from being current, and kept the node's other
shards from receiving. A tick with a heartbeat now counts ten times, which restores the 3 s on a link that is not slow
(`transfer_that_the_leader_no_longer_offers_ends_soon`). No tester has seen this change.

**Cost.** A chunk that is really lost after a slow one is repeated later, after at most 60 s. A leader keeps replaced store files for up to 5 minutes
for a follower whose store is blocked.
