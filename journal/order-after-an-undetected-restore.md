# A snapshot's message followed later ones

| | |
|---|---|
| Found by | The device simulator, with seeds 99005463 and 99005560 at d12afeef |
| Symptom | `display_order`, on every device and for good |
| Cause | A snapshot with a pending message was restored in place, and a restore of the relay had taken the [evidence of that](limits-of-evidence.md#a-restore-in-place-during-a-new-epoch). The device sent the message as a new one, so it followed those that the discarded store had sent after it. A first copy would have given it its position, but both seeds had cancelled the message. A block or an expiry that takes the first copy has the same effect |
| Fix | After a loss on the relay, each unsealed operation of the message lane that an earlier process created gets the minimum timestamp of a restored copy: its time of creation. It still goes to the current members, and is not held for its first copy |
| Test | `message_from_a_snapshot_precedes_later_ones_although_a_new_epoch_hides_the_restore`. Both seeds have the same trace as before up to the sync that failed, and pass |
| Cost | A message that was in the outbox of a closed app during a loss on the relay is displayed where it was written, even if nothing was restored. If its hold is released, it is supplemented only to members that were added before it was written. Version 0.1.0 displays it at its upload. No format or merge rule changes |

| Rejected on paper | Why |
|---|---|
| Excuse a message that had failed before the later one was created | The test has the same order without a failure |
| Detect the restore when an own operation of an unknown incarnation arrives | Seed 99005560 seals the message before that |
| Treat every new epoch as a restore | It fixes the recipients too, which once [hid messages from new members](device-simulator.md#faults-that-it-found-after-those-fixes) |
| Do the same for writes of state | A new member may lack the restored copy that a later write follows, and would keep the overwritten value |
