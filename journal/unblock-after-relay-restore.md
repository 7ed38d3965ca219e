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
A third model tester showed the rest: a new unblock of the same account at the same position still counts as seen. The relay would have to give each entry an identity.

## Open: only another device knows the block

If the relay has lost a block and its unblock, or the unblocking device never saw the block, a device that knows only the block repeats it.
To the unblocking device, that looks exactly like a block that the user made after the restore. The options, on paper:

| Option | Verdict |
|---|---|
| The device repeats its recent unblocks too | It would end a deliberate new block, which is the worse error |
| The relay logs an unblock that changes nothing | Every repeated `unblock` would open a gap on all devices, until that account answers |
| Blocks become operations of the account, with causal metadata | It would work, but earlier versions ignore them, and it is a redesign |

The account stays blocked, `list_blocked_accounts` shows that, and a second unblock fetches what was withheld.
