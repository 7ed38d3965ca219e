# `check-restart` approved two operators at once

## Problem

A model's review found that the command reserved nothing. Two operators could each get an approval for one of three nodes, and stop a majority.

## Fix

After a survey without blockers, the command reserves its nodes and surveys again. A reserved node counts as stopped, so of two concurrent calls at
least one sees the other. A refused call releases its own reservation. The reservation is in the node's memory, so the restart itself ends it, and no
command has to. A row in the controller's map would have needed a feature version, and an explicit release.

## Cost and limits

The command takes two surveys. An approval that is not used blocks others for `--reserve`, by default 2 minutes. Two operators who name the same
node share its reservation, and the first restart ends it.

## Test

`check_restart_approves_one_of_two_operators`.
