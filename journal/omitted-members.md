# A member that the sender did not know missed a message

| | |
|---|---|
| Found by | Independent model testers, and a model's reading |
| Symptom | A member lacked a message that was sent after its add, for good and without a gap. The sender had released a hold, an [answer had overtaken the add](overtaken-answers.md), or the message was withheld for a [removal that never took effect](cancelled-removal.md) |
| Cause | A sealed operation's recipients are final. Holds only made it rarer that the sender's members were outdated |
| Fix | A device that learns of a member whose add precedes one of its messages sends a *supplement*: another copy, with a new dot, the next timestamp and a view that includes the add. It does the same for the shown edit and for a delete |
| Test | The merge tests in `supplements`; `released_message_reaches_a_member_that_its_sender_did_not_know` and `answers_that_have_overtaken_an_add_end_no_hold`, which were expected to fail |
| Cost | The other members get the copy too, with another wake-up. Each received add reads the device's last 32 operations of the group. One field of the conversation's stored state; no merge rule and nothing on the wire changes |

| Option | Assessment |
|---|---|
| Let any member serve the first copy by sync | Not built. The next message marks that dot as not addressed to the member, so none of its devices would ask, or notice a lost copy |
| Withhold the supplement from the members that have the first copy | Not built. They could then not supply it after an expiry |
| Any device of the account sends it | Not built. Each would send a copy, and a newly linked device would examine the whole history |
| **The author's device sends a full copy** | Chosen. Restored devices already send copies with different audiences, so every version merges them. Version 0.1.0 reports them as a conflict |

My first version also sent supplements after an ordinary race, in which the add was in flight when the message was created. No promise asks for those, and they reach the
new member after the sender's later messages. An add that the mailbox delivers now causes none, unless a hold has ended since its time.
That change at first discarded whatever the add's whole batch had scheduled, such as the supplement of another device's delete, which an independent model tester found. Such adds are now applied before the
rest of their batch (`delete_of_another_device_reaches_the_member_although_an_add_arrives_with_it`).

Another model tester showed that the member kept a message that an offline device of its author had deleted or edited, if the message's own device was
then revoked, stayed away or had pruned it. Only that device copied the change. The device that made the change now does too when the supplement arrives, and a
pruned message still gets its delete (`change_reaches_the_added_member_although_the_device_of_the_supplement_never_returns`). Both may then send a copy. An edit is not copied
once its account has left, since the cutoff would void it: see [an edit before a leaving](edit-before-a-leaving.md).

An add counts with the greatest timestamp among its ancestors. Otherwise an admin's modified client could backdate an add, and make the members
send their messages from before that admin joined.

## What remains

The member still shows no gap until the supplement arrives. It never arrives if that device does not connect again, has pruned the message, or its account is no longer a member:
the cutoff would void the new dot. An add and a message whose timestamps differ by less than the devices' error in the relay's time count in the order of those timestamps.

### A gap until the supplement arrives

**Attempt.** After a release, the sender also sealed a marked no-op that named its last message's dot. An admin's merge revealed that no-op to the omitted member, which recorded the dot as a hole
if its add was earlier. The first version showed no gap, because a complete answer discards reported dots. Without that, the expected failure passed. But if the sender then started a new incarnation, its
supplement had another stream, and the member kept a gap after it had the message, through all later rounds of syncs. The no-op also counts as a change of members for an account that blocks the sender. I discarded it.

**Proof, while the other members are offline.** The relay has lost the add in a restore. In one execution the sender releases a message and goes offline, and in the other it sends nothing. It cannot address
the added account, and the relay has no record that connects the two. That account gets the same input in both, so a gap in the first is a false one in the second.

### An edit for a member that was added again

An independent model tester found that such a member misses a released edit of a message from its earlier membership. The search now also examines a shown edit that omits a member,
and that member is entitled to it if it may read a copy of the message, and its add precedes the edit. The tester's script passes.
The test is `edit_reaches_a_reader_of_its_message_whose_repeated_add_its_author_did_not_know`, which was an expected failure before.
