# Running a cluster as local processes

## Problem

Tests, the demo and the benchmark run several clusters at once on one machine, kill and restart their nodes, and open
tens of thousands of client connections. They have no privileges. These choices were reasoned, not measured.

| Question | Options | Choice |
|---|---|---|
| Is the node's process still this one? | A process ID alone can be reused. A lock that the process inherits is released before its other files close. `/proc/PID/stat` shows a zombie while other threads still hold sockets | Record the ID, the start time and the boot ID. Open a pidfd, then compare, then signal through the pidfd. It becomes readable when all threads have exited |
| Which ports? | Binding port 0 gives an ephemeral port, which a client connection can take while the node is stopped. A loopback address per cluster needs no state, but users expect 127.0.0.1 | Random ports outside the ephemeral range, reserved by symbolic links to the cluster's directory. A reservation ends when that directory is deleted |
| How to partition? | Namespaces and packet filters need privileges. A switch in the relay would ship fault injection in production code | One TCP proxy per ordered pair of nodes, only in clusters that ask for them. A blocked direction stalls instead of closing, like a real outage |
| What if the test is killed? | Cleanup in `Drop` does not run | Nodes of a temporary cluster get a parent-death signal. The kernel ties it to the spawning thread, so a dedicated thread spawns and reaps each node |

One cluster test failed with a port collision that did not recur. Two ways around the reservations were closed, without knowing which
one it took. The tests of a full disk kept their cluster on a tmpfs of their own mount namespace, so all 12 of its links looked dangling to
other processes, which delete such links. And the probe of a free port listened on it, also on one that another cluster had reserved.

The proxies add a hop to all peer traffic of such a cluster, so its latencies are upper bounds.
