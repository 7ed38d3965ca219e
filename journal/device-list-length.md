# A full device list refused every repair

**Problem.** After 2,048 entries an account could never link, revoke or replace its recovery key. A thief could fill the list.
The limit existed because the relay and the device rewrote, fetched and verified the whole list for each change.

| Option | Result |
|---|---|
| Exempt revocations from the limit | Rejected on paper. Links and recoveries would still fail, and the cost would still grow |
| Replace old entries by a signed checkpoint | Rejected on paper. The account ID is the first entry's hash, and old operations need the keys of revoked devices |
| Keep the chain, and read only its end | Chosen |

| Step | Before | Now |
|---|---|---|
| The relay's append, from feature version 4 | Read and wrote all entries, and charged the rate limit for them | Reads a summary of the active devices, up to 64 entries and one key of an index |
| A device's change | Fetched and verified all entries three or more times, and rewrote them | Fetches from its last entry, and stores one row |
| A recovery | Verified every signature twice | Verifies from the recovery key's last entry, which covers the earlier ones by hash |

A device of 0.2.0 refuses entry 2,049, and would refuse a whole answer with it. So a page ends at a multiple of 2,048, and that device keeps the first page.

## What remains

- A device parses a stored list once per process, without verifying signatures, and copies its devices for each change. Both are linear.
- A device that does not know an account fetches and verifies its whole list once.
- All devices of an account share its rate limit, so a thief can delay a revocation by exhausting that.
