# An answer that was given too early kept a hold

| | |
|---|---|
| Found by | An intermittent test: `recovered_device_with_a_reused_index_talks_to_its_contacts_and_gets_the_lost_devices_messages` failed in 2 of 60 runs. An earlier directed test had shown the same hold, and had been changed to avoid it |
| Symptom | After a relay restore, a recovered device's message stayed held with `membership_gap`, although all members had synced |
| Cause | A member can confirm a group's members only once the others have answered its own requests. If it answered before that, it repeated the answer only when its last gap closed. One absent device keeps a gap open, so the requester waited for its daily retry |
| Fix | A responder stores what each answer confirmed about each group, in `group_answers`. When it can confirm more, it starts another exchange. A requester whose only gap is a block no longer states that it has no gap, because a block holds groups too |
| Test | `member_repeats_its_answer_once_it_can_confirm_the_members` forces the order of the answers. It fails without the fix. The intermittent test then passed 60 of 60 runs |
| Cost | One table in store format 7, and one more exchange for each answer that was given too early |

The forked device list of the intermittent test was a wrong guess at the cause: the directed test has none. No failing run of the
intermittent test was traced, so the link between the two rests on the equal symptom and on the code.

Letting the held device ask again was rejected. It cannot know when the answer would differ, so it would have to poll. And the members may
be offline by the time that the hold starts.
