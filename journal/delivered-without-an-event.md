# A message became `Delivered` without an event

| | |
|---|---|
| Found by | An independent model tester, whose app mirrored the store from its events |
| Symptom | On a new device, an own message changed from `Acknowledged` to `Delivered`, and neither `MessagesChanged` nor `DeliveryReceipt` named it |
| Cause | A message is shown once its author's membership is known, but its recipients follow from its whole view. The receipts had arrived before the last change of members in that view |
| Fix | An own message is reported as changed when its view becomes complete or incomplete |
| Test | `message_is_reported_when_a_late_change_of_members_makes_it_delivered` |
| Cost | One more entry in `MessagesChanged` for each such message |
