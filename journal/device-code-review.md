# A reading of the SDK's code

## Method

The review followed one send from `Client::submit` to a recipient's history, through `ruvo-client`, `ruvo-history`,
`ruvo-session` and `ruvo-ffi`. It then reread each caveat of the device documents, and asked of each rule that clears
`has_gap` what the answering device could lack. That last question found the most. [device-review.md](device-review.md) is
an earlier review, which drove the command line instead.

## Silent gaps and lost operations

Each has a test in `crates/ruvo/tests/device`.

| Fault | Fix |
|---|---|
| A correspondent's answer cleared `has_gap` although a sibling's read marker had expired. The promise check found it | `has_private_gap`. Keeping `has_gap` instead would mark every conversation's messages as incomplete for good after one lost phone |
| Any member's answer cleared the gap in the account's own operations, even if it joined after the missing message, or was no admin of a large group and supplied only its own | Only a supplier that was a member at each of the account's adds counts |
| When that gap closed after a restore, only conversations without another member kept it. A message from before a group's first add was silently lost | The same rule decides which conversations keep it |
| A newly linked device showed no gap where its account had lost operations for good | It inherits the conversations' IDs. A first version sent one flag and let the new device guess them |
| After a new epoch, a device opened gaps only for the members that it knew, and none for a member whose add it had lost too | Such a gap extends to the members that an answer reveals |
| A restored author's answer deleted the gap of an undecryptable message that the restore had lost | It no longer does |
| A former member supplied only its own operations, so a restored author never got back a message whose only copy was there. The gap was explicit | In a small group it also supplies the requester's |
| A device list version that the relay once lacked stayed unavailable for the session. The sender ignored later revocations, and omitted an account that was registered again | New evidence of a version fetches the list again |

The former member came from `RUVO_SEED=9019`, the only failure of seeds 9001 to 9060. Letting a former member supply everything
is simpler, but the request would then show it every member's counters. The request now has the requester's own counters only
while its account has a gap.

## Other faults

| Fault | Fix |
|---|---|
| A group operation that was created after the last failed attempt to connect went out before the mailbox was applied, and so to a removed member | The hold covers the outbox at the login, instead of at the disconnection |
| A blocking device asked the blocked account daily and never answered it, which revealed the block | It fetches the blocked accounts before it starts exchanges, and keeps those requests due. Unblocking thus repairs the gap at once, instead of within a day |
| After a restart, `wait_for_acknowledgement` reported a refused operation as acknowledged | Refusals are a table |
| `flush` returned while operations waited for the send window. An empty receipt was acknowledged before the operation with its effect. An offline client's progress showed an empty outbox | Each checks the outbox |
| A request whose call had timed out was retried, and could undo a later one | It is cancelled |
| After a panic, the next call committed half of the transaction | The panic rolls it back |
| A message that was sent just after a suspension got the relay's time from before it | A jump of the wall clock ends the session |
| An interrupted catch-up kept the keys of applied and deleted messages for up to 28 days | The ratchets' positions are committed with the cursor |
| A binding's cancelled `create_account` erased the recovery key on its thread | The key is erased only by the caller that is still waiting |
| Any account could send a sync request that decoded to 1.5 GB, or 65,000 events in one envelope | Nested messages are counted first, and one error is reported per envelope |

For the blocked account, letting its sync requests through would close both gaps. But the relay cannot tell them from other
Olm messages, and the answer would again show that the device is online.

## Libraries

| Assumption | Result |
|---|---|
| SQLite's `synchronous = FULL` survives a power loss | Not on Apple's systems. `fullfsync` is now on; its effect there is untested |
| `wal_checkpoint(NOOP)` only counts | The bundled SQLite is 3.54.1, and its source has that mode |
| vodozemac's `advance_to` and serialized state keep no earlier key, and `export_at` fails below it | They match its source |
| Olm tolerates the mailbox's losses | Up to 2,000 messages in a chain. Beyond that a message is undecryptable, which starts a new session |
| A stolen device decrypts no recorded ciphertext | Except for an Olm session that started with the fallback key, which the device keeps. That is now a documented weakness |

## Answering again when a gap closes

The [exchange after a gap closes](sync-gaps.md#the-only-copy-is-on-a-new-device) was read separately. It ends, because an
exchange opens no gap, and its test fails when it is disabled. Five rounds deliver the message and ten clear the gaps, as
`docs/device.md` says. Its requesters were one JSON value that each new one rewrote, and are now a table.

Its traffic, in one run each: 68 envelopes instead of 41 in that test, and 432 instead of 180 when a relay with one group of 10
accounts is restored. Recording a requester only while operations are buffered would avoid most of that, but would leave
whatever the responder recovers later to the daily retry.

## Structure

`gaps.rs` had three jobs and `review.rs` two; `gap_view.rs`, `losses.rs` and `holes.rs` now have the others. The binary form of
a dot, the parsing of ID lists and the opening of a snapshot were each written more than once. `Changes::new_operations` had no
reader. The bindings no longer depend on `ruvo-history`.

## Cost

Each pair ran back to back on 8 cores of a 32-vCPU guest, at a load average of 70 to 130 on its other cores. The build before
has the first two fixes only (0a9f3a7).

| Task | Before | After |
|---|---|---|
| Catch-up of 300,000 operations | 4.9, 5.1 and 5.7 s | 4.5, 4.6 and 4.7 s |
| Resuming it | 7.1 s | 4.4 s |
| Catch-up while sending | 6.6, 6.9 and 7.9 s | 7.1, 7.5 and 7.6 s |
| Link to 300,000 messages | 11.4, 11.9 and 12.4 s | 9.7, 10.0 and 11.2 s |

The differences follow the load, and show no cost and no gain. On an idle guest, an earlier build took 3.9 and 4.0 s for the
catch-up, 6.0 to 6.8 s while sending, and 8.3 to 8.8 s for the link.

Resuming is the weak figure. The dots that an answer may leave out are only in memory, so after a restart the device uploads the
applied half again to each sibling whose request was ahead of the backlog. One run with three more offline siblings took 14.9 s
and wrote 612 MiB instead of 330. Storing those dots with the cursor, only while a request is pending, should remove that.

After the last fix, seeds 9001 to 9080 of the randomized test passed.

## Left alone

| Behavior | Reason |
|---|---|
| A blocked account's direct conversation keeps its gap on both sides | It is true on both, and is what an offline correspondent causes. A blocker that writes to the account, or sends it a delivery receipt, still shows that it is online |
| A `create_account` that is cancelled during its last local commit loses the recovery key | uniffi discards that result. Closing the window means storing the key beyond the call |
| A device that is restored while its shard starts a new epoch does not know that it was restored | Treating each new epoch as a restore would leave every account permanent gaps |
| A client that only uploads does not learn of a removal | It would have to download its whole backlog before each send |
| Operations for an account that does not exist are acknowledged | A restored relay's lost accounts look the same, and recover them later. `verify_accounts` and the command line check. [Fixed since](unknown-recipient.md) |
| A restored device tells a correspondent that it has no gap once that account has answered, although a non-admin of a large group supplied none of its operations there | That correspondent's other devices also ask the admins. This was found by reading, and has no test |
| The bindings have an event queue of their own | The SDK's blocks a thread, and theirs must be cancellable |
