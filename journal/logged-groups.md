# Logged groups on devices

**Problem.** Unordered membership lost messages under concurrent adds, leaked them to removed members, voided acknowledged ones, and reordered held ones.
[Logged groups](../docs/logged-groups.md) replace it. New groups use them, and existing ones are [imported](group-imports.md).

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How an operation names a version | The entry's hash in the existing `audience`, with an empty `authorization` | A version field. A fetch goes to the head anyway, and the hash tells branches apart |
| How the history knows members | `Membership` delegates about ten methods to a `GroupLog` | A second engine. Sync, gaps and pruning need only those methods |
| When an operation gets its audience | One operation at a time, directly before sealing | Addressing all pending ones after each change, as the old groups do. Those behind an intent have no valid version yet |
| Where an intent waits | In the history, with a row in the outbox | As a pending operation. Records are never removed, so each change would cost more than the last |
| Who supplies a new member's state | The adding device, then admins, then any member | Only admins. In seed 264 the only admin had just joined and lacked it too, so the gap never closed |
| An adder with a gap | It repeats nothing, and the new member shows a gap | Repeating what it has, which can reveal an overwritten value |
| A refused operation of a former member | A hole | Dropping it, which is a silent loss if it was genuine |
| A send during an outage of the group's shard | It waits | Failing it after a timeout. That is kept for lost entries, which may never return |
| A restored outbox | The backup's members that remain | A hold. The old groups keep `restored_outbox` until they are imported: without it their oracle would need an exemption |

The simulator found one bug of the store. An intent's row first had the handle -1, and the outbox's trigger then deleted the second copy of header 1.

## After a restore of the relay

A restore can take entries that devices have, and a device without them can then fork the log.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who repeats a lost removal after a fork | Any member, with `RepeatRemoval`, which carries the signed entry. The relay checks its signer | Only admins: the removal would not bind once "a device that has it" connects. Passing it to admins by sync: they cannot tell it from a branch that a revoked key has signed, and senders do not read their mailboxes |
| Why that cannot be replayed | The account's membership must be older than the entry's base | Demotions too: the state has no version of a promotion, so an admin repeats those |
| How a message omits an account whose removal is not repeated yet | Its view lists the account after the entry's hash | The bitmap of withheld accounts, which is to be deleted and does not hide state. A view of two branches, which a recipient could not resolve without the sender |
| Whose lost adds a device repeats | Its own account's | Any admin's, which was built first. In 5 of 24 seeds with `--theft`, an admin that had seen a stolen key's add on a copy of the relay made it valid |
| An account that a removed admin adds on the relay's branch | It is excluded and removed too | Following the relay: with a former admin, it could roll any group back and add a reader |
| How a fork is found | A binary search on `GroupLogPage.start` | Reading from version 0: an account that only a lost entry added gets no entries |
| Who ends the wait for entries that nobody has | Each device after an hour, and any change after 20 s | An admin's empty update: an admin whose home shard was restored too sees nothing missing |
| A lost removal that nobody can repeat | The exclusion is a gap, and ends after a day, or at once if no admin may remove an account that is active in the log. Pending operations then fail | Excluding for good: seed 23 ended with different members, and that account lacked messages without a gap. Making it leave on seeing the signed entry: any former admin can sign one. Ending every exclusion at once: an informed admin may only be offline |
| Which entries replace later heads | Every new change | Only an admin's update: members with a lost head missed a leave, and kept addressing that account |

## Other decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Devices of 0.2.0 | The relay refuses one once its account has a head | Refusing all after `finalize-upgrade`, which also stops those without a group. Support in the device list: one old device would keep whole groups on the old rules |
| A blocked account's add | The group is not listed while it has no operation | Comparing the entry's time with the block's: its author chooses that time |
| A group's shard | An ID whose hash has the first 12 bits of the creator's | A random one: a creation, and the messages behind it, waited for an unrelated shard |
| State that no member has | A former member names the registers | Taking its values, with which a removed member could write. Closing the gap, which loses a title silently |
| A message before a pending removal of the same device | It reaches that member | Excluding it: if the removal fails, a member has silently missed a message |

The existing tests found two faults that the simulator had not. Operations that arrived over Olm before the log became holes, so such envelopes now wait for a running fetch. And a restored
backup sent a message that had failed while its author was removed. The simulator found that a linked device created an old group before its first login.

## Results

| Seeds | Options | Failed |
|---|---|---|
| 300 from 100 | Churn, links, revocations, recoveries and relay restores | 3, all since fixed |
| 400 from 1000 | Sampled features | 0 |
| 900 from 10000 | Sampled features | 1, since fixed: a damaged text kept a member from repeating state |
| 300 from 20000 | Churn, relay and device restores, blocks and recoveries | 1, since fixed: an adder that had been added again named no registers |
| 300 from 2000 | All features | 1, since fixed: a send fetched a log in a loop after the relay had refused its lost creation |

A later commit can change what a seed does.

In a group of three, one `ruvo device` process that adds or removes a member took 25.5 ms of CPU time after about 40 changes, and 26.6 ms after about 400. Without a log it
took 31.6 and 67.1 ms. These are medians of 40 alternating runs of a development build, on a loaded machine.

## Open

- A new member keeps its gap if three or more accounts that all lacked state have replaced each other, because it combines its own terms with only one other account's.
- Append an entry after a revocation, so that the log shows it. Until then only the relay refuses the revoked key. It gains little, since a relay that accepts that key can withhold the entry too, and it costs a head for every member of each group.
- An operation lists the previous counter of each new member, so after thousands of adds one with nearly 96 KiB of content fails with `members_changed`.
- A former member can keep a hole open with a no-op, which needs no right. That stops an admin's repeats of state too.
- `flush` waits for a change's acknowledgement instead of its acceptance. A process reads a group's whole log once, and copies its index for each entry.
- An edit from a restored backup misses the members that only an unknown first copy of its message reached.
- A former member cannot supply its own message that a device has stored without a key (seed 8024 with `--all-features --churn --only membership,expiry,block,link,device-restore`, before the deletion of holds).
  Trusting it while such a ciphertext is stored would let any member prepare one, and write after its removal.
- No test covers `ResendGroupHead` for a removed sender, apart from what seeds reach.
