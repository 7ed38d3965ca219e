# One bad token dropped a batch, and a retry ignored a revocation

**Found by** a model's review of the relay's code.

**Symptoms.** A gateway that answered 400 for one token lost the other wake-ups of that request, and any device can register such a token.
A wake-up whose request failed was retried although its device had been revoked, or had changed its token, meanwhile.

**Cause.** The queue forgot a batch when it handed it to a request, and a refused batch was the unit of loss.

**Fix.** The queue keeps the current token of each wake-up in flight, and a retry uses it or is dropped. A refused batch is sent again in halves,
until a wake-up is refused alone. The halves precede new batches, which bounds their memory. They cause no pause: one for each would let a few
bad tokens delay all others by seconds.

**Tests.** `token_that_the_gateway_refuses_costs_no_other_wake_up` and `wake_up_that_is_cancelled_in_flight_is_not_retried`. Both were expected failures.

**Cost.** Up to 18 more requests for one bad token in a batch of 500, and 998 if the gateway refuses every wake-up.

**Open.** A crash still drops the queue. The envelopes stay, and the next one wakes the device.
