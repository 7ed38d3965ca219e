# `trace-message` called an expired envelope acknowledged

An independent model tester let a message expire and then connected its recipient. The trace changed from "expired" to "acknowledged
by the device", since a resync trims past the gap. By reading, a lost envelope also took the state of the one that reused its sequence.

Each step now remembers its retention period and its epoch. A trimmed envelope is "acknowledged" only while its period has not expired,
and otherwise "acknowledged or expired". The shard keeps nothing that could tell those apart. After a new epoch the state is unknown.

Test: `expired_envelope_is_not_traced_as_acknowledged_after_the_resync`. Cost: 16 more bytes for each remembered step.
