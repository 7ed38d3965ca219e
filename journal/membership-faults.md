# Membership faults from the device simulator

## Problem

After the two-step removal, about 1 seed in 1,000 never ended, and others lost a message, a member or the truth of a result.

## Ending a seed that makes no progress

The limit of 20 million tasks never fired: each round of the livelock added a membership operation, so its steps got slower. The limit is
now CPU time. My first version only panicked, which aborts a release build and lost the whole scan. A panic hook now reports the seed
and blocks its thread. A limit of 30 s was too low: two large groups with a relay restore passed in 25 and 35 s.

## Causes

| Symptom | Cause | Fix |
|---|---|---|
| Livelock | Planning a confirmation ignored the history's own holes, and sealing did not. The cutoff stayed incomplete, so it was due again | The engine applies that condition in both |
| `hidden_message` | A backup from before the first connection knew no epoch. After a relay restore it kept its incarnation and reused a dot, so one message lost the equivocation | Sign-up, link record and recovery supply the epoch |
| `wrong_failure` of an add; a leak that no seed showed | Holds used the members after all pending changes. A pending removal, even a later one or the own leaving, hid its account's gap | Holds use the published members |
| `wrong_members`, `wrong_failure` of a message | An add of a former member depended on another's leaving. Its author had left too, and supplied only its own operations | A former member of a small group supplies all membership operations |
| The same, without a gap | A former member ignored its control lane, even a buffered add of itself | That add is a gap |
| `wrong_failure` of an add | A demoted admin counted as an ordinary member, so its gap did not postpone the confirmation. A removed one held no later message | Until the confirmation, its gap waits for one member's answer |
| `wrong_failure` of a message | A relay's loss opened gaps only for members, so the cutoff of a removal in progress counted as complete | It also opens one for each former member without a complete cutoff |
| `wrong_members` | A group that was known only by a private operation showed no members and no gap | A group without its creation has a gap |
| `wrong_failure` of a promotion | A redundant change was sealed as a no-op, which a restored backup took for a cancellation | It is sealed as an empty change |
| `hidden_message`, found with `--churn` | A restored outbox repeated its voided first copy, and was acknowledged without a failure | It fails |
| `wrong_failure` of an add | After the removal of the only other admin, "all members have answered" was vacuous | The confirmation waits for that admin or for an account that it added |
| `stale_state` | Only a member revealed its state that had raced with an add | A former member does too |
| `leak` to a former member | Only an admin told an account that its add was voided, and the group had none | The add's author does too |
| `endless_hold` in every group of a recovered admin | It saved only the fact that counted changes were missing. After a relay restore, it had no count to compare with the changes that it got back | It saves the unmatched counts. My first fix still cleared the flag only with a count for every lost device, so the flag is now derived from them. Only a seed verifies that: my directed test passed without it, because its device never read a count |
| `display_order` | A reissue dated a sealed message again, after later ones that were acknowledged | It gets the next timestamp. An equal one could replace the representing dot, and make a read message unread |
| A new member kept a former one | A leaving that omitted it was revealed only by an admin | Its author reveals it too |
| `leak` to a member that had left during a block | Its leaving omitted a new member, which had no gap and answered as a witness | A witness must be known to the gap's account. Gaps of a restore, a new device or a relay's loss are exempt, because each silent member would hold the group |
| A reviewer's `add-member` was acknowledged without an effect | The stale device listed the account, and dropped the add. The simulator's users never added a listed member | It gives another grant. Deciding at the seal would still fail if the first grant is voided later |

A seed that passes after a fix proves nothing if its trace diverges before the fault. The rule for witnesses prolonged an earlier hold in
seed 6001909, so I verified it with the rule limited to the leaking group: the trace was then identical until the faulty end of the hold.

I first read the reused dot as a fault of the removal in the same trace. The `conflict` event at the time of sealing showed the cause.

| Option for the reused dot | Assessment |
|---|---|
| A new incarnation after the first login | One more login for each device |
| A new incarnation on `ResyncRequired` | Too late: uploads start with `Welcome`, and a sender need not subscribe |
| **Store the epoch at enrollment** | Chosen. It costs one optional field. A device that version 0.1.0 linked still lacks it |

A former member is not told which dots the requester has of third accounts, so it repeats their membership operations in each answer.
Supplying their messages too would repeat the whole history.

## What stays

- **A blocked admin can delay the confirmation of its removal,** by a change of members in a group without a third member. Confirming at once
  voided an acknowledged add. A timeout would only make that rarer. An unmodified device stops at the provisional removal.
- **A former member keeps a message that is voided later.** Sending it the confirmation would reveal the changes of members among its
  ancestors. Sending it only while its own removal is provisional would fix the seed that showed this, but not the class.
- **Version 0.1.0 ignores a successor.** Its rules accept a change only with an admin grant, and only an effective operation of an admin
  gives one. A group without an admin has neither, so no encoding can help. Refusing the successor's changes would be worse: the removed
  member would then read everybody's messages, instead of only those of old devices. The changelog has the upgrade step.
