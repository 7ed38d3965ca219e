# The positions of restored copies

## The cost of first copies

**Found by** an independent model tester. A backup with 30,000 pending messages was restored after its original had sent them. `sync --timeout 5s` used 72 to 75 s of CPU
and applied 1,093 of their first copies.

**Cause.** A restored copy without a first copy follows its predecessor, and its position is stored. Each page of first copies thus moved all later copies, and one step applied
many pages. A profile showed a second cause: SQLite compiled the query of the dot index again at each call, since it plans with the values of bare parameters. That was half of the time.

**Fix.** The device moves the copies once per step, before the app or a commit can see them. A slower device finds more pages waiting. The positions are the same as before.

| Development build, 30,000 messages, a loaded machine, one run each | CPU of the `sync` that applies all first copies |
|---|---|
| Once per step | 34.8 s |
| And without the repeated compilation | 16.5 s |

**Test.** `pages_of_first_copies_that_arrive_together_move_each_restored_copy_once`. It counted 15,754 changed rows before, and allows 2,000.

**What remains.** Each step still moves the whole rest, which takes a second or two at that size. Pages that arrive slowly enough get a step each, so the engine's test for linear work still fails.

| Rejected on paper | Why |
|---|---|
| Move the copies when the app reads | An app that follows events reads after every step, and a read would have to write |
| Move them when the answer ends | Until then, the rest would show before its predecessors |
| Put the rest at its own upload time | It would follow what the original sent later, and stored histories would change |

## A backup that is restored twice

**Found by** the device simulator. Two restores give the same operations different minimum timestamps. A reader that has only the first message of the later estimate, and only the
second of the earlier one, shows them in the wrong order. It also shows a gap, and the missing copies correct the order.

**Cause.** After a restore in place, the minimum is the operation's time of creation, which each restore estimates from the clocks. After a restore into another directory, it is the time of
the backup's last sync.

**Attempt.** Two restores agree only if the minimum depends on the backup alone, and a rule for readers would reorder stored histories. I removed the estimate, so that every restore uses the last sync.
`write_in_the_backup_of_a_restored_device_replaces_an_earlier_one_that_it_lacks` then failed: the device kept "old" in place of its newer write, for good. That is worse than an order during a gap, so I undid it. 600 seeds of the device simulator did not show that loss.
