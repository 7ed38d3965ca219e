# Idle connections locked the operator out

**Found by** a model's review of the relay's code. 32 sockets without a certificate made a node's admin port close every other connection, for 5 s at a time.

**Cause.** A connection counted toward the limit before its handshake.

**Fix.** Only a request with the operator's certificate counts. At most 64 connections wait for theirs, and a further one closes the oldest.

**Test.** `connections_without_a_certificate_do_not_occupy_the_admin_port`, formerly an expected failure.

**Limit.** A flood that opens 64 connections during one handshake still ends it. Only a firewall can tell those apart.
