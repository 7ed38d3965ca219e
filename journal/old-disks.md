# Which losses and outages with old disks no design avoids

Each open bug here has two runs that the running nodes cannot tell apart, and that need different actions. A node's
[incarnation](fence-by-claims.md) adds evidence only if the node has recovered between the image and the rollback.

| Bug | The other run | What a fix would give up |
|---|---|---|
| A voter is reverted with its sync counter, or resumed from a snapshot, while the voter with its entries is silent | That voter crashed or paused, and the third is dead. Disk, counter and all messages are equal | Serving with one dead node after any crash or pause. A resumed process would need a round with all voters before each vote |
| All voters reboot with old disks, and keep the epoch | They lost power at the time of the images. The only witnesses, devices and sources, may be offline for the whole retention | A power loss would start an epoch, so every device would resync and some sends would arrive twice. The sends would still be lost |
| Reverted disks repeat a term | They continue the run from which the images came | Nothing that they store differs, so only a random part separates the terms. A wider one needs a larger term than the 32 bits that earlier releases read, and is still no proof |
| One dead and one rebooted replica stop a shard | The rebooted disk is old, and it and the dead node had a send that the third lacks | That send. The running node's log cannot show it: it may have been cut off while the others committed |
| After a total power loss, a dead controller node stops every shard | The shard's disks are from before a move that only the dead node and one old disk recorded | The sends that the shard's former voters would acknowledge |

## The image of a lost history

After a silent rollback, both histories have acknowledged sends under the same sequences, so one must lose. The later one should win,
but terms decide. Three ways to order them failed on paper:

- Terms from the clock need a new generation, which starts an epoch at every power loss.
- A configuration entry after each such recovery would expose the fork, but the lost history has those entries too, with higher versions.
- The image now has a lower incarnation, so its replicas count as lost. Ignoring its log as well is safe only if a majority stored the
  higher number on its own disk, and not from a peer's message. Otherwise it discards the only copy of a send when the other disks are older still.

## Narrowing the outages

A rebooted follower could skip the dead voter if the running one had led without interruption, since then no other leader has committed
anything. But "without interruption" needs the rebooted node's own votes, which an old disk has forgotten: it may have elected the dead
node while the leader was cut off. A leader's lease bounds that only by the clocks, and ends about 1 s into the reboot. I left both outages as they are.
