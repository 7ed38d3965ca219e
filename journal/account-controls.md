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
