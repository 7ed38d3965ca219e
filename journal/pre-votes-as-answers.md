# A node that received nothing counted as responsive

## Problem

`isolated_leader_attracts_no_takeovers` failed in 2 of its 64 seeds after an unrelated change had shifted their schedules, and 4 of 200
seeds failed. A leader could send but not receive, and its devices were cut off too. Their takeover came after 3.0 to 3.1 s, when the
link timed out.

The node kept sending pre-votes, and any message counted as its answer to the heartbeats. So the new leaders did not withdraw it.

## Fix

A message that has only pre-votes is no answer. 1 of 400 seeds then failed, with a delivery after 5.1 s that also occurs without this
change. [Its cause](login-on-a-mute-node.md) was another one.

Two wrong guesses came first, and neither changed the late deliveries: redirecting the devices of a leader that has lost its quorum one
lease earlier, and ending a follower's lease at its leader's pre-vote.
