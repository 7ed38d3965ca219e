# A disk image of a lost history won a recovery

Relay seeds found it, and the oracle then excused it. All voters reboot with old disks, and resume in the same epoch with terms below those that
they have forgotten. Later one node gets an image from the lost history. Its log has the highest term, so it replaced the sends that had been
acknowledged since, although only one disk was at fault.

## Fix

The evidence was in the [claims](fence-by-claims.md). A replica that resumes with a rebooted majority has an answer from every voter, each of which
has stored its claim and has a term below its fence. It now keeps that claim and fence, and sends them with each survey message. A disk that had an
earlier claim when it was opened cannot descend from the one that answered. If it has entries above that fence all the same, they are from another
history, and an earlier one. Its replica stores their terms, and ranks them just below the fence. The existing proof then starts an epoch, and the
image's state goes to a `superseded-shard-*` file.

The rule applies only to a disk that its sync counter or a peer has shown to be outdated, so a mistake about the claims cannot demote a current disk.

| Option | Verdict, on paper |
|---|---|
| Ignore the log of every fenced disk | It discards the only copy if the other disks are older still. `outdated_disk_of_the_same_history_keeps_the_only_copy_of_its_entries` guards that |
| Compare the logs for a committed entry that the image lacks | The image has usually compacted that index, and a fork alone does not show which side is later |
| A configuration version from the clock at each resumption | Former voters on old disks would outrank the current ones, and remove them |

## Test

`disk_image_of_a_lost_history_does_not_win_a_recovery` was an expected failure. It now also covers a longer, compacted lost log, and an image that
returns beside running voters, with and without a reboot.

## Cost and limits

About 16 bytes in each WAL update of a replica after its first power loss. Earlier releases ignore the field and the message.

Claims come from the wall clock, so the rule does nothing if the clock was set back with the disks. Nor does it if the rollback involved no reboot, since
no survey ran, or if the image's node restarts between learning the later claim and getting that message. Terms then decide, as before.
