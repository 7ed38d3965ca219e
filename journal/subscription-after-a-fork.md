# A subscription waited for good in a fork's child

| | |
|---|---|
| Found by | A model tester, as a lead |
| Symptom | `subscribe` of an inherited client raised no `Forked`, and its iteration never ended. `get_sync_progress` returned the parent's last value |
| Cause | Only the calls that lock the store or use the connection checked the process |
| Fix | Every fallible call of the bindings checks it, and an inherited subscription has ended, in Rust too |
| Test | `test_child_waits_for_no_event_of_the_inherited_device` in Python |
| Cost | One `getpid` per call and per event |
