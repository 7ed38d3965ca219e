# An unblock after a relay restore was undone

**Found by** an independent model tester. The relay lost a block, and the device's first command was `unblock`. It succeeded, and 13 of 18 accounts
stayed blocked.

**Cause.** The device repeats a lost block after its login, behind the app's request. The relay took the unblock for a no-op and did not log it,
so the account's other devices repeated the block too. A first `list_blocked_accounts` lacked the block for the same reason.

**Fix.** Both calls wait until the device has repeated its lost blocks. **Cost:** one more round trip for an unblock, and for a listing after a login.

**Test.** `first_call_after_a_relay_restore_follows_the_repetition_of_a_lost_block`.

Another model tester let a block time out on a node of 0.1.0, which reports no changed blocks. The device never learned of it, so the unblock fetched
nothing, and no gap showed. An unblock now always fetches the list first. Only that tester's script shows it, since the suites build no earlier version.

## A returning device missed an unblock

The same tester restored a relay that thereby lost one unblock. A tablet had counted that one, so it took the next for seen, and repeated that block.
The device now stores the accounts of the last 16 unblocks, and counts as seen only what precedes the first difference from the relay's log.
Resetting the count was my first idea, but an old unblock would then cancel a later block that the relay has lost.
Test: `returning_device_sees_an_unblock_at_the_position_of_one_that_the_relay_has_lost`.

## The latest change wins

A third model tester showed that a new unblock of the same account at the same position still counted as seen. And by reading: if the relay had lost a block and its unblock, or the
unblocking device had never seen the block, a device that knew only the block repeated it. A lost unblock alone was never repeated.

**Cause.** A repetition looked like a new block, and nothing ordered changes across a loss.

**Fix.** From feature version 3, the relay dates every `SetBlocked`, also one that changes nothing, and lists the times. A device stores them, and repeats each change that is later than
the relay's, with its original time. The relay applies a repetition only if it is the latest for that account. So the order in which devices return does not matter, and no device needs to
have noticed the loss. A block without a time is handled as before.

| Rejected on paper | Why |
|---|---|
| The device repeats its recent unblocks, without times | It would end a deliberate new block, which is the worse error |
| The log of unblocks gets those that change nothing | Every repeated `unblock` would open a gap on all devices. The times are a separate list |
| An unblock names the block that it ends | It needs no clock, but the tester's new unblock ends the restored block, and the lost one would win |
| Blocks become operations of the account | Earlier versions ignore them, and it is a redesign |

**Tests.** `returning_device_sees_an_unblock_that_repeats_one_that_the_relay_has_lost`, `unblock_stays_in_effect_after_the_relay_has_lost_it_with_its_block`,
`latest_change_wins_in_whichever_order_devices_return_after_a_relay_restore`, `repeated_change_of_a_block_applies_only_if_it_is_the_latest`.

A model tester then showed that a full list refused a repeated block that preceded the unblock which had made room for it. Blocks now wait for the answers to the unblocks:
`lost_unblock_makes_room_for_a_lost_block_in_a_full_list`.

**Cost.** The list, which each login fetches, grows by 27 bytes for each blocked account and for up to 256 unblocked ones.

**Limits.** A device of an earlier version repeats a block as a new one. If the restored relay's clock is behind the time of a lost change, that change beats a contrary new one, unless a device had
already repeated it.
