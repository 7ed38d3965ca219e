# Large groups

**Problem.** In a group of 5,000 accounts with three devices each, every cost of a device grew with the group: a request for each device list and each claim,
all recipients in every send, a new Megolm session after each add, and a sync request to every device after a restore.
[device-performance.md](../docs/device-performance.md#large-groups) has the benchmark and the current figures.

## Each change

The first column is one run before all changes, on 12 reserved cores. Later runs shared their cores, so compare counts and CPU times.

| Change | Call | Before | After |
|---|---|---|---|
| Batches | First send | 9,996 requests, 8.1 s of CPU time | 4 requests, 8.5 s |
| Verification and key exchanges on several threads | First send | All on the connection's thread | 1.5 s there, and 6.1 to 6.5 s on up to 7 others |
| Stored recipient lists | Later send | 120,478 B | 544 B |
| A session that an add extends, with those lists | Send after an add | 7.0 MB, 1.4 s of CPU time | 92 kB, 0.25 s |
| No distant members in the recovery record | The same | 92 kB | 2.4 kB |
| Paced requests to distant members | Restored member's sync | 30,006 requests and sends, 13.1 s of CPU time | 208, 0.48 to 0.67 s |

## Decisions

The alternatives were reasoned, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who forms a batch? | The session. Each request keeps its ID, retry and cancellation, and each shard's part is answered by itself | One answer per batch, which waits for the slowest shard. Batches per shard, for which a device would need the map |
| What does a claim write? | The count of unclaimed keys at the end of the unchanged list | A key per record: 50 times the records, and a migration |
| Where is a list? | In one of 32 slots per device, as a cache that a send fills. The device stores every send in full, and repeats it that way after a miss | In the connection: each command and each wake of a phone would upload it again. A request that stores it: another round trip and state |
| Who expands it? | The node, before the log. Admission, backlogs and forwards need the recipients anyway | The shard, which would save 125 kB of the home shard's log, and give every replica a read |
| What is a delta? | Each send has its differences from the list, until 32 accounts differ | A new stored list per change, which writes 100 kB on each replica for every member that sends |
| An edit of a message from before an add | A new session for the old audience. It costs what the add used to | Sharing the session, whose key the new member has |
| Whom does a restored device ask? | Correspondents and admins at once, and 64 other members per connection and per 10 minutes | Nobody else, which needs a new proof that their gaps are closed |

An extended session would have leaked earlier messages in two places: a device without the key got that of the earliest incomplete send, and a backfill whose key was
discarded supplied all of the session's operations. Both now consider only what was addressed to the account.

## Wrong guesses

- Batches saved no time on loopback. The first send is bound by 30,000 signatures and 15,000 key exchanges.
- After the session and the lists, a send after an add still uploaded 92 kB. It was the recovery record, which listed every member. The first benchmark hid that,
  because its member was connected during the add.
- I answered a send whose list is not cached with an immediate `Retransmit`. A second one makes the device back off, which failed a simulator test of latency.

## Refused appends

A conflict is now found from the group's small record, without its state or its members' heads. Any other refusal counts as 100 requests, so one account gets one per second after
its burst. The effect on the replicas' CPU time was not measured.

## What stands in the way

- **The first send has not been shown to meet 3.5 s.** It took 5.6 to 12.1 s on saturated cores. Its CPU times suggest about 2.5 s with 8 idle ones, and 8 s with one. Measure that, and then try
  verifying signatures in batches.
- **A change of members still grows with the turnover:** 10 ms of CPU time after 100 changes and 18 ms after 1,000, with 0.9 and 5.0 kB uploaded. The bytes fit the recovery record, which lists
  every former member of a small group and is rewritten at each add. The log lists those too.
- A removal costs each sender 6.9 MB, which pairwise keys need.
- A later send takes 25 ms, and 160 ms after opening the store: the device loads every key holder and device list, and stores every recipient.
- A restored account with one device asks all members, in 78 connections. Their gaps could close once a member has completed the group, if the recovery record is complete.
- The requests for a shard that is down leave their batch, and are repeated singly. On a slow link, 3 MB of device lists delay the connection's other traffic.
