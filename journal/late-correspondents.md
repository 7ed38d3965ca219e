# A recovery closed the gap of a correspondent that it did not know

| | |
|---|---|
| Found by | The device simulator, with seed 101010277, which fails in the same way at d12afeef |
| Symptom | `silent_gap`: both sides of a direct conversation lacked the last messages of a lost device, and showed no gap in it |
| Cause | A restore of the relay had taken those messages, and the recovery record that named the correspondent. The account's remaining device closed its own gap once all known correspondents had answered, which were none. When the other account asked later, it reported no gap, and that closed the other's too. Groups had a rule for this, and direct conversations none |
| Fix | The device remembers a recovery that closed in that way, and the account's other devices inherit that. An earlier operation from a peer that has not answered since makes their conversation unrecoverable, until that peer answers without a gap in this account. Meanwhile, and for a request that names operations which the device lacks, it reports the gap as it would to a known correspondent |
| Test | `message_of_a_lost_store_stays_a_gap_for_a_correspondent_that_the_restored_relay_does_not_know`, for a revoked, a restored and a newly linked device. It also checks that a new conversation has no gap |
| Cost | A late correspondent now gets what a known one gets: if both lack the proof that nothing was lost, their gaps stay, and can hold their groups. One optional field in the stored progress, and one in `ReportedGaps`. An own device of an earlier version ignores it, and still closes the correspondent's gap |

| Rejected on paper | Why |
|---|---|
| Keep the own gap open after every loss on the relay | A new correspondent with a gap of its own would wait for this device, and this device for it, so new conversations would have a gap for good |
| Open the own gap again when a request shows older operations | A request is not signed for the history, so any account could hold the device's groups |

## Two more orders

An independent model tester found two orders that the first fix missed. Both had one cause: the mark depended on the order of events, and on one side.

| Order | Fix | Test |
|---|---|---|
| A newly linked device gets the peer's operations before it inherits the recovery | The inheritance also marks the stored conversations | `device_that_is_linked_after_an_incomplete_recovery_keeps_the_gap_of_a_late_correspondent` |
| A device of the peer never got the conversation, and reports no gap | Each answer tells a correspondent of the incomplete recovery. A peer whose relay has lost envelopes too then marks the conversation, and reports that | `second_device_of_a_late_correspondent_does_not_end_the_gap_of_a_lost_store` |

## What remains

The fix has a regression, which the same tester found. The device reports a gap in its whole account, so the correspondent's gap never closes, even if the lost store wrote nothing. It then also shows
in groups that are created later. About 200 probes had no hold. I kept the fix, because the tester's 21 random runs had 3 silent losses with it and 11 without.
`late_correspondent_has_no_gap_in_a_group_that_follows_the_recovery` is expected to fail.
