# 4 million accounts on 1,000 machines

**Question.** Do 1,000 one-core machines, each with a relay node and 6,000 connected devices, carry 150,000 operations/s within a p99 of 250 ms, and does every promise
hold through a power loss and a zone's outage with 2,000 backlogs? That needs 1,000 cores, and the number of peers and shards that one node meets grows with the cluster.

**The rehearsal's question.** How long does each phase take with a full machine's share, and what fails first? One core that the relay, the generator and a tunnel share cannot
be had on loopback. 99 machines are the fewest on which a zone, 5% of the machines and a grid all have several nodes.

**The second rehearsal's question.** Without shedding, which commit interval and routing leave such a machine the most room? The cost of a packet there is that of its tunnel.

**The third rehearsal's question.** Does the chosen build pass the whole run with the chosen settings, also if a machine is lost and replaced? 45 machines suffice for that.

No more than 500 machines were available. So the question goes to 498 machines with two cores, two nodes and two generators each.
