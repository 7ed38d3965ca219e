# Twelve group messages filled every disk

An independent model tester sent 12 messages of 96 KiB to 600 offline devices, with default settings and disks of 600 MiB. All were
acknowledged. The next checkpoints took each disk to 0 bytes, and trims freed nothing. With `value_placement = "inline"` and 1 GiB of
memory, the same sends aborted all three nodes, again at every start.

## Cause

A body is in the WAL and in memory once, but a checkpoint writes it once per device. Admission saw only the present free space. A
checkpoint that did not fit then held the only store-write thread forever. With inline values, the whole batch was also copied in memory.

## Fix

- Each mailbox counts its copies that are neither stored nor trimmed. The disk level, the catch-up's headroom and the spare bytes that
  the controller sees all subtract them, in every round. A write in progress counts once, although the readings include part of it.
- A checkpoint that does not fit stays in memory, where trims shrink it. Applying is not paused meanwhile, since it delivers those trims.
- Sends that are not applied yet count with 16 devices per recipient, for 500 ms. Once they reach the headroom, group sends are deferred.
- A batch that would give fjall more than 64 MiB, or a quarter of the free space, uses the value log under any placement.

Nothing is refused while applying, so replicas with different disks cannot diverge.

The first version refused a send whose own estimate did not fit, unless it was the first of its window. An independent model tester showed that
ordinary traffic then always came first: 96 KiB to 700 accounts was refused 120 times in 60 s on empty disks of 1 GiB. A send's own size no longer counts,
and large sends are counted apart from small ones (`send_above_the_headroom_and_small_sends_do_not_displace_each_other`).

## Tests

`full_disk::group_messages_whose_copies_exceed_the_disks_are_refused_until_the_trims`, `oversized_batch_bypasses_the_engine_with_any_placement`,
and the counts in `ruvo-shard/src/tests/unstored_bytes.rs`. 400 relay simulator seeds passed.

## Costs

- 32 bytes more per cached mailbox. A trim reads at most as many remaining envelopes as it trims, and otherwise keeps an overestimate.
- A node admits group sends of either size at about twice its headroom per second, by the worst case of 16 devices.
- One send always passes while the disk is normal, and nodes do not count each other's sends in flight. So the copies can still exceed
  the disk. The shard then refuses sends until trims, [expiry](waiting-checkpoint-held-deletions.md) or a larger disk make room.
