# A lost read marker left no gap

| | |
|---|---|
| Found by | The device simulator, with seed 99013988 at d12afeef |
| Symptom | `lost_read_marker`: a device showed read messages as unread, without `has_private_gap` |
| Cause | It could not decrypt the marker of another own device, which was then restored from an earlier backup. That device ended its recovery, and recorded that it had lost private operations. Its next answer reported no open gap, and so closed the gap of the undecryptable messages. Only the gap of the whole account inherited the losses that an answer reports |
| Fix | A gap in one own device's operations inherits what all answers that close it report as lost. That includes unrecoverable conversations, whose loss was silent in the same way |
| Tests | `undecryptable_read_marker_stays_a_private_gap_if_its_restored_device_lost_it` and `undecryptable_note_stays_a_gap_if_its_restored_device_lost_it`. The seed has the same trace as before up to the sync that failed, and passes |
| Cost | The device cannot know what it failed to decrypt. It inherits the losses even if those messages were other ones, and then shows the same gaps as the devices that answered |
