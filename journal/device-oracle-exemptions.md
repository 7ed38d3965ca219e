# The device oracle's exemptions, and the last scans

## Exemptions

An exemption that is wider than its bug can hide another. Each now names an [open bug](../docs/device-simulator.md#what-is-checked). A temporary build judged 6,500 seeds again with
one exemption disabled at a time: 5,000 with sampled features, and 1,500 with restores, links, blocks and changes of members.

| Exemption | Seeds that need it | Change |
|---|---|---|
| A hold with one other member, or with none | 83 and 41 | It no longer applies if one lost store is the only loss. I counted before that change |
| A leaving during a block | 14 | None |
| A conversation that is lost everywhere | 1 | It had no row among the open bugs, and no test. It now has both |
| An admin's lost change of members | 1 | None |
| An undetected restore | 0 | It needs the backup of the author's shard to precede the operation. Any restore of the relay sufficed |
| A released add | 0 | It needs a block, or a loss between the hidden write and the add, and that write must be from another store. Any loss after the overwritten write sufficed |
| A message that a lost removal had voided, a former member's voided message, an add that races with a leaving | 0 | None. Their bugs are open |

No exemption was deleted, because no bug of one is gone. No seed below failed because of a narrowed one. Every seed with expiry still counts as having a loss.

## Scans

| Code | Seeds | Failures |
|---|---|---|
| d12afeef | 2,000 from 101000000 | None |
| With the [reverted order fix](order-after-an-undetected-restore.md), [inherited losses](undecryptable-and-lost-own-operations.md) and two narrower exemptions | 5,000 from 101002000, and the 1,500 above from 101500000 | 101500783, an [open hold](restored-outbox-holds.md#what-remains) |
| With the narrower exemption for holds | 1,500 from 101010000, and 500 with recoveries | 101010277, [fixed](late-correspondents.md) |
| With that fix | 2,500 from 101020000 and 101030000, and 1,500 with restores and recoveries | None |
| 9f3d7574, without the order fix | 7,000 from 101040000 | None |
