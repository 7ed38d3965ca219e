# An isolated node held a takeover for 3 s

- **Found by** `isolated_leader_attracts_no_takeovers`, whose seed 41 failed after unrelated changes had shifted its timing. A delivery took 5.2 s.
  Of 300 such seeds, only that one failed.
- **Cause:** a healthy follower redirected a sending device just before the election ended. The device took over on its standby connection,
  which led to the isolated node. That node still heard the new leader, and accepted the login. Once it had lost every leader, it held
  the login for an election in which it had no part.
- **Fix:** a node on which no replica has a leader holds no takeover. The device goes on to the other replicas, which hold its login if needed.
- **Wrong guess:** we first exempted a replica that had itself been the last leader. The seed still failed, since it had followed the new one.
- **Test:** the same one, unchanged.
- **Cost:** if one failed node led all shards of another, a device that takes over there during the election makes one more connection.
