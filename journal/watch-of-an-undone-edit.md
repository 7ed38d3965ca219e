# `watch` kept the text of a cancelled edit

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | `watch` printed a held own edit, and nothing after another command had cancelled it |
| Cause | It finds other commands' changes in the operations that were pending or are new. The cancellation had replaced the edit with a no-op, which names no message |
| Fix | Its cursor keeps the targets of the pending edits |
| Test | `change_cursor_names_the_target_of_an_edit_that_is_undone` |
| Cost | Each cursor reads the headers of the outbox, at most once a second and once per command |

Another model tester showed that it still misses an earlier edit that a removal voids or spares during another command. Reading a group's printed messages again after
each change of its members would find those; I did not build it.
