# Logged groups on devices

**Problem.** Unordered membership lost messages under concurrent adds, leaked them to removed members, voided acknowledged ones, and reordered held ones.
[Logged groups](../docs/logged-groups.md) replace it. They are switched off by `CREATES_LOGGED_GROUPS` until the first list below is done.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How an operation names a version | The entry's hash in the existing `audience`, with an empty `authorization` | A version field. A fetch goes to the head anyway, and the hash tells branches apart |
| How the history knows members | `Membership` delegates about ten methods to a `GroupLog` | A second engine. Sync, gaps and pruning need only those methods |
| When an operation gets its audience | One operation at a time, directly before sealing | Addressing all pending ones after each change, as the old groups do. Those behind an intent have no valid version yet |
| Where an intent waits | In the history, with a row in the outbox | As a pending operation. Records are never removed, so each change would cost more than the last |
| Who supplies a new member's state | The adding device, then admins, then any member | Only admins. In seed 264 the only admin had just joined and lacked it too, so the gap never closed |
| An adder with a gap | It repeats nothing, and the new member shows a gap | Repeating what it has, which can reveal an overwritten value |
| A refused operation of a former member | A hole | Dropping it, which is a silent loss if it was genuine |
| A send during an outage of the group's shard | It waits | Failing it after a timeout. That is kept for lost entries, which may never return |
| A restored outbox | The backup's members that remain | A hold. The old groups keep `restored_outbox` until they are imported: without it their oracle would need an exemption |

The simulator found one bug of the store. An intent's row first had the handle -1, and the outbox's trigger then deleted the second copy of header 1.

## Results

The scans used `--group-logs`. A later commit can change what a seed does.

| Seeds | Options | Failed |
|---|---|---|
| 500 from 100 and 1000 | Without relay restores; 200 of them with all features and churn | 6, all fixed or now specified |
| 500 from 2000 | Without relay restores | 1, since fixed: a former member could not supply what damage had removed |
| 150 from 3000 | All features but relay restores | 0 |
| 150 from 4000 | Departures and churn | 0 |
| 100 from 5000 | Only membership, links and relay restores | 2, open: 5012 is a fork (step 1), and 5064 is step 4 |

In a group of three, one `ruvo device` process that adds or removes a member took 25.5 ms of CPU time after about 40 changes, and 26.6 ms after about 400. Without a log it
took 31.6 and 67.1 ms. These are medians of 40 alternating runs of a development build, on a loaded machine. Large groups were not measured.

## Before new groups use it

1. **Forks.** A device whose log differs from the relay's fetches it again every 10 s, and sends to its own branch or fails. Find the first different entry from version 0, rebuild the state by
   replaying the stored entries, and keep the old effects as a branch in `GroupLog`, which resolves the views that name it. Send a branch's signed entries in each sync answer, through the
   last version at which the requester was a member. Withhold operations from the accounts that a lost entry removed. Queue those removals again on admins' devices, and other lost
   changes on their author's. Treat a repair that fails with `PERMISSION_DENIED` in the same way.
2. **Lost entries that no device has, or that their holders do not notice.** A device compares its logs only when its own home shard has lost data. Let a device that lacks entries ask the
   members, and let an admin append an empty update after the timeout. Send `ResendGroupHead` for a removed author whose envelope arrives.
3. **The oracle for relay restores.** It expects holds after a lost removal. State the accepted cost instead: a removal binds again once a device that has it has connected. Then drop `--without relay-restore`.
4. **State that nobody can supply.** If an adder with a gap leaves and no earlier member remains, the new members keep their gap for good, and so repeat nothing for later ones.
   Let them repeat the values that they have without the marker, and let a former member answer that there was no state.
5. **Members of version 0.2.0** show a logged group as a gap. Refuse that version, or announce support in the device list.
6. **Blocks.** A blocked admin's add shows the group. Hide it until the unblock.
7. **The existing tests.** With `RUVO_GROUP_LOGS=1`, 31 of 129 selected device tests failed. Most expect holds, voiding or supplements, and must create old groups explicitly.
   These expect behavior that has changed, and need a decision:

| Test | With a log |
|---|---|
| `message_written_offline_does_not_reach_a_member_that_was_removed_meanwhile` | A message that precedes its device's pending removal reaches that member |
| Two in `backfills.rs`, and probably `lost_sends_before_an_acknowledged_one_leave_no_hole` | A group cannot be created while its shard is down. Choosing an ID on the creator's home shard would avoid that, for about 4,096 hashes |
| `account_that_never_existed_does_not_succeed_the_last_admin` | That account stays an ordinary member |
| `notice_has_no_effect_while_the_relay_has_the_account` | The relay refuses the repair of that entry, which step 1 covers |

## After that

- Import the old groups, and delete holds, supplements, witnesses, change tags and voiding.
- Append an entry after a revocation, so that the log shows it. Until then only the relay refuses the revoked key.
- An operation lists the previous counter of each new member, so
  after thousands of adds one with nearly 96 KiB of content fails with `members_changed`.
- A former member can keep a hole open with a no-op, which needs no right. That stops an admin's repeats of state too.
- `flush` waits for a change's acknowledgement instead of its acceptance. A process reads a group's whole log once, and copies its index for each entry.
- An edit from a restored backup misses the members that only an unknown first copy of its message reached.
