# A device that nobody had revoked got `device_revoked`

| | |
|---|---|
| Found by | An independent model tester's random workload |
| Symptom | After a relay restore had forked the device list, two devices of the lost branch failed with `device_revoked` instead of `device_unlisted`. An app may wipe such a device with its outbox |
| Cause | A device's index is the version of the entry that added it. The relay took any inactive index up to its list's version for a revoked device, but in the other branch that entry added another device, or none |
| Fix | The relay answers `DEVICE_REVOKED` only if the revoked device with that index has signed the login, and otherwise `UNAUTHENTICATED` |
| Test | `device_of_a_lost_branch_is_not_reported_as_revoked` |
| Cost | A refused login reads the device list and verifies one signature. Relays of earlier versions keep the wrong answer |
