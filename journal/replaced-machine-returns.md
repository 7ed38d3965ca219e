# A replaced machine returned and voted

## Problem

An independent model tester paused a node, and started a replacement from its directory as the runbook says. The replacement
acknowledged sends with one other node. When those two crashed and the original resumed, it elected a leader with the third, and 5 to 8
of 8 recipients lost an acknowledged message. If both processes ran, each new link closed the other's, and the healthy nodes held about
150 elections per second.

Peers knew a node only by its ID, and the original's sync counter vouched for its disk.

## Fix

| Option | Verdict |
|---|---|
| An ID for each disk, refused for good once another has appeared | On paper: a node that was started before its disk was mounted could never use that disk again |
| A random ID for each recovery | On paper: a peer that has seen only the replacement would take the original for the later one |
| The fenced process exits | On paper: its supervisor restarts it, and each start closes the replacement's links again |
| **An ordered incarnation for each start that recovers; a fenced process becomes silent, or recovers if it is alone** | Built |

The number starts from the wall time, since an empty disk has no earlier one. A wrong clock costs only time: the peers name the higher
number, and the node recovers and exceeds it. No log entry changes, so it needs no new feature version.

## Tests

`replaced_machine_catches_up_before_it_votes` and `process_stops_if_its_frames_alternate_with_those_of_a_later_incarnation`.

## Cost

7 bytes in each peer frame, and one store commit on each peer when an incarnation changes. A peer does not wait for that commit, so it
forgets the replacement if it crashes first. An emptied node whose clock is behind its last reboot joins about 4 s later.

The first version also counted frames without a `bootstrap_id`. A simulator test then failed: a second bootstrap's number fenced a
machine of the first. Such a node has acknowledged nothing in this cluster, so those frames now count for nothing.
