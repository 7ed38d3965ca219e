# A forced recovery chose between two histories silently

## Problem

A model's review found two cases by reading ([forked-maps.md](forked-maps.md), [changed-tests.md](changed-tests.md)). If a shard split in
an abandoned history, its forced recovery could leave the accounts to that history's child, and the envelopes that the parent had
acknowledged for them were never delivered. And a fork's later split could pass for the parent's own by its version.

## Fix

No further rule on versions can decide this, and both sides may have acknowledged sends. So `recover-shard` refuses, and changes
nothing, if it would leave hashes to a child and either

- the parent's row lacks that split, although one report records a split in both rows, or
- a copy of the parent has another entry at the split's index.

The operator then passes `--keep parent` or `--keep child`. An ordinary restore from before a split meets neither condition.

Comparing the branches of parent and child would be exact, but a waiting replica has not applied the end of its log. Merging the
mailboxes was not attempted: both sides have used the same sequences.

## What remains

The side that is not kept is not delivered. A fork whose log is shorter than the split's index, beside a map that records the split,
is taken for an ancestor.

## Tests

`forced_recovery_is_refused_until_the_operator_selects_a_history` and `child_whose_split_the_row_of_its_parent_lacks_needs_the_operators_choice`.
