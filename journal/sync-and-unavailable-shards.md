# `sync` timed out while another account's shard was down

**Found by** independent model testers. After a revocation, every `sync` timed out until a correspondent's shard returned. That was a regression of the
[key cutoffs](revoked-key-with-a-member.md), but a sync answer, a delivery receipt or a lookup for such an account did the same, and a lookup also to `flush`.

**Cause.** Both calls waited for every request, and `sync` for the completion of every send, whether or not an operation depended on it.

**Fix.** They end without that work if the own shard has accepted every send, every own operation is acknowledged or held, and the rest is 5 s old. Each
unanswered request must be for another account's list or prekeys, and be refused with `UNAVAILABLE`. The relay completes the sends by itself, and the next session repeats the requests.

| Rejected | Why |
|---|---|
| Not waiting for such work at all | A sync answer would not be in the peer's mailbox when `sync` returns, even on a healthy relay |
| A timeout since the last progress | Other traffic of a connected client would restart it |
| The same for `delete_account` and a device that revokes itself | No later session continues their work, and a missing list can hide a group |

Another tester then filled the window for sync messages with one answer of 21 MB to an unavailable account. `sync` still timed out, and other requesters got no answer.
An answer now pauses at 4 MiB of incomplete sends to its account, which is also the limit on the unaccepted ones.

**Tests.** `unavailable_shards` in the device tests.

**Cost.** Each new session waits those 5 s again, so a shorter timeout still fails. So does a device whose window for sync messages is full of such sends, which takes large answers to four accounts.
