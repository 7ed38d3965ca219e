# A snapshot's message followed later ones

| | |
|---|---|
| Found by | The device simulator, with seeds 99005463 and 99005560 at d12afeef |
| Symptom | `display_order`, on every device and for good |
| Cause | A snapshot with a pending message was restored in place, and a restore of the relay had taken the [evidence of that](limits-of-evidence.md#a-restore-in-place-during-a-new-epoch). The device sent the message as a new one, so it followed those that the discarded store had sent after it. A first copy would have given it its position, but both seeds had cancelled the message. A block or an expiry that takes the first copy has the same effect |
| Test | `message_from_a_snapshot_precedes_later_ones_although_a_new_epoch_hides_the_restore`, which is expected to fail. The oracle has no exemption, so about one seed in 10,000 reports it |

## An attempt that was reverted

After a loss on the relay, c77d5868 gave each unsealed message of an earlier process the minimum timestamp of a restored copy: its time of creation. It still went to the current members.
The test passed, as did both seeds, with the same trace up to the sync that had failed, and 12,500 new seeds had no `display_order`.

The device cannot tell such an outbox from that of any app that was closed during the loss, and an independent model tester found two regressions in that usual case:

- A member that was added between a message's creation and its release never got it, and showed no gap. Supplements compare the add with the display timestamp.
- The message appeared above all that were sent since its creation, and at its upload on a device of version 0.1.0.

I had foreseen both, and wrongly took them for costs within the promises. `offline_message_follows_earlier_uploads_after_a_new_epoch` now guards against the second, and thus their common cause.

A reader could correct the order only by the times in the operations' IDs, which are from the author's clock. That is a new merge rule, and would reorder stored histories.

| Rejected on paper | Why |
|---|---|
| Excuse a message that had failed before the later one was created | The test has the same order without a failure |
| Detect the restore when an own operation of an unknown incarnation arrives | Seed 99005560 seals the message before that |
| Treat every new epoch as a restore | It fixes the recipients too, which once [hid messages from new members](device-simulator.md#faults-that-it-found-after-those-fixes) |
