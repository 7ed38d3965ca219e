# A device's growth against its targets

[device-growth](device-growth.md) left three quadratic costs, and figures from a development build. [device-performance.md](../docs/device-performance.md#growth) has the method and all calls.
Ratios are CPU time at ten times the size, for 10,000 contacts and for 5,000 groups. The machine was saturated: of two runs with groups, one had ratios of
up to 2.6 for calls that read one row. Old and new builds ran one after the other, once, not alternately.

## Targets

| Target | Measured | What stands in the way |
|---|---|---|
| No revocation discards an only copy | Met, also after an [offline pruning](only-copy-of-the-history.md#a-pruning-that-is-offline) | A pruning that completes within the revocation's last round trips |
| A wrong clock loses no message | [Met](disappearing-messages.md) | |
| Revocation with a long device list | Met after 2,060 recoveries | |
| A restore repeats a deletion as a suspension; a late correspondent has a gap; a gap's end has an event; a removal in a group of three is sent | Met by their reproductions | |
| A call about one item: 2 | Most up to 1.8. Connected `sync` 0.9 and 1.3, which was 3.9. One answer among 10,000 open gaps 1.1 to 2.0 | |
| | `get_conversation` 2.3 and 1.5, `create_group` 2.4 and 0.4, `enable_backup` 0.7 and 2.7 | Not profiled. The first two were 1.6 and 0.7 in another run with contacts, and the third is one call |
| | **`create_group` and `flush` 3.5** and 1.0 | The recovery record is one sealed value of 180 kB, which each change of members downloads. A conditional read needs a change of the relay |
| | **A read of an unknown conversation among open gaps 5.9**, at 1.8 ms | Only a hash links a direct conversation to its account, and `gaps` has no such column |
| | **`back_up` of one message 11.9 and 4.9** | It examines every conversation. Not attempted |
| | **`revoke_device` 12.6 and 7.5** (9.7, and 11.4 and 15.0, in other runs) | It is linear by design: it signs a cutoff per conversation, and sends it to each correspondent, at 0.5 ms per contact. A root hash in the device list would make the call constant, but is a new format of cutoffs |
| A recovery: 12 | 8.5 and 9.0 (11.3 in the other run with groups) | |
| A return after expiry: 12 | **12.7** and 8.4 | Its answers take 1.0 ms each with 1,000 contacts and 1.4 ms with 10,000. The cause is not profiled |
| Edits and writes: 2 | Up to 1.1. Ten times the writes leave 1.5 times the store after a pruning | |
| About one receipt per account, and one digest per device | See [receipts-and-audits](receipts-and-audits.md). Not measured again | |
| Upload of 5,000 offline groups | 11 s of CPU time, ratio 10.2. **140 s with the default rate limits** | A creation counts as 12 requests, and the wait for its delivery as one. The burst is 50,000, and the rate 100 a second |
| Erasure of 100,000 messages blocks no other call | Another thread waits 13 to 20 ms, and at most 53 ms for an expiry and **633 ms** for a deletion | A deletion's first transaction reads every header. The erasing call itself still takes 2.2 to 3.6 s, in row updates and header reads without a dominant part |

## What each change gained

| Change | Before | After |
|---|---|---|
| A pass over the outbox stops after 128 waiting conversations, with indexes of the outbox and a larger cache of memberships | 19.7 ms per group with 1,000, ratio 30 | 10.7 ms with 2,000, ratio 10.4 |
| The session sends two group changes at a time, and a waiting intent counts 16 times in that window | 10.7 ms | 2.3 ms with 5,000 |
| The review of many gaps is postponed | 302 to 341 ms for one answer | 9 to 12 ms |
| No review without a gap | 9.4 ms for a connection's first `sync` | 1.0 ms |
| Erasure in transactions of 1,024 | Others wait for all of it | As above |

Not timed by themselves: the cursor of the signing of cutoffs, reading due peers one at a time, and two savings of requests during an upload of groups.

## Wrong guesses

- The first window left 10 ms per group. The relay takes two changes per account and refused the other 126, so each answer caused a whole pass. The profile was flat, and only the relay's code showed that.
- The first postponement had no effect in the benchmark. An answer that arrived before a session's first run marked the last review as interrupted. Its unit test had delivered the answer afterwards.
- The extra requests during an upload of groups seemed to exhaust the rate limit. The weight of the entries does that alone.
