# Merge rules: where the design was changed, and why

`docs/history.md` has the rules. This entry has the reasons for each place where they differ from the starting design.

## Resolve again instead of updating incrementally

History must be a function of the set of operations, but voiding, equivocation, reissue and refusal all take effects
back. An incremental engine needs an inverse for every rule, in every order.

The engine instead groups operations by subject (a message, a register, a member list) and resolves the whole subject
from its stored operations whenever anything about it changes. Only three totals are incremental (unread, buffered and the
digest sum), and each is the difference between a record's old and new resolution. The cost is one indexed lookup per
operation, and time proportional to a message's edits. The order-independence test passed on its first run, including
equivocation and stripped contents, and the independent model found one difference, which was an ambiguity in the page.

## Membership operations are named by hash

The design names every operation by (account, ID), and lets the lower hash win an equivocation. I built that first. A
random test then failed to seal an operation, because an ancestor of its view had lost an equivocation. That is an attack:
a member publishes any membership operation, waits until its own removal names it as a parent, and then publishes a variant
with a lower hash and a missing parent. The removal is buffered forever, and the member is back.

Options:

1. Keep a loser in the graph without its effects. The variant that wins by identity can still have other parents.
2. Let a reference stand for all variants. A later variant can then name its own descendant, which makes a cycle.
3. Name them by the hash of their payload, and let all of them take effect. Concurrent membership changes merge anyway,
   so two variants are no worse than two concurrent operations. Chosen.

The group's ID also covers its first members now, or a former creator could create the group a second time. The price is
that a refused membership operation cannot become a no-op, because its name would change. It stays, and sync delivers it.

Deletes never lose either: a device that has erased the text cannot restore it, so the result would depend on the order.
Read markers only accumulate, and only the own account can forge them.

## Equivocation by identity is per subject, and a reissue is an equal payload

Finding two edits with one ID and different targets needs a second index on every operation. Nothing can observe the
difference, because an edit's ID is only referenced by edits of the same target. "One identity and one content hash" was
not enough for a reissue: two copies could differ in their target or audience, and then the first to arrive would win.

## Three lanes instead of two

The version vector covers the counters that were not addressed to the account, so that time outside a group leaves no hole.
With membership operations in the same lane, it would then claim ones that the device lacks and is entitled to, and sync
would never send them. They have their own counters now.

The exceptions to the previous counter can take 100 KiB in a group of 5,000, for example after a delete that went to the
first two members. Together with a 96 KiB text that exceeds the relay's limit, so a no-op carries them first. A no-op also
merges more than 32 heads, since 5,000 concurrent departures would add 170 KiB to every message.

## Cutoffs

[admin-ranks.md](admin-ranks.md) later replaced these rules for membership operations, and fixed seed 3238.

- As designed, a removal voids everything beyond what the removing device had applied. An admin who joined later has
  applied none of a member's earlier messages, so an ordinary removal would have erased that member's past for everyone.
  Messages that are older than the removal and whose audience lacks the remover are therefore spared. Sparing by audience
  alone lets a removed member post forever with an old view; sparing by timestamp alone lets it backdate for everyone.
- With a plain union, a removed member lifts its removal by leaving with an unlimited cutoff. Its own cutoff counts only if
  nobody else removed it.
- I first let a pending removal void nothing, to keep the digest free of pending operations. Seed 783 of the convergence
  test ended with a permanent gap: sealing the removal voided an add, so the next pending message went to fewer accounts
  than its previous counters had assumed. A pending removal now voids membership operations at once.
- I tried to limit a former admin's backdated removals, by letting a removal beyond its author's cutoff end grants but void
  nothing. The former admin then retaliates against its remover and gets its own messages back. I left the design's rule,
  and the page lists the consequence.

## Smaller decisions

- A supplier can strip the content, and the signature still verifies. Without a delete, such an operation is buffered and
  left out of the version vector, so the next sync brings the text.
- The first rule for former members served control operations until all of their effective grants were in the view. An
  account whose add was voided then never got the parents of operations that were addressed to it (seed 63). The rule now
  evaluates the view together with the account's adds.
- Known imprecision, seed 3238 of 4,000: a restored admin that lacks the first copy of its reissued add considers the add
  void, and leaves the account out of its next messages. Other devices know both copies and serve those messages to the
  account, which is a member.
- One forged timestamp would drag every later hybrid timestamp into the future, so it counts for 10 minutes at most.
