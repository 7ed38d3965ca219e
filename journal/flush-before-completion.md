# `flush` returned before a new device had its key

**Found by** an independent model tester, without a fault. The recipient had linked a phone, and the sender flushed two messages and exited.
The phone showed a gap until the sender or the recipient's other device ran again, in 24 of 24 trials.

**Cause.** The relay names an omitted device when a send completes, and `flush` waited only for its acceptance. A single send passed by accident,
because an acceptance alone causes no answer.

**Fix.** After the acceptance, `flush` waits for the completions and the keys that follow, for at most 10 s or half of its remaining time.
I did not wait without a limit: one recipient's unavailable shard would then fail every `flush`.

**Test.** `flush_sends_the_key_of_an_unknown_device_although_an_earlier_send_completes_first`.

**Cost.** While a send to an unavailable shard is pending, `flush` takes up to 10 s longer, and a command of `ruvo device` 2.5 s.
