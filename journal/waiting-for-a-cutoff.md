# A device that waited for a cutoff did not ask again

**Found by** an independent model tester, and by reading, as regressions of the [key cutoffs](revoked-key-with-a-member.md).

| How it showed | Cause | Fix |
|---|---|---|
| A valid message stayed missing for a day after its author had supplied the cutoff and a pruned header | The missing content continued an older hole, for which the supplier counted as having answered | The supplier is asked again if a hole remains when the refusal's gap closes |
| The gap and the hold lasted until the author's account answered, although another member had supplied the cutoff | Nothing else ended them | Once all parts of the cutoff are there, the device asks the suppliers again, and their answers close the gap |
| Members that were added after a revocation could not supply its cutoff | Only sync answers passed it on | An add sends the group's cutoffs first |
| An honest supplier caused `InvalidEnvelope` events | A wait was reported like a forgery | Only a final refusal is reported |

Replacing the refusal's gap with an ordinary one when the cutoff arrives was rejected. The author's cutoff precedes its answer, which would not have counted for the new gap.

**Tests.** `missing_cutoffs` in the device tests, `supplier_is_asked_again_if_a_hole_remains_after_the_authors_answer` and `only_an_operation_that_the_cutoff_omits_is_reported_as_invalid`. The first test of the hold for a refused change
of members failed, and so revealed [a forgery](forged-add-during-a-fetch.md).

**Cost.** One more exchange per supplier. An add also sends 16 bytes per retired operation to each device of the new member.

## What remains

While no member has the promised cutoff and its account stays offline, the revoked device's messages are missing, with a gap. Take a run in which a member of an earlier
version supplies a genuine message, and one in which a thief signs the same bytes after the revocation and a member imitates that version. The device gets the same input. A record
that tells them apart must come from the author's account, and that is the cutoff. The relay could keep it, but it would then learn each conversation's size, and relays of earlier versions could not.
