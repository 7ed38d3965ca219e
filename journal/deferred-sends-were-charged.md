# Deferred sends used up the rate limit

An independent model tester queued sends that count 325 MiB while a recipient's shard was down, before `finalize-upgrade`. The account got
`RATE_LIMITED` within 5 s despite its burst of 1 GiB, and 229 of 520 sends still waited 30 s after the outage.

- **Cause:** a send is charged before it is logged, and the shard defers it afterwards. Each retry paid for all recipients' copies again.
- **Fix:** a deferral refunds the copies of the connection's unaccepted sends. The same run then had no `RATE_LIMITED` and no waiting send.
- **Rejected on paper:** a full refund. A deferred send is still replicated, so a device that never confirms its results could fill the log for free.
  Each attempt therefore pays for its own size and one recipient. Sends that time out get no refund, since they may still commit.
- **Test:** `deferred_send_is_not_charged_for_its_recipients`.
- **Cost:** 12 more bytes per send in flight.
