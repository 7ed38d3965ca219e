# Devices behind a load balancer

## Problem

A device must talk to a replica of its home shard, and learns the replicas' addresses from redirects. Behind a load
balancer it can reach only one address, and gets an arbitrary node.

## Options

Only the third was built. The others were rejected on paper.

1. **Tunnel frames over the peer connections.** The first node ends TLS and forwards the device's frames. It needs flow
   control per device, or one backlog fills the link that Raft shares. It also needs a second implementation of redirects
   and failover inside the node, and connects every node to every other.
2. **Open a second TLS connection per device.** The first node has already sent its challenge when the login names the
   account, so the home node would have to trust a nonce from elsewhere. Every byte is decrypted and encrypted again.
3. **Route by TLS server name.** A redirect names a node behind the same address, as `node-N@host:port`. The device puts
   that into its ClientHello, and whichever node gets the connection copies the encrypted bytes to node N.

With the third, the state machine only formats addresses differently, so failover, draining and the migration to leaders
work as without a load balancer. A load balancer that reads server names needs no proxying at all. The price is that a
device is still redirected once, to the same address, and that a client must understand the address form.

A node marks the connections that it proxies with a PROXY header of its own, and a marked one is never proxied again.
Otherwise a `device_address` that names the load balancer would loop until the file descriptors ran out.

## Measurements

3 nodes without I/O threads, HAProxy 2.6, 6,000 connections and 3,000 operations/s of the reference mix, without a
violation. The machine had a load average of about 140 on 32 cores, so only the order of magnitude holds, and latencies
are omitted. Three more runs are left out, because the script sampled them during sign-up.

| Path | Relay CPU per operation, µs | Proxied connections |
|---|---|---|
| Direct | 333; 462; 207 | 0 |
| HAProxy routes by server name | 302; 368; 330 | 0 |
| HAProxy's round robin, and nodes proxy | 696; 507; 376 | About 3,800 |

Proxying thus costs roughly half as much again, which is why `deploy/haproxy.cfg` routes by name. Peak memory did not
differ measurably.

The first test of proxying passed once and then failed every time: the round robin ran in step with the test's devices, and
gave each to its leader. The test now sends every connection to one node.
