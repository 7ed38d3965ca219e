# The send path

## SendAck is state, not an event

The first design had one `SendAck` per send. After a failover or a reconnect, a device then needs a second mechanism to
learn which sends completed meanwhile. A cumulative acknowledgement avoids that, but one unavailable destination would
hold back the acknowledgements of all later sends.

`SendAck` therefore carries the last accepted send and the list of accepted sends that are still pending. It is
idempotent, `Welcome` embeds the same message, and the node builds it from replicated state when it writes a frame, so
any number of completions in a round cost one message.

## One way to reach a shard

Sends, trims, forward batches, progress and requests are all commands that a node submits to a shard's leader. Protobuf
concatenation merges them into one log entry without decoding. There is one router, and one rule for loss: when a shard's
leader changes or its connection returns, everything unanswered is sent again, and the shard drops duplicates.

A destination does not answer a batch that leaves a hole. A negative acknowledgement would be faster only when the same
leader dropped a batch, which happens only when its queue is full, and then a pause is what is needed.

## Epochs in forwarding

The design gave each batch both shards' epochs. The destination's is unnecessary: a batch carries the source's logged
progress, and a watermark can be below that only if the destination lost data, so it always adopts it.

A new source epoch starts a new watermark, so operations that were in flight when the source lost data can reach a
mailbox twice; the device drops them by their dots. I first tried to avoid that: a batch named where the earlier epoch
ended, and the new watermark inherited the positions up to there. That was wrong. A replica that survives a lossy recovery
may have an uncommitted tail that the lost replicas had overwritten, so one position can name two different operations
before the epoch ends, and the destination would have dropped the second one silently. A duplicate is the safe failure.

## Reads

Logins and `CaughtUp` use a read index, on any replica. Sending them through the log would have saved a mechanism, but
94,000 logins per second would become WAL writes, and an unauthenticated `GetLinkRecord` could make the node write.

## Single-use tokens

An account's shard follows from its key, so two sign-ups with one token reach different shards. The token is redeemed at
the shard of its own ID, idempotently for one account, before the account is created.

## Decoding in bounded memory

An empty Protobuf message takes 2 bytes on the wire and up to 400 in memory, so a 4 MiB frame could decode to 800 MB.
prost has no limit for that. Large frames are scanned first, and refused above 131,072 nested messages.
