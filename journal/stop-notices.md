# Notices that stopped a node needlessly

A model's review found these by reading. None was seen on real processes.

| Fault | Fix | Test |
|---|---|---|
| A node without replicas waits 5 s for the map after the first notice of its removal. If a merge undid the removal, any later stale notice stopped it at once | Each change of the map restarts the wait | `notice_from_before_a_map_that_lists_the_node_does_not_count` |
| A node with replicas stopped at the first notice of a removal that a merge had undone | The notice names the version of the row. The node ignores it if its own row is draining at that version | `node_with_replicas_ignores_only_the_notice_of_a_removal_that_a_merge_has_undone` |
| A discarded node withdrew its request to stop only once. If that frame was lost, a node without its address stayed stopped until a restart | It repeats the withdrawal until it exits | `discarding_node_repeats_the_withdrawal_of_its_request_to_stop` |

A request to stop must not expire by time: the other history may only be cut off, and the stopped node hears nothing in either case. So a partition that lasts for the discard's 300 ms
still needs the restart, which `status` names. A node with replicas still stops at the first notice of any other removal, since it may
serve from an old disk.

The advice to discard a bootstrap now also names the shards whose only copies it moves aside, which then need a salvage.
