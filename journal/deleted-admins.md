# A successor for a deleted admin

## Problem

After the operator deleted a group's only admin, nobody could change its members. The evidence of a deletion is outside the set of operations.

## Options

They were compared on paper.

| Option | Assessment |
|---|---|
| The admin's devices refute a false claim | A member takes over while the admin is offline |
| All other members sign the claim | It waits for each of them, and proves nothing in a group of two |
| The relay signs the deletion | It would survive a restore of the relay. Devices know no lasting key of the relay: certificates expire, and the authority can be replaced |
| The deletion is a local input of the merge | Devices with the same operations would have different members |
| **Each device asks the relay before it accepts a notice** | Chosen. Like a signature, that decides only whether an operation enters the set. It costs each member one request, and needs no new field |

The price is that the relay can make the earliest member the admin, which it could also do by a real deletion. A restore that reverts the
deletion splits the members into those with and without the notice, until the operator repeats it.

## What my first version got wrong

It treated the notice as the account's own leaving, and left the rest to the existing claim. But an honest leaving follows the promotion of a
successor, whereas a notice has whatever view its author chooses. Once a creator had deleted its account, even long after it had left, the earliest
member could put a true notice on the view of the creation, claim the role, and remove the real admins.

"The admin promoted A, and M claims concurrently" is the same set whether M or the deleted admin backdated its operation, as in
[admin-ranks.md](admin-ranks.md). One of them must win. The promotion does, since admins are trusted, and the deleted admin was in control before.

| Way in | Rule |
|---|---|
| An old view without the later admins, or without the claimant's removal or leaving | The omitted operation refutes the claim |
| Confirm the notice, which ends the force of the omitted promotion | A notice is no resignation, so it has no witness. Refuting needs only validity, which also avoids a cycle between two claims |
| Make a refuted claim an ancestor, by a no-op. No admin outranks its grant, so its author is irremovable | After a notice, a grant has no rank unless it is in force |
| Send a false notice to a device of version 0.1.0, which stores it as invalid, and wait for its upgrade | The migration verifies stored notices |
| A voided promotion by the deleted admin is no head, and would refute every honest claim | A deleted account's valid operations are heads |

Letting any omitted operation of the deleted admin refute the claim is shorter. An add that the successor had missed would then undo its removals.

## What 20,000 forged graphs found

The test that merging terminates runs 200 seeds. With 20,000, at least 7 graphs made a successor's claim fail or its confirmation repeat
without end, two of them without any notice. A witness or a refutation counts without being in force, but only operations in force were heads,
so the successor's own view had another admin than the whole set. Both kinds are now heads. A few graphs need more than the test's 2 merges,
with or without notices, and then end.
