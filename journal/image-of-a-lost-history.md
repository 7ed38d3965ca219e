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

## An image without a checkpoint

A model's review added cases without a checkpoint, and saw no superseded file, and sometimes no new epoch. A replica stores its commit index only with a later
write, or after 5 ticks. That image had 27 to 40 entries and the commit index 22, which both histories share. So it had no proof for the leader, and its other entries were
overwritten like any uncommitted ones. In 8 of 16 cases the epoch stayed, although one of those entries may have been acknowledged.

The image does show that a majority has forgotten a term. A replica whose last entry is from the lost history therefore now starts an epoch by itself, after a confirmation.
The test requires that in every case, and failed without the change. A file is still written only for entries that the image knows to be committed.

Another review asked whether the demoted terms do harm while the replica catches up, since the present history has entries of those terms too. I found none by reading. The
replica's fence is above all of them, so it helps to commit only with an entry of a later term, which is not demoted. Until it has one it is not intact, and its target guards its votes.

## Cost and limits

About 16 bytes in each WAL update of a replica after its first power loss. Earlier releases ignore the field and the message.

Claims come from the wall clock, so the rule does nothing if the clock was set back with the disks. Nor does it if the rollback involved no reboot, since
no survey ran, or if the image's node restarts between learning the later claim and getting that message. Terms then decide, as before.
