# A naive model of the merge rules

## Problem

The engine is incremental: it resolves one subject at a time, caches membership and rescans after a removal. Its own tests
show that devices agree with each other, which they would also do on a wrong answer.

## Choice

`crates/ruvo-history/tests/model` has a stateless function from a set of operations to what a device shows, by plain
recursion. It was written from the design, `docs/history.md`, `operation.proto` and the public signatures, without reading
the engine. It takes the hashes and the test of well-formedness from the crate, so it does not check those. It does not
cover pending operations or which control operations sync serves.

Histories come from real devices that act on random subsets of the operations, plus operations with altered fields.
Operations built at random would almost all be unauthorized. A seed loop with a greedy reduction replaced proptest,
because operations name each other by hash: the useful reduction removes an operation after generation.

## Where the design was not enough

The design gives messages, edits, deletes, read markers and registers. `docs/history.md` had to supply:

- which roles each action needs, that voiding is transitive, and that a voided removal still ends its grants;
- what "merge by union" means: an operation survives if any removal spares it;
- which hash decides an equivocation, and that dots are compared before identities;
- a cycle of superseding edits, an operation without its content, and when an edit stops waiting for its target;
- who may write conversation state, and the definitions of `buffered_count` and `has_gap`.

It contradicts the design in three points, in which the model follows `docs/history.md`:

| Design | `docs/history.md` |
|---|---|
| Of two operations with one identity or dot, the lower hash wins | Deletes, read markers and membership operations never lose, and identities conflict only within a subject |
| Copies have one identity and one content hash | Copies have equal payloads |
| A removal voids everything beyond its version vector | It spares earlier messages that were not addressed to its author, and an account's own leaving is ignored once another account removed it |

## Results

There was one difference in 1,500 seeds per test. A delete whose target is a no-op of the control lane stays buffered in
the engine, while the page said that any no-op ends the wait. Only a forger can produce it. The page was corrected, and 8,000
seeds per test then showed no difference.

The comparison can fail. Each of these changes to the model, alone, fails at the default of 200 seeds:

| Change | Failing tests, of 9 |
|---|---|
| A cutoff excludes its own counter | 5 |
| Cutoffs merge by intersection | 3 |
| Leaving counts beside a removal by another account | 3 |
| A removal spares no message outside its author's audience | 1 |
| Voiding is not transitive | 3 |
| An invalid removal ends a grant | 2 |
| Any member may change members | 4 |
| `supersedes` is ignored | 3 |
| The last copy represents a message | 4 |
| The higher payload hash wins | 4 |
| Any account may edit or delete | 4 |
| A delete or read marker can lose an equivocation | 3 |

## The membership rules, rewritten

With [admin ranks](admin-ranks.md), the engine's author also changed the model, so it no longer checked the page.
`membership.rs` was written again from `docs/history.md` and `operation.proto`, without reading the engine's rules or the
old file's function bodies. It agreed with the engine at the first run, and on 6,000 seeds per test. The gap rule in
`reference.rs` was read against the page, not rewritten. The page lacked a definition of a former member, and the roles
that the private lane requires.

That agreement proved less than it seemed: five of ten wrong models also agreed at the default of 200 seeds. Devices
rarely create an operation on which those rules differ, and most random alterations are invalid. `graph_generator.rs`
therefore builds graphs of 20 membership operations that name real grants. The engine agrees on 10,000 of them.

| Change to the model | Failing tests, of the earlier 10 | The graph test fails |
|---|---|---|
| One named admin grant suffices to outrank | 0 | Yes |
| Removing a member needs no rank | 0 | Yes |
| It also needs rank over grants that an ancestor removed | 4 | No |
| A removed admin's operations stay in force | 1 | Yes |
| Being in force is not transitive | 0 | Yes |
| An operation in force must be an ancestor of all removals | 2 | No |
| One own removal suffices to spare a membership operation | 2 | Yes |
| Own removals still count after others ended the admin grants | 0 | Yes |
| They stop counting after others ended one of those grants | 0 | Yes |
| Cutoffs merge by intersection | 4 | Yes |

The design still says that two admins can remove each other. The model follows `docs/history.md`.
