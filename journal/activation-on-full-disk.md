# A start exited when its disk filled during the replay

- **Found by** an independent model tester: after a reboot, another program took the last 2 MiB while the node replayed its WAL.
- **Cause:** the start's retry loop covered only the opening. The activation rewrites the manifest later, and its `ENOSPC` was fatal.
- **Fix:** the activation waits for space, like an append.
- **Test:** `activation_after_a_reboot_waits_for_space`.
- **Still open:** if another program takes the space between a commit's check and fjall's write or flush, fjall poisons the database.
  The node then exits, at the latest once there is space again, and loses nothing. fjall cannot be reopened while readers hold its snapshots.
