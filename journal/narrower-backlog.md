# A narrower backlog delayed a queue

- **Found by** a model that read the code, and then shown in a unit test only.
- **Cause:** one entry can end a backlog and start another for the lower part of its range. The outbox then resumed only the new backlog, and
  the other part's queue waited for its next operation or timer.
- **Fix:** it also resumes the queues beyond the new backlog. No replicated state changes.
- **Test:** `queue_resumes_although_a_narrower_backlog_replaces_the_one_that_held_it`.
