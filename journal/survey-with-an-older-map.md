# `check-restart` refused a node that had just fallen silent

**Found by** the test `admin_commands_name_devices_by_id_and_do_not_wait_for_a_paused_node`, which failed in 11 of 24 runs after the command gained its second survey.

**Cause.** A survey fetches the map, and then waits for the silent node. By inference, the controller marks that node as down meanwhile, so its leader had a
newer map than the survey and confirmed nothing.

**Fix.** A survey of given nodes that sees a newer map is repeated once. The unchanged test then passed 48 of 48 runs. I first repeated every
survey, which doubled the requests of `status` and failed `status_waits_for_a_distant_node_that_answers_its_peers`.
