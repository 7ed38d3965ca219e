# Repeated adds stopped a device, and prevented leaving

**Found by** an independent model tester.

**How it showed.**

- After 1,800 `add-member` calls for one member, that account could neither leave the group nor be deleted: "operation_bytes is 122588".
- After 3,600 adds, a promotion and a concurrent change, every `sync` of that account failed with the same error, and its mailbox stopped.

**Causes.** Each add gives another grant, on purpose. An operation named all of its author's grants, and a removal listed all that it ends,
so another account decided their size. The new admin had to merge two heads with a no-op, and that draft's refusal failed the step that had
stored the envelopes.

**Fix.**

- An authorization names at most 32 grants of a role. One suffices; the first 16 survive the removal of their authors, and the last 16 a
  concurrent removal of the account.
- A removal ends at most 1,000 grants of a role and account. Further removals precede it and end the latest grants, so the account keeps its
  role and rank until the last one. They share an ID, and are cancelled together.
- All drafts that a step creates go through `add_automatic_draft`, where only a failure of the store is an error. I considered a savepoint to
  undo a draft that is refused halfway. Its earlier operations (a claim, merging no-ops) are valid by themselves, so they are uploaded instead.

No merge rule changed, so every version evaluates these operations alike.

**Tests.** `repeated_grants.rs`, `admin_with_thousands_of_grants_merges_concurrent_changes` and
`refused_automatic_draft_does_not_fail_its_transaction`.

**Cost.** With more than 32 grants, an operation is voided if all named ones are cut off, although an unnamed one is not. Its author is told.
