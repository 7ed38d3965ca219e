# A clean shutdown proves its disk current

## Problem

With one of three voters dead, a planned reboot or a replaced pod of another stopped the shard until the dead one returned. The reboot deletes
the sync counter, and a disk that may be old beside a dead voter is [two faults](old-disks.md). In an emulated pod replacement during a
region's outage, 8 of 20 shards stopped although each had a running majority.

## Options

| Option | Verdict |
|---|---|
| Give the sync counter to all peers, and let any of them confirm it | Loses entries. B leaves it with A and C, restarts, and commits with C while A is cut off. C dies, B returns from the image of its shutdown, and A confirms it. An operator takes exactly that image before an upgrade |
| Store the counter on the peer's disk | An old disk of the peer then revives a used proof |
| Name holders on the disk at every shutdown | Safe, but a restart with its tmpfs must then reach a holder before it votes. Every upgrade would depend on one particular peer, which today it does not |
| **Name holders only if a voter is silent, and the others are no quorum by themselves** | Built. The shard already depends on those holders |

The choice between the last two cannot be avoided. "B resumes with C while A is silent" and "B's image resumes with A while C is silent" exclude each
other, since A sees the same in both. So a voter that dies after a healthy shutdown still stops a shard of three, which [five voters](five-voters.md) solve.

## Safety argument

A *ticket* is a random number that a holder keeps in memory for one voter. The voter asks for tickets, leaves Raft, and then writes them to its WAL
together with the condition `recovering`. The holders and the voter are a quorum.

**Invariant.** If every holder still has the ticket that a disk names, no process of that node has voted or acknowledged in the shard since that disk's last promise.

1. The record follows every promise of the process that wrote it, and that process makes no more.
2. Any other process makes a promise only after a survey, or after an answer of a holder. Each survey has answers of a majority of the other voters, which
   includes a holder. A holder deletes the ticket at any request of a survey, except at those of the one recovery that first presented it.
3. A deleted ticket never returns: the holder draws it, so no late message has it, and a restart of the holder forgets it.
4. A change of voters could make a survey miss all holders. It needs a holder's acknowledgement, and a holder deletes its tickets when its log has such a change.

5. A forced recovery is the one survey that can miss every holder. So a ticket expires after 5 minutes, and a replica whose disk has a proof joins a forced recovery only once
   a holder has answered it, or 330 s after its start. Its tickets are older than that start. A disk that turns out to be lost keeps the names of its holders.

A disk whose sync counter is intact needs no proof. It only has to revoke one, for which any answer of one holder is enough, even after that holder's restart.

Such a fence does not count as a recovery for the child of a split that the replica has yet to write. At first it did, and 2 of 9,000 seeds started a needless epoch in a child.
After a reboot the child still surveys all voters: the tickets cover only the parent, and another copy of the disk may have run the child.

The counter itself is not needed. A disk that has the record has everything before it, because the WAL has no gaps and each record names the store's commits.

## The forced recovery

The first version lacked step 5, and a review lost acknowledged sends with it. B leaves its proof with A, A is cut off, and an operator resumes the shard on B and C. C dies,
B returns from the image of its shutdown, and A confirms the ticket. A and that image see exactly what they see after an ordinary reboot beside a dead C, so only time can tell the two apart.

| Option | Verdict |
|---|---|
| The operator restarts the holder | It was the documented workaround, and nothing enforced it |
| The controller confirms each proof | On three nodes, the controller is revived in the same way |
| A lifetime alone | It leaves the reviewed run open for that long |
| **A lifetime, and a forced recovery waits for it if a disk names a silent holder** | Built |
| Every forced recovery waits for it | It also covers a disk that has lost its proof, but adds 330 s to each outage that needs the command |
| The same, unless the holder's admin port refuses connections | Added later, and replaced. A firewall that rejects packets fakes it. Two changes of B's disk within the 5 minutes then lost acknowledged sends: to an empty or older one for the forced recovery, and then to the image |
| An option by which the operator declares the holder stopped | It moves the same wrong guess to the operator |
| **The same, unless the command can listen at the holder's admin address, and reaches itself there** | Built. Only the holder's own kernel can show that no process has the port. A `bind` alone also succeeds with `ip_nonlocal_bind`, or at an address that is forwarded to a container |

No answer from the network now counts as evidence. On another machine, the command thus waits for a crashed process as it already did for a silent machine: at most 330 s after the reboot.
The holder takes the greater age by its monotonic and its wall clock, since the first stops in a suspended machine.
