# Five checks of the simulator were weaker than their promises

**Found by** models' reviews of earlier changes to the oracle ([changed-tests.md](changed-tests.md), [recovery-review.md](recovery-review.md)).

| Check | Was | Now |
|---|---|---|
| A complete log, before a discard | It compared the replica's term, so an old leader's uncommitted entries counted | The last entry needs the term of the committed one |
| Sends beside a fork | All were optional from the fork's first election until the range had one history | Only those during which a fork's leader ran a round |
| Replicas beside a fork | The oracle followed no move, and checked no leader or deletion | It follows and checks the undamaged voters and their leaders |
| After a lost majority | Any later risk excused every earlier send. Any device list version and `Unauthenticated` passed for the rest of the seed | Only a further lost majority excuses a later send. The version of the first login after the risk is a lower bound |
| The exit of removed nodes | Those without replicas were exempt | None is |

The first version failed 1 of 600 seeds falsely. The oracle took the surviving history's leader for a fork, because its disk had been
damaged, and so missed a move. A leader that a surviving voter follows now counts as one too.

**Tests.** `uncommitted_entries_of_an_earlier_term_do_not_complete_a_log` and `intact_majority_is_followed_and_checked_beside_a_fork`.

**Still weaker than the promise.** A send that overlaps a fork's leadership is optional, since a device does not see which side answered
its forward. Nothing checks that a running controller refuses a rebooted former quorum. Deletions go unchecked during a risk in which some
replica has reported a later configuration than the surviving one.

**An old failure.** Seed 53001489 of an unlanded tree reported a second history. By its log, a former voter was reverted with its sync counter,
and elected a node that had been paused before the move, while the other voters were paused. That is the [known limit](old-disks.md). The oracle
probably missed it because that node still counted as emptied. The seed does not replay, so I added no exemption.
