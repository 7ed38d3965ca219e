# A silent node that proxies a connection stalls its device (open)

**Found by** an independent model tester, with a plain TCP load balancer. About a third of the receivers got nothing for 150 s.

**Cause.** The standby connection names only the node at the primary connection's end, and that node is healthy.

**Why no takeover can fix it.** The load balancer chooses the proxying node of both connections. With source hashing it is always the same one, and
with any other method it is by chance. No message of the relay then reaches the device, so only its own ping can notice the silence. A ping every few
seconds would break the promise for an idle device's traffic.

**Not built.** The relay could name the proxying node in the offer, and refuse a standby that shares a node with its primary connection. That helps only with
a balancer that eventually chooses another node, and with source hashing the device would reconnect without end.

Routing by server name, as `deploy/haproxy.cfg` does, has no proxying node. A push wake-up follows after 3 s, and `probe_connection` then replaces the connection.

**Test,** expected to fail: `standby_takes_over_from_a_silent_node_that_proxies_the_connection`.
