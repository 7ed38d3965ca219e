# A message that was withheld for a removal which never happened

**Found by** an independent model tester, on real processes and without a fault.

**Symptom.** An admin queued a message, an add and a removal. The message was sent, the add and the removal were held, and the admin
cancelled them. The member that was never removed lacked the message for good, without a gap.

**Cause.** A pending removal withholds the outbox's earlier messages from its account, which is final once they are sealed.

**Fix.** Such a message waits for the checks of the changes of members through that removal, and is held if any of them would be.
Sending it to the member instead would break the rule that a removed member gets nothing that is encrypted after the removal's creation.

**Test.** `member_whose_removal_is_cancelled_gets_the_message_that_preceded_it`.

**Cost.** Such a message can be held where it was sent before. If a gap opens between its
upload and the removal's, and the removal then never takes effect, the member gets a [supplement](omitted-members.md).
