# Nothing showed that an upgrade was not finalized

- **Found by** an independent model tester, before a release. After the documented upgrade, `status` said `HEALTHY`, and the fixes that need feature
  version 3 stayed off.
- **Cause:** `status` counted only the nodes' versions, and the upgrade step did not name `finalize-upgrade`.
- **Fix:** `status` has a line for it, and the manual lists what each feature version adds. The state stays healthy, since a rolling restart needs that.
- **Test:** `status_shows_an_upgrade_that_is_not_finalized`.
