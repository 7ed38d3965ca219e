# A snapshot that did not fit suspended its whole node, again and again

| | |
|---|---|
| Found by | An independent model tester, who rebuilt a node with 200 MiB while one shard had 260 MB |
| Symptom | Every 7 s the snapshot filled the disk, which suspended all of the node's replicas and cancelled the transfer. After 4 to 15 rounds one overshot the reserve, and the node stayed full although every mailbox was empty |
| Cause | A snapshot paused only below a quarter of the minimum, but the disk is full at half of it. The leader also kept offering the same old checkpoint |
| Fix | While its shard has a quorum with space, a snapshot pauses at five eighths of the minimum. After 30 s the follower reports itself as suspended, so the leader ends the transfer and then offers its latest checkpoint |
| Test | `snapshot_that_would_fill_the_disk_pauses_and_gives_way_to_a_later_one` |
| Cost | A snapshot that fits only below five eighths of the minimum now waits for trims. One that cannot fit is still repeated, with 30 s between the transfers |

My first version only paused. The disk then never became full, but the node had not rejoined after 120 s, since the leader keeps a stalled snapshot for 300 s.
With both, the tester's script ended healthy, in one run. The disk still became full 4 times; I did not find out which write did that.
