# Which losses and outages with old disks no design avoids

Each open bug here has two runs that the running nodes cannot tell apart, and that need different actions. A node's
[incarnation](fence-by-claims.md) adds evidence only if the node has recovered between the image and the rollback, and a
[peer](peers-as-sync-counter.md) only if it has heard from the node since the image. So in each first run, the peers that still run were cut off from the time of the image.

| Bug | The other run | What a fix would give up |
|---|---|---|
| A voter is reverted with its sync counter, or resumed from a snapshot, while the voter with its entries is silent | That voter crashed or paused, and the third is dead. Disk, counter and all messages are equal | Serving with one dead node after any crash or pause. A resumed process would need a round with all voters before each vote |
| All voters reboot with old disks, and keep the epoch | They lost power at the time of the images. The only witnesses, devices and sources, may be offline for the whole retention | A power loss would start an epoch, so every device would resync and some sends would arrive twice. The sends would still be lost |
| Reverted disks repeat a term | They continue the run from which the images came | Nothing that they store differs, so only a random part separates the terms. A wider one needs a larger term than the 32 bits that earlier releases read, and is still no proof |
| One dead and one rebooted replica stop a shard | The rebooted disk is old, and it and the dead node had a send that the third lacks | That send. The running node's log cannot show it: it may have been cut off while the others committed |
| After a total power loss, a dead controller node stops every shard | The shard's disks are from before a move that only the dead node and one old disk recorded | The sends that the shard's former voters would acknowledge |

## Attempts

I built the other result for four of them, and ran the 158 tests of `ruvo-replication`'s simulation. All four were reverted.

| Design | Failed tests | What they show |
|---|---|---|
| A restarted voter waits for every other one before it helps to elect a leader | 12 | The reverted voter elects nobody. Nor does a voter that has only crashed beside a dead one, as in `a_follower_that_skips_the_split_completes_the_childs_quorum` |
| A reboot of all voters starts an epoch | 9 | The old disks are noticed. But `power_loss_on_every_node_keeps_the_epoch` fails, as do both tests of random faults, and the sends are lost all the same |
| A rebooted voter stops waiting after 1 s, if a quorum has kept its disks | 6 | The shard serves with a dead replica. But `former_voters_that_reboot_with_old_disks_never_lead` fails: old disks start a second history |
| A rebooted majority stops waiting for the controller after 5 s | 2 | The shard serves, and the same test fails |

Each count includes the bug's own expected failure. A repeated term is not silent: the next entry names the leader's branches, and the replica that differs starts an epoch.
The [image of a lost history](image-of-a-lost-history.md) did have evidence, and is fixed.

## Narrowing the outages

A rebooted follower could skip the dead voter if the running one had led without interruption, since then no other leader has committed
anything. But "without interruption" needs the rebooted node's own votes, which an old disk has forgotten: it may have elected the dead
node while the leader was cut off. A leader's lease bounds that only by the clocks, and ends about 1 s into the reboot. I left both outages as they are.
