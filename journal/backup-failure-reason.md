# A restored backup reported every failure as a cancellation

| | |
|---|---|
| Found by | A model's review |
| Symptom | A message had failed with `not_member`. A backup that had it in its outbox reported `operation_cancelled` |
| Cause | The backup learns of the failure from the no-op that replaced the message, which had no reason |
| Fix | The no-op's header has a `failure_code`, which no merge rule reads |
| Test | `backup_reports_the_reason_for_which_its_message_failed` |
| Cost | Three bytes in such a no-op, from which the members' devices could read the reason. Earlier versions ignore them |

A no-op of an earlier version, and that of a message whose content was damaged when it was sealed, still stand for a cancellation.
