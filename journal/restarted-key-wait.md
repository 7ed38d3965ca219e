# A wait for keys that started again in every step

**Found by** an independent model tester, first as a stall of 23 s under load.

**Symptom.** An admin added an account whose shard was down. The add, and every later operation that shared a recipient, waited for the whole outage.

**Cause.** An add has two audiences. The account had the key of one, which cleared its overdue state in every step, so the wait of 1 s for the other never ended.

**Fix.** An account stays overdue for as long as a request for its device list or prekeys is unanswered.

**Test.** `add_of_an_unavailable_account_that_has_one_of_its_keys_delays_no_other_conversation`.

**Cost.** None.
