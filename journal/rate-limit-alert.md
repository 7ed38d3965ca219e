# One account's rate limit raised a critical alert

**Found by** an independent model tester, by reading. `RuvoSendsRefused` counted rate-limited sends, and its runbook then advised more nodes.

**Fix.** `ruvo_refused_sends_total` omits them. `ruvo_rate_limited_total` still has them.

**Test.** `rate_limit_is_not_counted_as_a_refusal_of_the_cluster`.
