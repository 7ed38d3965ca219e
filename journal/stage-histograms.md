# The time budget from the nodes themselves

**Problem.** The first table in `time-budget.md` needed a sampler on each machine, and the stages of a send needed a patched relay. Neither could be repeated after each change.

**Where the numbers come from.** A generator can read `/proc`, but at full size the relays' machines have no generator. `/metrics` is not in the cluster map, and has no threads. So a node answers
`get_usage` on its admin port with its threads' scheduler times, the idle and stolen time of the CPUs that it may use, and its histograms. The coordinator subtracts samples. `get_status` was
unsuitable, because it probes the disk with a sync. For an earlier release on the same machine, the coordinator reads the same `/proc` files with the same function.

**The stages** are timed inside `ruvo-node` with the round's time, so they need no clock reading, and the simulator has them too. One send in 16 has an entry in a map. Timing one send at a time
per shard would have been cheaper, but a stall would then yield one sample, however many sends waited. In a profile of the simulator, which runs far more rounds per operation than a busy relay,
recording took 2% of the CPU time. Its cost in the relay was not measured.

**Check.** With 100 ms between all nodes, on a busy machine, the median home commit was 111 ms, its replication 111 ms, and the forward 221 ms: two trips and the destination's commit.

**Not covered.** The time that a send spends in the socket before a round reads it, which includes the wait for the commit interval, appears only as the rest of `ack_ms`. It needs the kernel's
receive timestamps. The forward is not divided into its trips and the destination's wait for a batch. The tables have no column for the hardware's limit.

## The CPU model of the simulator

A round costs virtual time by its inputs and effects, with the costs of the profile of 0.2.0. A real core serves thousands of operations a second, which no simulator can do for 1,000 nodes, so
one simulated operation stands for many. Slowing the whole CPU instead would have made each heartbeat and empty round take milliseconds.

| Scenario | Operations | CPU time of the simulator, with set-up and check | Memory |
|---|---|---|---|
| 30 nodes, 100 operations/s each, 50 s | 150,000 | 106 s | 1.5 GB |
| 100 nodes, 30 operations/s each, 6 s | 18,000 | 19 s | 0.5 GB |

The profile is flat: most of it is the production code of nodes that hardly batch. By these figures, 1,000 nodes for 45 s take a quarter of an hour and over 10 GB; that was not run.

A wrong guess: I started the traffic 5 s after the logins. Nodes space standby connections over minutes, and their weighted handshakes then took a fifth of each core for 12 s. The run now waits for them.

The model lacks the relay's pauses between rounds, its deferred reading of input, and the store's threads. Its costs have not been calibrated against a real node's capacity.
