# A login waited on a node that could not send

**Found** by the simulator: the scenario of `isolated_leader_attracts_no_takeovers` failed 1 of 400 seeds, and later 1 of 3,000. A
delivery took 5.2 s instead of at most 3 s.

**Cause.** The old leader received its peers' messages, but they got none of its own. A device took over to it 1 ms before the election
ended. The node then heard the new leader and counted as available, but its read index never completed. The device waited for the whole
timeout of a held takeover, 4.2 s.

**Fix.** Heartbeats already list the nodes that the leader does not hear. A follower that finds itself there redirects its waiting logins.
The failing seed's device then logged in after 0.14 s.

**Wrong guesses.** Believing a leader that hears no quorum failed 6 of that test's 64 seeds: healthy followers turned their devices away
just before the election. Before that, I redirected the logins in progress when a replica withdraws. A follower ignores that verdict about itself, so it
never withdrew.

**Test.** `login_leaves_a_node_that_only_receives_from_its_peers`.

**Cost.** A node that returns from a pause may redirect a login until the next heartbeat.
