# A device on a slow link received nothing

**Found by** three independent model testers, without a fault.

**How it showed.** At 100 kbit/s, a device downloaded 2.2 MB of a 0.6 MB backlog in 180 s, on 13 connections, and stored nothing. At 128 kbit/s,
four `sync` commands downloaded 2 MB and stored nothing.

**Causes.**

1. Only a complete frame counted as a sign of life. A backlog's frame has 384 KiB, the pong waits behind it, and timeouts end at 32 s. The
   `Welcome` shares a frame with 128 KiB, and has 1.5 s.
2. Nothing is stored before the list of blocked accounts has arrived, and that answer waited behind 10 MiB of credit.
3. By reading, an upload has the same problem: the ping waits behind it.

**Fix.**

- The socket counts its input. Bytes restart the login, pong and stall timers, and the duration of an incomplete frame counts as a latency, because a
  slow link with a long queue is silent for seconds after a loss. On a fast link that duration is milliseconds, so a silent node is left as before.
- The SDK subscribes with 64 KiB of credit. That grows fourfold whenever all of it is used within 2 s plus half of the handshake's time.
  It works with every relay version. My first version had only the 2 s, and an independent model tester showed that a link with a round trip of
  2.1 s then stayed at 30 kB/s.
- While a device's frame is incomplete and its bytes arrive, the relay sends an unsolicited WebSocket pong every 200 ms.

For uploads I rejected a timeout in proportion to the unanswered bytes, which delays every failover after a large send, and the socket's
send queue, which is not portable and says nothing behind a proxy.

**Tests.** `slow_links.rs` of the session, and `slow_upload_gets_heartbeats`. Two test clients now skip the relay's pongs.

**Cost.** A catch-up needs four round trips to reach its full credit.

**What remains.** Slow uploads need a relay of this version.
