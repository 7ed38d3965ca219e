# Wake-ups, blocking, deletion, rate limits and traces on the relay

All of them touch the path of every send, so each had to cost almost nothing when unused. The options were compared on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Where a push token and the blocked accounts live | In the account's record, which an append has already loaded | A record of their own: 40% of envelopes would each cost a store read on the event loop. The price is that each checkpoint rewrites them |
| When a device is offline | Not connected to the leader, or no acknowledgement within 3 s | Connection state alone: a suspended app's socket stays open for up to 10 minutes. The timeout alone: every notification would be 3 s late |
| When a waiting wake-up is cancelled | On a subscription | On login: a notification extension's login would cancel the next notification |
| A second process's access | A login that is not registered and may only peek | A signed request before login, which saves a round trip but verifies signatures outside any rate limit |
| The look-back for a notification's key | 256 envelopes, read by store jobs | A read on the event loop: up to 32 MiB |
| A deleted account | A record without devices, and its device list | Removing both: any old device could register it again, its outbox's accounting would be lost, and an offline recipient could not authenticate its last message |
| Rate limit state | Per node, in memory, before the log | In the shard: exact across replicas, but a refusal would cost a log entry. A client that connects to all three replicas gets three times the limit |
| Following a message | Leaders keep recent steps in a ring buffer, and the current state is read from the mailbox | A trace ID in each stored envelope: 8 bytes each, and it is gone after the trim, which is when a user complains |

The default rate limits protect capacity and do not stop spam: 1,000 recipients per second is 0.2% of the target load. Lower
bursts would refuse the import of a 300,000-message history, and the first message to a group of 5,000, which needs 10,000
requests.

The simulator blocks, deletes and peeks under faults. 2 of its first 1,500 seeds found one fault: a request that was in flight
during a deletion got `DEVICE_REVOKED`. Every request about a deleted account now gets `ACCOUNT_DELETED`. It does not
unblock: a block that a dead connection had submitted may commit after a later unblock, so its model would allow anything.

## Suspension and deletion by the operator

These options were also compared on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Where the state lives | In the account's record, so that snapshots, splits and backups carry it | A list in the cluster map: it would grow with the abusers on every node, and a send's acceptance must depend only on the shard's log |
| How the command learns of the commit | It polls the leader for the random ID of its change | Polling for the state: `resume` after a timed-out `suspend` would succeed at once, and the suspension could commit afterwards. A deferred answer: the admin API has none, and a new leader would lose it |
| A late copy of a change | Ignored, since each change names its predecessor's ID | A counter: a stale read could take another command's increment for its own |
| Envelopes for a suspended account | Kept | Dropped: a mistaken suspension would lose acknowledged messages. Refused: it would tell every correspondent |
| The error code | Final, so that the SDK stops | Retryable: a suspended device would log in every 4 s, and the app would show a timeout |

A push token may have 2 KiB. Web Push sets no limit; reports of other projects have endpoints of over 400 characters, and
raised their limits to 1,024 or 2,048. A node of version 0.1.0 stores a longer token but silently wakes nobody, so the limit follows
the feature version.
