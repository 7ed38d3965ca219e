# Two devices exchanged answers without end

| | |
|---|---|
| Found by | The device simulator: seed 103003276 exceeded its CPU time |
| Symptom | After a relay restore and a recovery, two connected devices ran a sync exchange every 200 ms |
| Cause | An answer confirms no group while any supplied operation is unverified. In every exchange, the responder had such an operation when it planned its answer, and none 40 ms later. It could then confirm more, and so [started another exchange](unrepeated-answers.md). I did not identify the operation |
| Fix | A device repeats its answer about one group at most 16 times, until the requester starts an exchange itself |
| Test | `repeated_answers_about_a_group_end` runs that seed, which failed without the fix. A change of the SDK's timing can take it off that path |
| Cost | A hold that needs such an answer waits for its daily request, and stays if that answer confirms nothing either |

The fix for late correspondents was a wrong guess: the seed also loops without it.

Two other fixes were rejected by reading. Planning an answer only once nothing is unverified lets one unavailable shard stop every answer. Never
lowering a recorded coverage repeats no answer for a requester's later gap.
