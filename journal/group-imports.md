# Importing groups from before logs

**Problem.** Existing groups still had holds and voiding. The relay cannot check an import, so "the first import wins" would let a former member or a stale device freeze a group or omit a member.
[The result](../docs/group-imports.md) lets devices choose among logs.

## Decisions

The rejected options were reasoned about, and none was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A log's ID | The hash of the import, so concurrent importers share one log | One per author: two first sends would be two logs in the ordinary case. The conversation's ID, or that with a counter: a former member takes each first |
| How a head of an unknown log stays apart | Its ID has a suffix, and its state is no conversation | Hiding a conversation after its first entry: the app has seen it by then |
| Where other logs are | Each under its own ID, so fetches, repairs and forks are unchanged | As branches of one log: a device must keep fetching a log that it does not follow |
| A late change for a log that admins have used | It is repeated in that log, and views exclude or include its accounts meanwhile | A new import, as first planned: one late operation would reset months of entries, and omit everybody whom they added. An import that carries the entries over: a member that the old log omitted cannot check it, so any member could make itself an admin |
| A former admin's later operations | They do not count for a log that has ended its role | A pure function of all operations and logs. "It left, and then forged a log" and "it left the log, and then forged operations" are the same data, so only the order of arrival tells them apart. Seniority decides only if another admin ended the role |
| An import that a device cannot check | It follows it if an admin has signed, or if it has a gap | Never: it would ignore that log's removals. Always: one member's invented heads would capture every device |
| When to import | At the first own operation, and at once in a group that has lost a member | Always at once: one upgraded device would lock out its correspondents' old ones by connecting. Never at once: in seed 1075 a stale admin leaked an edit although informed devices could have connected before |
| A stale device's first send | It waits 5 s for answers, and then imports | Holding or failing it: after a restore of the relay every member has a gap, and one that never returns freezes the group |
| A member that an outdated import omits | The sender copies its messages | A gap: previous counters tell that member that nothing was addressed to it |
| A pending membership operation | An intent at its position in the outbox. Its record becomes a private no-op | Sending it in the old format: it would be late for the import that follows it |

The simulator's monitor took an empty outbox for an acknowledgement, although the failure's event waited for a deferred commit. It now reads the failures too.

## Results

Scans with `--imports`, before the deletion of holds:

| Seeds | Options besides `--all-features --churn` | Failed |
|---|---|---|
| 400 from 1000 | `--only membership,expiry,link,block` | 1045, a false gap |
| 300 from 2000 | | 2214: a stale importer omitted an add, which the oracle now allows |
| 150 from 3000 | `--only membership,link,revocation,relay-restore,device-restore,recovery` | none |
| 600 from 7000 | `--only membership,expiry,block` | 5 false gaps, and stale state in 7245 |

The false gaps and the stale state were defects of all logged groups. A former member named its registers, and any write since the add counted as current, including the returning member's repeat of its own old value.
It now sends positions. It also answered only if it had all state, so two accounts that replaced each other with gaps kept them forever. With both changes, 330 seeds from 7000 pass, which include those six.

After the deletion of holds, 400 seeds from 11000 with `--all-features --churn` pass, and 2 of 400 sampled ones from 10000 failed:

- In 10125, a device refused a new member's messages without a gap, because the add was in the same batch and the import was not fetched. They are now a hole.
- **Open:** in 10216, a device without any membership operation chose the stale one of two imports, and a removed account got its message. Preferring a log whose importer the other lists would decide that case,
  but would prefer a stale import to a new member's. The seed also reports that members ignore what the removed account sent to its own import, which is intended.
