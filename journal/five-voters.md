# Five voters, and a survey that needs four answers

## Problem

A recovering replica asked every voter, so five voters tolerated no more than three: one dead node stopped each rebooted one. After a power loss,
one dead voter of the controller stopped every shard. On 1,000 machines of which 0.1% stay dead, that has a probability of 20% (computed).

## Why four answers alone are unsafe

R recovers, L is silent, and X, Y and Z answer.

| Run | What is lost |
|---|---|
| Only R has acknowledged an entry of the leader L. R returns with an old disk, and becomes intact. L's delayed append reaches X, and L commits on L, R and X. R, Y and Z elect a leader | That entry. The fence had worked only because the leader's own answer put it above the leader's term, and the leader's log had the entry |
| R has voted for the candidate L in a term that no other voter has seen. R recovers, and commits with Y and Z in a lower term. L's delayed request reaches X, and L wins with R's forgotten vote | Those commits. No fence helps, because nothing bounds a candidate's term |
| An entry is on L, R and X, and both R and X have old disks | That entry. These are three faults, and the wait for L only makes them rarer |
| The same, but X's disk is empty | The same entry, although X's answer shows its loss |

## Safety argument

A voter is *unknown* to a survey if it is silent, or has lost its disk and is not covered. With 2f + 1 voters, a survey with a silent voter ends if

- **(a)** the covered voters are a majority, or
- **(b)** fewer than f voters are unknown. That assumes that the unknown voters and the old disks are at most f together, which leaves room for one old disk.

In both cases every quorum has a voter that has answered and has forgotten nothing. Call it a *reliable* one. Three rules make its answer enough.

1. **Claim.** Each answer counts only once its sender has stored the recovering node's new incarnation, as before.
2. **Fence first.** The replica takes a term above those answers, and asks again. Each voter stores that term before it reports its log.
3. **Votes carry incarnations.** A vote names the incarnation of each member that its sender knows. A candidate that learns of a higher one drops that member's vote.

*Forgotten votes.* A candidate that counts R's forgotten vote also needs that of a reliable voter. If that voter voted before its first answer, the fence exceeds the
candidate's term. Otherwise its vote has R's claim, and the candidate drops R's vote by rule 3.

*Forgotten acknowledgements.* By the same two cases, a leader either has a term below the fence, or ignores R's earlier incarnation. The first kind commits only with a reliable
voter, which acknowledged before it stored the fence, so its report has the entry. The entry is then at or below R's target.

*Answers that are forgotten in turn.* If X recovers from an old disk after its answer, it has a new incarnation, which one of the other answers to R carries. R then asks X again. That rule existed.

Rule 3 needs a claim that is newer than every forgotten promise. A replica that is discarded and created again in a running process has none, so it first raises the node's number by 1. A
claim from the clock could overtake the machine that has meanwhile replaced this one.

In a change of voters, (a) or (b) must hold for the previous and for the next ones. A survey with a silent voter never starts an epoch.

The same count removes needless epochs. With five voters, one lost disk during a power loss is one unknown voter, so the shard keeps its epoch.

## Options

| Option | Verdict |
|---|---|
| Incarnations in every acknowledgement, instead of the early fence | On paper: it saves one election for each recovery beside a dead node, and costs 52 bytes in every acknowledgement |
| The early fence alone | Fails `forgotten_vote_elects_no_candidate` |
| A second, higher fence after the last answers, as in a complete survey | Not needed by the argument, and it would cost a second election |
| Four answers with two silent voters of seven | Built: it is (b) with f = 3 |

## The controller, and its poll

Two dead nodes may both be voters of the controller, and every rebooted shard needs its confirmation.

| Option | Verdict |
|---|---|
| Each node polls all others instead of the controller | On paper: a million questions and connections among 1,000 nodes |
| Read the maps of a majority of the controller's voters, without a leader | On paper: a voter's map lags its log, so it needs a second protocol with its own argument |
| **Seven voters where seven nodes exist** | Built. It is the same rule with f = 3, and the group is almost idle. With 1% of the nodes dead, three of the seven are with a probability of 0.003% |

The leader also polled every node for a newer map, and waited for any two silent nodes in different zones. That poll is the third line of defense. A move stays hidden only if a majority of the
shard's former voters has old disks, a majority of the controller's too, and no node that answers has a later map. For a reboot it now continues after 1 s if two thirds of the nodes have answered. A simple
majority was the first idea. But when three first nodes return with old disks beside two silent later ones, the three are such a majority. A shard that has lost disks keeps the old rule, so two dead nodes of 1,000 in different zones make it wait for a command.
Commit 64e5b1e9 let it continue without less than a quarter of the nodes, and a review reverted that. Of nine nodes, two may be silent with the intact majority of a shard that has moved to them, while the controller's voters have old disks
and the others are empty. The former voters then start an epoch, and one side's acknowledged sends are lost.

## Measurements

Six nodes with one core each ran 20,000 operations per second. These are three alternating runs on a busy machine, which explains the tails. [Later runs](log-only-voters.md#paused-voters) chose the default.

| Replicas | 3 | 5 |
|---|---|---|
| Operations per CPU second | 4,132, 4,254, 4,388 | 3,768, 3,862, 4,009 |
| p99, ms | 32, 107, 18 | 152, 2,146, 62 |
| WAL bytes per operation | 6,871 | 11,205 |
| Memory of a node, MiB | 188 | 234 to 287 |

Each case of `workloads/outages/` ran once, and no operation was lost.

| Shards of 18 that serve on nine nodes | Before | 3 replicas | 5 replicas |
|---|---|---|---|
| One node is dead, and the others reboot | 0 to 14 | 12 | 18, after 3 s |
| All lose power, and two stay dead | 0 | 10 | 10, which are those that lost at most one voter |

The simulator's oracle at first excused any two old disks of five. It now also needs a second in which a fault kept another voter from answering. Two damaged full replicas
beside log-only voters are excused only if the third lacked a committed entry.
