# A device revoked itself without answering a new one

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | A user linked a new phone, synced it and signed out on the old one. The notes to self were lost, with a gap |
| Cause | A self-revocation emptied the outbox, but read no mailbox, where the new device's request waited |
| Fix | It syncs before the revocation. That follows the wait for the outbox, which would otherwise also wait for answers to accounts whose shard is down |
| Test | `device_answers_the_request_of_a_new_one_before_it_revokes_itself` |
| Cost | The call takes as long as that sync |

A device that has not synced since its link has asked for nothing, and still gets the gap.

**A regression.** Another model tester showed that a device without space for its unread messages now fails with `io_failure`, and stays active. I kept that. Ignoring the
failed sync would lose the history again, whereas this error is explicit, and the account has another device that can revoke it.
