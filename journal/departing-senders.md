# Senders that do not return, in the device simulator

## Problem

The [device simulator](device-simulator.md) accepted a gap in place of a message, and brought every device online at the end. A sender
thus repaired whatever it had failed to send, which hid [acknowledgements before keys](acknowledgement-before-keys.md) and evicted Olm sessions.

## The check

With `--departures`, a seed loses no data, and each sync must show every message, edit and delete that was acknowledged before it began.
The senders are killed at their acknowledgement, and some send after 14 or 30 days in which all others synced daily. It is an option
and no drawn feature, so that existing seeds keep their actions.

| Actions | Failed seeds at 624efec | With the fixes |
|---|---|---|
| First version: the sender writes to any conversation | 4 of 100, and none of the first 20 | 0 of 200 |
| The sender first writes a direct message, in some cases after its peer has linked a device | 11 of 60 | 0 of 120 |

I had expected the first version to fail often. My explanation is that a group's message waits for the mailbox, where the requests of new
devices and new sessions update the sender.
