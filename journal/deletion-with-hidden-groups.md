# A new device deleted its account without leaving its groups

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | The deleted creator stayed an admin that the other admin could not remove |
| Cause | `delete_account` left the groups that it knew after one sync, although the history had not arrived |
| Fix | It waits while a gap may hide a group and a request about it is unanswered. A linked device asks the correspondents at once |
| Test | `linked_device_deletes_its_account_only_once_it_knows_the_groups` |
| Cost | A deletion can time out for up to an hour after the requests |

The wait has a limit because one absent correspondent would otherwise prevent the deletion forever. A group that nobody reveals within it keeps the account.
The first attempt asked the correspondents only if own operations were missing, and so did not wait for an account that had written nothing.

Another model tester found that the daily retry restarted the hour, so attempts that were a day apart never succeeded. The device now stores when a deletion
first waited, and only a later gap resets that (`daily_retry_does_not_restart_the_search_for_hidden_groups`). The gap's age would not do: a linked device asks the
correspondents only for the deletion.
