# A sync request overtook an operation on its way to the responder

| | |
|---|---|
| Found by | Independent model testers, with four scripts |
| Symptom | After a recovery or during a block, one slow connection between nodes left a device with outdated members or missing messages, and without a gap. A removed member read on, and an added one missed messages |
| Cause | An operation reaches the members' shards at different times. It had passed the requester's shard during its gap, and reached the responder only after the request. The answer lacked it, or left it out as already delivered, and still called the group complete |
| Fix | An answer leaves out only what was sealed after its request. A responder that later gets an operation from before a request sends it to that requester. `group_answers` has the times of the requests |
| Test | `operation_that_a_request_has_overtaken_follows_the_answer` and `answer_omits_only_the_delivered_messages_that_were_sealed_after_its_request` |
| Cost | One query for each group in a batch of received operations, and a duplicate for operations that were sealed long before their upload |

This repairs the requester when the operation reaches the responder. If every responder goes offline between its answer and that arrival, the
requester stays outdated until one returns, the author's account syncs or a member writes. Closing that window needs a barrier across shards on the relay.
An added member gets the messages of that window [afterwards](omitted-members.md).
It also trusts the nodes' clocks to differ by less than the time from the gap's start to the request.
