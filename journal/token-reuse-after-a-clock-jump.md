# A token that was used before the upgrade works again after a jump of all clocks

**Found by** a model's review. It is open, and cannot be fixed once the jump has happened.

With feature version 1, a token's record is deleted when the shard's time passes the token's expiry. After a jump and its correction, the store
is the same whether that token was used or not, and a token has an expiry but no time of issue. So a shard must treat alike a used token, an
unused one and a new one with the same expiry.

As two executions on 0.1.0: a backend issues the tokens A and B with one expiry, an account signs up with A in the first and with B in the second, and all clocks
jump. An account's record does not name its token, and the log is released, so every node has the same state in both. After the upgrade, a sign-up with A must
fail in the first and succeed in the second. Only the device that used the token knows which, and it need not return. Anything that this version records comes too late.

| Option | Why not |
|---|---|
| Refuse every token that expires before the highest time that the shard has seen | After a jump of a year, nobody signs up for a year. That was [the original bug](wrong-clocks.md) |
| Keep the records on upgraded nodes | A replica of 0.1.0 deletes them, and replicas would then answer one entry differently |
| Log an unlimited expiry before the upgrade is finalized | It covers only redemptions through upgraded nodes, and disables the check that stops a slow node from redeeming a token whose record has expired |

None was built. The second use is recorded for good, so each such token creates at most one more account.
