# Key cutoffs for an unavailable account stopped all sync

| | |
|---|---|
| Found by | A model's reading, which a new test confirmed |
| Symptom | With 19 MiB of cutoffs queued for an account whose shard was down, `sync` timed out after 30 s |
| Cause | Answers pause at 4 MiB of incomplete sends to their account, but cutoffs did not. They filled the 16 MiB that all sync shares |
| Fix | Cutoffs pause at the same limit |
| Test | `large_cutoffs_for_an_unavailable_account_delay_no_answer` |
| What remains | Four unavailable accounts with 4 MiB each still fill the window, as with answers. That takes 260,000 operations of retired keys, divided by an account's devices |
