# Backdated removals, and views that depended on copies

## Problem

Three faults had one origin: a removal spared membership operations by dot, and every valid removal took effect.

- A former admin could create a removal with an old view. It removed anyone, and its empty cutoff voided all they wrote.
- Worse, and found only while reading for this fix: membership operations never lose an equivocation, so it could reuse a
  dot that its removal covered, and add itself again as a member and an admin.
- Dots and cutoffs belong to a copy, so a view's members depended on which copies of a reissued operation a device stored.
  In seed 3238, a restored admin left a member out of its messages, and other devices served them to that member. The
  property test exempted the case.

## Why the design's rule cannot be repaired

The design lets two admins remove each other concurrently, and makes both removals count.

History is a function of the set of operations. Let A remove B. B, knowing that, can sign exactly the bytes that it would
have signed had it acted concurrently: the view, the dot and the timestamp are all its own claims. The sets are equal, so
the results are. For the set "A removes B, B removes A", there are four possible results:

| Result | What a removed admin can do later |
|---|---|
| Both are out | Remove its remover, and void everything that the remover did since |
| Neither is out | Undo its own removal |
| A wins | A, once B has removed it, returns and expels B |
| B wins | The same for B |

So whenever B may remove A and A may remove B, one of them keeps power after its removal. Only evidence from outside the
pair could tell the cases apart. A relay's signed timestamp would make the relay an authority on membership. A vote of the
members would make membership depend on messages, which members store different subsets of.

I first planned a hybrid: the earlier admin wins if it is the remover, and otherwise both are out. The two cases are the
same set of operations, so that rule does not exist.

## Choice

Removal between admins goes in one direction only. An admin outranks those whose promotion descends from its own. With
no cycles, a removed admin's later removals can be declared void, in one pass by rank. The price: nobody can remove the
creator, admins that were promoted together cannot remove each other, and an honest removal that is concurrent with its
author's own removal no longer counts.

Membership operations are spared only if they are ancestors of the removal. Ancestry is by hash, so it cannot be forged,
and it is in the payload, so a view has the same members everywhere. That settles seed 3238: the author's audience is the
audience. It also removed the rescan of a whole group after a reissue.

## Details that each closed another way in

| Way in | Rule |
|---|---|
| Leave before being removed, and keep the power to remove | An earlier admin confirms the departure by itself |
| Leave a second time, with a new add as an ancestor | All of an account's own removals must spare a membership operation |
| After a demotion, leave with an old view, which voids one's earlier adds | Own removals stop counting for those once another admin has ended the role |
| As the creator, leave, and have a backdated second promotion confirmed. Found by a test that merging terminates | That exception needs all named grants to be ended |
| Promote an earlier admin again, to lower its rank | An admin names only its eldest grants |
| Remove an earlier admin as a member, without naming its admin grant | The operation is invalid |

## What remains

A creator that left has nobody to confirm it. Its second device may have removed someone concurrently, and a backdated
removal has the same bytes. Letting the departure void such removals would not help: it could then leave again with an older
view and undo its real removals, which returns removed members. Removals that stay in force fail toward privacy.

The model in `tests/model` first got the new rules from the author of the engine's. They were then
[rewritten from the page](history-model.md#the-membership-rules-rewritten).
