# Who may start an epoch or delete a replica

## Problem

Three drained nodes, two of them empty, created replicas from an old map, started an epoch and acknowledged sends. If the
real replicas were paused for 12 s, they then deleted themselves. After a second bootstrap, 7 to 12 of 16 recipients
lost their account. A map that a node merely had, or a timeout, counted as authority.

## Decisions

| Before | Now | Why |
|---|---|---|
| A map that was confirmed once since the start | A linearizable read for each recovery, then a new survey | The former nodes' own controller confirmed their map |
| `first_start_delay` | Every node answers, and a random `bootstrap_id` separates the rest | A pause outlasts any delay |
| The later bootstrap wins | A conflict, which an operator resolves | The later one is usually the empty one |
| A superseded replica is deleted | It is copied to a file first | It may be the only copy |
| A forced recovery takes back the children's range | Only if the children are empty | They had lost nothing |

On real processes, one run each: one leader and no lost message, also with the pause; 0 of 16 recipients lack the message.

## What failed

- Treating every unknown committed position as proof of a loss. Two empty replicas that are forced together each start
  at index 1 in a random term, so the leader stepped down for the other's "entry". Index 1 is now no proof.
- Map versions order only one history. A controller on old disks reuses them, so a delta omitted nodes that its shard
  rows named, and the stored map was invalid. A delta now includes those nodes.
- Unsolved: a former controller that starts an epoch gets a map version from the wall clock, and the current nodes adopt
  its map. Maps need an ancestry, so that this becomes a conflict. Nobody contacts removed nodes that resume from old disks.
- Not built: a confirmation for a rebooted majority. It would stop old disks while the controller runs, and make every
  shard wait for the controller after a power loss.

## RaftCore

Handling an output can cause another transition, as when an appended configuration changes the members. A returned
`Ready` batch would then send later messages before earlier ones, so the core has one queue, polled in durability order.
`ruvo simulate --seed 0 --seed-count 100` gave the same trace hash before and after.
