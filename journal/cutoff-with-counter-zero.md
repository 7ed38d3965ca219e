# One operation with a cutoff of 0 stopped a mailbox

**Found by** an independent model tester, with a modified client.

**How it showed.** A stranger sent one group operation with a complete cutoff that had counter 0. Every later `sync` of the recipient
failed with "field ranges is invalid", and nothing more arrived.

**Cause.** The dot entered a stream's reported counters as the range 0..=0, which the stored form cannot have. The next load failed,
the step was rolled back, and the relay delivered the envelope again.

**Fix.** `VersionVector::insert_dot` ignores counter 0, which names no operation. Stricter decoding would have refused headers that
devices have already stored.

**Tests.** `cutoff_with_counter_zero_does_not_stop_the_mailbox`. The earlier fuzzers stopped at decoding and `apply`, so
`random_operations_do_not_stop_the_mailbox` now gives a whole device well-formed operations with extreme fields, between changes of its own,
and acknowledges what it sends. Every step must succeed, the device must become idle, and a later message must arrive.
`RUVO_SEED_COUNT` sets the number of seeds.
