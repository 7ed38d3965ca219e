# Reproductions after the redesigns

**Question.** Each fault that was found up to 9b613f5 has a script that reproduces it with real processes. Most had not run since. Did mailbox runs,
five voters, logged groups or the deleted mechanisms bring one back?

**Result.** No. Of 182 scripts, 176 show no fault, 2 show the same open fault as on 9b613f5, and 4 no longer apply. The scripts are not part of this repository.
They ran on a release build of a3389665 without LTO, and most on two earlier builds, on an overloaded machine. No script failed because of that load.

## Faults that remain

Both are in the [known issues](../docs/known-issues.md).

| Script | Result |
|---|---|
| `dead-and-rebooted-replicas-stop-shard` | With one of three nodes dead, a reboot of another stops the shard |
| `silent-proxy-node-stalls-receivers` | Behind a plain TCP load balancer, 4 to 6 of 18 devices get no message within 45 s after one of three machines goes silent |

## Scripts that no longer apply

`added-node-cannot-downgrade`, `old-nodes-block-new-epochs`, `status-hides-controller-wait` and `upgrade-stops-every-node` run nodes of 0.1.0 beside
later ones. Each now ends with the [error that names the old release](deleting-old-gates.md).

## Scripts whose set-up changed

| Change in the product | Adaptation | Scripts |
|---|---|---|
| Five voters on five or more nodes, so two stopped nodes cause no outage | `shard_replica_count=3` | 11 that otherwise fail in their set-up, such as `sender-shard-outage-discards-key`. 11 more with over three nodes pass with both policies |
| No holds | Count no held operation | Two helper modules, and the five scripts that list held operations |
| A stalled upload no longer adds an account by itself | Let the admin finish its add | `concurrent-adds-lose-message`, `add-race-leaks-to-removed-member` |
| A removal has one step | Interrupt its first upload | `voided-overwrite-hides-state` |
| An expiry hides no change of members | Require no gap before the send | `large-group-skips-hold` |
| A device's login must support group logs | Set `supports_group_logs` | Those with a wire client in a group |
| A revocation refuses to drop the only copy | Force it | `expired-own-conversation-has-no-gap`, `large-group-skips-hold`, `device-replaced-device-unread-conversation` |
| Envelopes are in runs | Flip a bit of a run. Also restore the backup, which delivers 100 of 100 messages | `backup-finds-corruption-silently` |
| A copy of 24 MiB takes fewer than 20 syncs | Delay every sixth sync | `store-stalls-restart-snapshot` |
| A forced recovery waits for the [proof of a shutdown](shutdown-proofs.md) to expire | Repeat the command for 330 s | `device-new-epoch-conversation` |
| No node of 0.1.0 runs beside a later one | Upgrade all nodes at once | `upgrade-refuses-own-disk` |

## What this does not show

- `invalid-signature-breaks-later-adds` and `non-member-holds-group` forge operations of the format before logs, and now send them to a logged group.
  They do not show how a group from before logs treats them.
- The 11 scripts that need three voters did not run with log-only voters.
- `deferred-sends-exhaust-rate-limit` passes unchanged, but its cluster now has backlogs, so it no longer takes the path that had the fault.
