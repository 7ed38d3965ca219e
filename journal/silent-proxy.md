# A silent node that proxies a connection stalls its device (open)

**Found by** an independent model tester, with a plain TCP load balancer. About a third of the receivers got nothing for 150 s.

**Cause.** The standby connection names only the node at the primary connection's end, and that node is healthy.

**Proof that no takeover can fix it.** The load balancer chooses the proxying node of both connections. With source hashing it is always the same one, and
with any other method it is by chance. No message of the relay then reaches the device, so only its own ping can notice the silence. A ping every few
seconds would break the promise for an idle device's traffic.

**Attempt.** The proxying node put its ID into its PROXY header. The node at the end added that to the ID in its offer, which devices only echo, so released devices needed no change. It
offered the proxying node last. The standby's node sent `TakeOver` if either node was silent.

The directed test below then passed, but the tester's script still failed: 3 nodes behind HAProxy with `roundrobin`, one silent machine, and 18 receivers.

| Build | Receivers without the message after 45 s, in three runs |
|---|---|
| Without the change | 5, 7, 7 |
| With it | 4, 5, 4 |

I did not trace the rest. By the design, a third of the standbys pass through any given node, which predicts 6 and 3.3 receivers. A standby's node also has a verdict only on the replicas of its
shard, so the gain shrinks as the cluster grows. The change overloads a field of the device protocol for a third of the cases, and was not kept.

Refusing a standby that shares a node with its primary connection was not built. With source hashing, such a device would never have one.

Routing by server name, as `deploy/haproxy.cfg` does, has no proxying node. A push wake-up follows after 3 s, and `probe_connection` then replaces the connection.

**Test,** expected to fail: `standby_takes_over_from_a_silent_node_that_proxies_the_connection`.
