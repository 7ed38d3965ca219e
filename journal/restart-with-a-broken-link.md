# `check-restart` ignored the link between two followers

## Problem

An independent model tester dropped the packets between two followers. Every shard served, `check-restart` approved their leader, and its stop left a
shard and the controller without a leader.

## Fix

Two followers exchange nothing, so their connection's state proves nothing. The command now has each such pair dial each other's peer port and complete a TLS
handshake. It refuses unless some remaining voter reaches a majority. A pair in which one node leads the other needs no probe.

The first version took an unanswered probe for a working link, which another model tester showed with `--timeout 1s`. It now counts as failed.
It also skipped the probe if a leader listed its peer as responsive, which a new leader does for a second without any answer. The test failed once
in that second. The peer must now name that leader too.

## Cost

A broken link delays the answer by 2 s. Nodes of earlier releases do not probe.

## Test

`check_restart_refuses_a_leader_whose_followers_cannot_reach_each_other`.
