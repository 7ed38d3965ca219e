# A short clock jump stayed in a peer's readings

Relay seed 98005849 at d12afee found it: 3.9 s after all clocks had been corrected, a `Welcome` had a time that was 120 s behind.

## Cause

A node tells its peers at once if a tick finds that its clock was set. In this seed, all clocks jumped and returned within 16 ms, so no tick saw the jump.
A wiped node had just started, and its peers' answers to it carried the wrong time. It kept those until their periodic readings, up to 5 s later.

## Fix

A node that sends a reading with another offset than the announced one now announces its clock at the next tick, whatever the offset is by then.
With only that change, the seed passes. It costs one more reading for each peer after such a jump.

## Test

`reading_from_a_jump_between_two_ticks_is_replaced_at_the_next_tick`.
