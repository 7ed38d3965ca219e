# Devices stayed on a silent machine while another replica's disk was low

**Found by** an independent model tester.

**How it showed.** One replica had a low disk, and the node with the devices' connections was paused. The shard acknowledged a message, and none of 5
devices had it after 75 s, despite their standby connections.

**Cause.** A takeover needed the node to be withdrawn, and no node is once the fit ones are no quorum. That rule keeps a slow node in use when nothing
is better, but a silent node serves nobody.

**Fix.** Devices also leave a node that the leader reports as silent, if the other voters form a quorum.

**Test.** `replica_that_the_quorum_needs_is_not_withdrawn`.
