# Three faults of connections that the network had cut

All were found by an independent model tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A block that had timed out took effect after `close`, once the network returned | The kernel keeps sending a closed socket's output | An abandoned socket is reset, and so is one that is closed with an unanswered request. Any other is closed normally, so that its last acknowledgement arrives | `abandoned_socket_sends_nothing_more` |
| A host's second address was never tried while its first was silent | tokio tries the next only after the kernel gives up, and the session ends the attempt long before | The attempts start 150 ms apart, and the first that succeeds is used | `second_address_is_tried_while_the_first_is_silent` |
| After an outage of 70 s, a send took up to 11.5 s despite `probe_connection` | The attempt's timeout had grown to 32 s, and the kernel's retries were as far apart | A probe replaces an attempt that has been silent for 600 ms, and forgets the grown timeouts | `probe_replaces_an_attempt_that_an_outage_has_left_silent` |
| With that fix, probes every 1.5 s kept a link with a round trip of 600 ms from ever connecting | Each probe replaced the attempt and reset the timeouts | Only an outage's first replacement resets them, and the required silence doubles with each replacement until an attempt uses its whole timeout | `frequent_probes_let_an_attempt_last_as_long_as_a_slow_handshake` |
| With that fix, probes every 5 s during an outage made the one at the network's return do nothing for 14 s | The required silence also doubled for a link that was down, and silence cannot tell that from a slow one | Such a probe keeps the attempt and starts a second beside it, at most every 600 ms. The first that opens is used. The tester's script then waits 0.0 s | `every_probe_of_a_long_outage_starts_an_attempt` |

I did not make a request's timeout end a connection that still answers pings: the request could then overtake a later one on the next connection.
So a request can still arrive between its timeout and the end of its connection.
