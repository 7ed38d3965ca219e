# A former member did not supply a third account's state

| | |
|---|---|
| Found by | The device simulator, with seed 34104918 at 624efec |
| Symptom | A new member kept a gap for conversation state that its adder still had |
| Cause | The member's copy had expired, the writer had been removed before the add, and the adder had left. A former member supplied only membership operations of third accounts |
| Fix | It also supplies the current conversation state |
| Test | `former_member_supplies_the_current_state_of_a_third_account` |
| Cost | Each answer of a former member repeats that state, because a request does not tell it which the requester has |
