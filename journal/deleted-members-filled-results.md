# Deleted members stopped a device's sends during another shard's outage

Found by an independent model tester.

## How it showed

One message waited for an unavailable shard. After 1,000 messages to a group with 20 deleted members, all on available shards, the relay refused
every send of the device.

## Cause

Each send has a result for each deleted recipient. A device confirms results only through its oldest incomplete send, and the relay refuses sends
above 20,000 unconfirmed ones.

## Fix

While 8 accepted sends are unconfirmed, a group's sends omit the members that the device knows as deleted. They are not always omitted, because a
restore of the relay can revert a deletion, and the device would then never reach that member again.

Confirming results beyond a pending send was rejected on paper. It needs a new feature version, and does not help a group that has both a deleted
member and an unavailable one, since those results belong to pending sends.

## Test

`group_sends_omit_a_deleted_member_only_behind_a_pending_send`.

## Cost

A member whose deletion was reverted gets the omitted messages by sync, after the sender's next one. Members that never existed still add results, as
do all deleted members for an earlier SDK.
