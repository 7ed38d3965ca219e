# An isolated node held a takeover for 3 s

- **Found by** `isolated_leader_attracts_no_takeovers`, whose seed 41 failed after unrelated changes had shifted its timing. A delivery took 5.2 s.
  Of 300 such seeds, only that one failed.
- **Cause:** a healthy follower redirected a sending device just before the election ended. The device took over on its standby connection,
  which led to the isolated node. That node still heard the new leader, and accepted the login. Once it had lost every leader, it held
  the login for an election in which it had no part.
- **Fix:** a node that hears no peer releases a takeover after a quarter of its wait. The device goes on to the other replicas, which hold its login if needed.
- **Wrong guess:** we first exempted a replica that had itself been the last leader. The seed still failed, since it had followed the new one.
- **A regression:** the next version held no takeover on a node without any leader. That broke `takeover_is_held_until_the_shard_has_a_leader`, in which
  both peers pause briefly. The two cases differ only in how long the silence lasts.
- **Test:** the same one, unchanged.
- **Cost:** if all of a node's peers stall for over 2 s, a device that takes over there makes one more connection.
