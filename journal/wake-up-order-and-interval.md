# Wrong wake-ups

All were found by independent model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The last notification named message 1 of 3 | A connected device's wake-up is submitted 3 s late, and the queue kept the one that was submitted last | It keeps the greater sequence, unless the epochs differ | `late_wake_up_of_an_earlier_envelope_replaces_only_one_of_another_epoch` |
| As a lead: a retry could follow a newer wake-up, and name the older message last | A failed one merged only with a waiting one, not with one that was sent during its request | Sending a wake-up cancels the retries that it would have absorbed | `failed_wake_up_is_not_retried_after_a_later_one_of_at_least_its_priority` |
| A device that synced when woken, as documented, got 5 normal wake-ups in a second instead of 1 in 20 minutes | A check of the mailbox also forgot the device's last wake-up | It only cancels the waiting one | `device_is_woken_once_per_interval_unless_the_priority_rises`, which used to assert the reset |

The reset was deliberate, but it voided the documented limit for exactly the devices that follow the manual.
