# A large entry on slow links caused elections without end

**Found by** an independent model tester. With 10 Mbit/s per node, one send of 3.8 MB caused 52 to 63 elections in a minute, and was never answered.

**Cause.** An entry is one frame, in one queue with the heartbeats of all shards, and an incomplete frame was no sign of life. The followers
campaigned and the leader stepped down. The retransmission then deposed the next leader.

**Fix.** The transport reports each 64 KiB of an incomplete frame, at most every 200 ms. That resets the timers for that node, and a follower
tells its leader with a new message, which earlier versions ignore.

| Option | Verdict |
|---|---|
| Any arriving byte resets every timer | On paper: a node that sends snapshots would conceal that it has stopped leading a shard. So a replica counts only if it was active in its node's last complete message |
| An unsolicited heartbeat response | On paper: raft-rs then repeats the large append to a follower that it probes |
| Progress at any rate | On paper: a leader whose own link has collapsed would keep its shards for minutes |

**Tests.** `large_entry_on_slow_links_causes_no_election`, formerly an expected failure, whose simulated link now reports progress as the transport does;
`large_messages_of_a_node_do_not_conceal_that_it_no_longer_leads`; `large_frame_that_arrives_slowly_is_reported_as_progress`. The tester's script
ends after 42 s without an election.

Another model tester showed that an empty node on a link of 2 Mbit/s installed none of 6 shards in 190 s. With the above it installed 3, but still got
45 MiB for 18, since it repeated each request after 1 s. Progress now postpones that too, and the rebuild takes 78 s and 18 MiB:
`chunk_that_is_arriving_is_not_requested_again`.

**Cost.** If only a leader's link is slow, but above about 700 kbit/s, its shards now wait for a large frame instead of electing another leader.

## Retransmissions

That run exchanged 77 MiB, because a node repeated its forwards after 1 to 4 s, and asked for a device's sends again after 1.5 s. Both timeouts are
now 30 s while a large frame to or from the node has made progress within 2 s. The script then ends after 10 s and 15 MiB. Only the signal has a test,
`both_ends_of_a_slow_link_are_congested_only_during_a_large_message`, since the node's simulator has no partial frames.

## Many short frames

A third model tester sent the same bytes as 30 bodies at once. Those frames are too short to count as progress: 290 MiB before, and 238 MiB
after. I tried to count progress across frames, which gave 116 MiB, and stalls of 26 s instead of 46. I dropped that: a node that is merely behind with
its reads would count as congested, and a send that an overloaded leader has dropped would then wait 30 s.

A fourth model tester traced the rest by counters: neither timeout fired. The slow link counts as a silent leader after 0.75 s, and each resulting change
of path sends the whole queue again.

**Fix.** A leader whose heartbeats still arrive counts as silent only after a further second for each 256 KiB that is queued for it, and at most 10 s more.
The test is `slow_leader_is_probed_through_a_follower_later_if_that_would_repeat_a_large_queue`.

A fifth model tester showed that my first version had gone too far: if only one link was congested, a relayed path used to help, and was no longer tried.
Each cell is one run, and 17 MiB are required.

| Rule while heartbeats arrive | The two bursts' traffic | One link of 12 kB/s: the slowest send |
|---|---|---|
| Silent after 0.75 s, as before | 90 to 201 MiB | 1.4 s |
| Never silent | 19 and 20 MiB | 24 s |
| Silent after 3 s | 29 and 84 MiB | Not run |
| **By the queue's size** | 26 and 53 MiB | 1.3 s |

**Cost.** Behind one congested link, a queue of several MB waits up to 10 s longer for another path.

**Limit.** A leader that shares no shard with the forwarding node sends it no heartbeats, so in a large cluster a slow link to one can still change the path.
I did not measure that.
