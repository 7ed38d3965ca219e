# A plain add made a former member an admin

**Found by** an independent model tester, without a fault.

**How it showed.** The only admin and the earliest member left at the same time, so the admin's automatic promotion named an account that
had left. When the successor added that account again, every device listed it as an admin, and it removed the successor.

**Cause.** An add lists such a grant as removed, but a removal ends only an admin grant that its author outranks. No remaining admin did.

**Options.**

| Option | Assessment |
|---|---|
| Let an add end any admin grant of its accounts | Changes stored histories, and lets a junior admin demote a senior one with a redundant add |
| The added account resigns | Others list it as an admin until it syncs, and a modified client keeps the role |
| Refuse the add | Safe, but alone it would exclude the account forever |
| **Refuse the add, and let the former member resign** | Chosen |

**Fix.** An account that has an admin grant and is no member gives the grant up by itself, which needs no rank. Until that arrives, an adder that
does not outrank the grant gets `senior_admin`. An account that an earlier version has already added resigns the grants that its add lists.

**Tests.** `resignations.rs`.

**Cost.** Such an account can be added again only after one of its devices has synced, with this version or a later one.

Another model tester found that an account which had learned of the promotion before its upgrade never resigned, and so could not be added again: only a
change of the group started the review, and a former member gets none. The periodic review now looks for due resignations
(`periodic_review_finds_a_resignation_that_was_due_before_the_session`). It loads the members of each group for that; the time was not measured.
