# Removal in two steps

## Problem

A removal's cutoff was what its author had applied. An admin that had not synced hid acknowledged messages for everyone.

## Candidates

`crates/ruvo-history/tests/model/removal_rules.rs` enumerates the 126 traces of one removal and one message, honest or
backdated. It was written after the two steps were implemented, so it confirms the choice. It also replays each trace in the
engine. It has no gaps, restores or concurrent removals, which the random model and the device simulator cover.

| Rule | Traces that hide an earlier message | Traces that show a later one |
|---|---|---|
| What the admin had applied | 12 | 0 |
| The authors' timestamps | 3 | 5 |
| Times of acceptance, with equal clocks | 0 | 0 |
| The same, with shards' clocks 1 or 7 steps apart | 12 | 0 or 10 |
| A member that displayed the message extends the cutoff | 12, until the extension arrives | 0 |
| Two steps (chosen) | 0 | 0 |

Times of acceptance would also need the relay's signature to survive sync. Two steps need no clock and no change of the relay.
They cost a second operation and a check of the mailbox, and the rules became longer, not shorter.

## What failed

- A confirmation with a gap spared messages by timestamp, but still voided adds, because views read only payloads. The
  removal of a blocked admin thus removed a member that it had added. Such a confirmation now waits for a member's answer.
  Never confirming with a gap would let a blocked account write forever.
- The first migration left out the messages of an account whose add was voided. The rule for missed adds restores them.
