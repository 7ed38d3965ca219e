# Journal

Each file records a problem, the options that were tried with their numbers, and the failures. It describes the product as it was then; `docs/` describes it today.

## Design decisions

- **Speed of the main job:** [hot-path](hot-path.md), [cpu-floor](cpu-floor.md), [adaptive-batching](adaptive-batching.md), [commit-interval](commit-interval.md), [commit-slots](commit-slots.md),
  [resident-accounts](resident-accounts.md), [round-latency](round-latency.md), [sparse-traffic](sparse-traffic.md), [relay-memory](relay-memory.md),
  [login-cost](login-cost.md), [threads](threads.md), [event-loop-offloading](event-loop-offloading.md), [million-connections](million-connections.md),
  [short-logins](short-logins.md), [node-structure](node-structure.md), [send-protocol](send-protocol.md), [cost-per-operation](cost-per-operation.md)
- **Load and overload:** [load-following](load-following.md), [slow-machines](slow-machines.md), [overload](overload.md),
  [sends-after-an-outage](sends-after-an-outage.md), [withdrawal](withdrawal.md), [full-links](full-links.md), [slow-links](slow-links.md),
  [relay-limits](relay-limits.md), [reconnect-storms](reconnect-storms.md), [load-balancer](load-balancer.md)
- **Replication and recovery:** [multi-raft](multi-raft.md), [replica-recovery](replica-recovery.md), [recovery-authority](recovery-authority.md),
  [old-disks](old-disks.md), [fence-by-claims](fence-by-claims.md), [peers-as-sync-counter](peers-as-sync-counter.md), [shutdown-proofs](shutdown-proofs.md),
  [five-voters](five-voters.md), [log-only-voters](log-only-voters.md), [hedging-budget](hedging-budget.md), [regions](regions.md),
  [rollback-detection](rollback-detection.md), [node-returns](node-returns.md), [rolling-restart](rolling-restart.md), [deleting-old-gates](deleting-old-gates.md),
  [wrong-clocks](wrong-clocks.md), [indistinguishable-executions](indistinguishable-executions.md), [limits-of-evidence](limits-of-evidence.md)
- **Storage:** [mailbox-runs](mailbox-runs.md), [mailbox-storage](mailbox-storage.md), [value-log](value-log.md), [compact-checkpoints](compact-checkpoints.md),
  [expiry](expiry.md), [backlog-drain](backlog-drain.md), [outbox-backlog](outbox-backlog.md), [full-disk](full-disk.md), [damaged-disks](damaged-disks.md),
  [disk-verification](disk-verification.md), [object-store](object-store.md), [erasure](erasure.md), [damaged-runs](damaged-runs.md)
- **Routing and control:** [controller](controller.md), [moves-and-splits](moves-and-splits.md), [forwarding-at-scale](forwarding-at-scale.md),
  [peer-connections](peer-connections.md), [partial-partitions](partial-partitions.md), [silent-machines](silent-machines.md),
  [standby-connections](standby-connections.md), [account-controls](account-controls.md), [push-dispatcher](push-dispatcher.md), [local-cluster](local-cluster.md)
- **History and keys:** [history-model](history-model.md), [history-store](history-store.md), [merge-rules](merge-rules.md), [sync-gaps](sync-gaps.md),
  [key-distribution](key-distribution.md), [outbox-order](outbox-order.md), [order-across-conversations](order-across-conversations.md),
  [encrypted-backup](encrypted-backup.md), [attachments](attachments.md), [signals](signals.md), [disappearing-messages](disappearing-messages.md),
  [consent-and-mute](consent-and-mute.md), [only-copy-of-the-history](only-copy-of-the-history.md), [receipts-and-audits](receipts-and-audits.md),
  [device-growth](device-growth.md)
- **Groups:** [group-log](group-log.md), [logged-groups](logged-groups.md), [group-imports](group-imports.md), [deleting-holds](deleting-holds.md),
  [large-groups](large-groups.md)
- **The SDK:** [sdk-api](sdk-api.md), [device-session](device-session.md), [device-event-loop](device-event-loop.md), [device-store](device-store.md),
  [bindings](bindings.md), [javascript](javascript.md), [phones](phones.md)
- **Test tools:** [simulator](simulator.md), [device-simulator](device-simulator.md), [load-generator](load-generator.md),
  [distributed-benchmark](distributed-benchmark.md), [capacity-search](capacity-search.md), [stage-histograms](stage-histograms.md),
  [fault-workloads](fault-workloads.md), [workload-faults](workload-faults.md), [machine-faults](machine-faults.md), [gray-fault-injection](gray-fault-injection.md),
  [promise-checker](promise-checker.md), [fuzzing](fuzzing.md), [ci-under-load](ci-under-load.md)
- **Groups before logs:** [membership-races](membership-races.md), [admin-ranks](admin-ranks.md), [change-tags](change-tags.md), [two-step-removal](two-step-removal.md)

## Measurements and reviews

- **Measurements:** [time-budget](time-budget.md), [baseline](baseline.md), [capacity](capacity.md), [scaling-runs](scaling-runs.md),
  [thousand-machines](thousand-machines.md), [availability-runs](availability-runs.md), [simulated-availability](simulated-availability.md),
  [cost-of-version-0.2.0](cost-of-version-0.2.0.md), [no-fault-stalls](no-fault-stalls.md)
- **Reviews and checks:** [device-code-review](device-code-review.md), [device-review](device-review.md), [device-rules-review](device-rules-review.md),
  [relay-code-review](relay-code-review.md), [storage-code-review](storage-code-review.md), [recovery-review](recovery-review.md),
  [independent-promise-check](independent-promise-check.md), [final-promise-check](final-promise-check.md), [new-user-trial](new-user-trial.md),
  [seed-scans](seed-scans.md), [changed-tests](changed-tests.md), [device-oracle-exemptions](device-oracle-exemptions.md),
  [stricter-durability-checks](stricter-durability-checks.md), [reproductions-after-the-redesigns](reproductions-after-the-redesigns.md)
- **Targets beside their measured values:** [availability-targets](availability-targets.md), [browser-targets](browser-targets.md),
  [device-growth-targets](device-growth-targets.md), [feature-targets](feature-targets.md), [group-targets](group-targets.md), [load-targets](load-targets.md),
  [storage-targets](storage-targets.md)
- **Open bugs:** [open-device-bugs](open-device-bugs.md), [open-relay-bugs](open-relay-bugs.md)

## Single bugs

- **Groups and membership:** [blocked-admins](blocked-admins.md), [cancelled-removal](cancelled-removal.md),
  [confirmation-in-a-full-group](confirmation-in-a-full-group.md), [delayed-relay-time](delayed-relay-time.md), [deleted-admins](deleted-admins.md),
  [deleted-members-filled-results](deleted-members-filled-results.md), [deletion-with-hidden-groups](deletion-with-hidden-groups.md),
  [edit-before-a-leaving](edit-before-a-leaving.md), [forged-add-during-a-fetch](forged-add-during-a-fetch.md), [former-member-state](former-member-state.md),
  [grown-group-stays-stale](grown-group-stays-stale.md), [holds-after-repeated-restores](holds-after-repeated-restores.md), [ineffective-leaving](ineffective-leaving.md),
  [joint-add](joint-add.md), [joint-removal](joint-removal.md), [large-group-skips-hold](large-group-skips-hold.md), [lost-removals](lost-removals.md),
  [membership-claims-cost](membership-claims-cost.md), [membership-faults](membership-faults.md), [new-device-denied-leaving](new-device-denied-leaving.md),
  [omitted-members](omitted-members.md), [omitted-state](omitted-state.md), [outsider-holes](outsider-holes.md), [preview-after-removal](preview-after-removal.md),
  [promotion-without-a-member](promotion-without-a-member.md), [reblock-hides-removal](reblock-hides-removal.md), [reissued-leaving](reissued-leaving.md),
  [released-add-after-a-restore](released-add-after-a-restore.md), [removed-recipients](removed-recipients.md), [repeated-adds](repeated-adds.md),
  [restored-outbox-holds](restored-outbox-holds.md), [state-witnesses](state-witnesses.md), [unfetched-group-after-restore](unfetched-group-after-restore.md),
  [unrepeated-answers](unrepeated-answers.md), [unsigned-control-operations](unsigned-control-operations.md)
- **The relay's restores, salvage and backups:** [account-changes-after-a-restore](account-changes-after-a-restore.md),
  [account-changes-of-other-backups](account-changes-of-other-backups.md), [backup-during-changes](backup-during-changes.md),
  [backup-found-corruption-silently](backup-found-corruption-silently.md), [backup-waits-for-one-node](backup-waits-for-one-node.md),
  [discard-of-only-copies](discard-of-only-copies.md), [forced-recovery-after-forked-split](forced-recovery-after-forked-split.md),
  [forgotten-branches](forgotten-branches.md), [forked-maps](forked-maps.md), [image-of-a-lost-history](image-of-a-lost-history.md),
  [keep-parent-after-two-splits](keep-parent-after-two-splits.md), [leaderless-backups](leaderless-backups.md), [merged-salvage](merged-salvage.md),
  [needless-forced-recovery](needless-forced-recovery.md), [recovery-ignored-unreachable-child](recovery-ignored-unreachable-child.md),
  [recovery-of-a-serving-shard](recovery-of-a-serving-shard.md), [restore-after-moves](restore-after-moves.md),
  [restore-and-fork-decisions](restore-and-fork-decisions.md), [restore-lost-recorded-changes](restore-lost-recorded-changes.md),
  [restore-superseded-an-added-node](restore-superseded-an-added-node.md), [restored-change-stops-first-release](restored-change-stops-first-release.md),
  [restored-child-of-an-earlier-release](restored-child-of-an-earlier-release.md),
  [restored-shard-served-suspended-accounts](restored-shard-served-suspended-accounts.md), [rollback-proofs-that-got-lost](rollback-proofs-that-got-lost.md),
  [salvage-ignored-compact-checkpoints](salvage-ignored-compact-checkpoints.md), [salvage-ignored-the-journal](salvage-ignored-the-journal.md),
  [salvage-lost-first-commits](salvage-lost-first-commits.md), [salvage-ranking](salvage-ranking.md), [salvaged-shard-retention](salvaged-shard-retention.md),
  [unmerged-salvage](unmerged-salvage.md), [unnamed-backup-file](unnamed-backup-file.md)
- **The relay's disks and store:** [activation-on-full-disk](activation-on-full-disk.md), [chunk-beyond-its-mailbox](chunk-beyond-its-mailbox.md),
  [compaction-without-space](compaction-without-space.md), [disk-without-space-freed-nothing](disk-without-space-freed-nothing.md),
  [flush-without-space](flush-without-space.md), [group-copies-filled-disks](group-copies-filled-disks.md),
  [io-error-taken-for-corruption](io-error-taken-for-corruption.md), [late-mounted-disks](late-mounted-disks.md), [lowered-retention](lowered-retention.md),
  [mailbox-walks-on-the-event-loop](mailbox-walks-on-the-event-loop.md), [migration-stalled-on-a-low-disk](migration-stalled-on-a-low-disk.md),
  [oversized-snapshot](oversized-snapshot.md), [repeated-snapshots](repeated-snapshots.md), [split-on-full-disks](split-on-full-disks.md),
  [start-truncated-damaged-journal](start-truncated-damaged-journal.md), [suspended-replica-missed-trims](suspended-replica-missed-trims.md),
  [sweep-deleted-repair-marker](sweep-deleted-repair-marker.md), [temporary-file-error-taken-for-corruption](temporary-file-error-taken-for-corruption.md),
  [torn-journal-quarantined-intact-disk](torn-journal-quarantined-intact-disk.md), [two-damaged-replicas](two-damaged-replicas.md),
  [unsynced-node-directory](unsynced-node-directory.md), [upgrade-refused-own-disk](upgrade-refused-own-disk.md),
  [waiting-checkpoint-held-deletions](waiting-checkpoint-held-deletions.md), [wal-exhausted-descriptors](wal-exhausted-descriptors.md),
  [wal-release-not-repeated](wal-release-not-repeated.md), [withheld-sends-rewrote-logs](withheld-sends-rewrote-logs.md)
- **Bindings and commands:** [abandoned-node-directory](abandoned-node-directory.md), [byte-order-mark-in-pem](byte-order-mark-in-pem.md),
  [cancelled-open](cancelled-open.md), [client-tool-mismatches](client-tool-mismatches.md), [clients-hid-changes](clients-hid-changes.md),
  [closed-client](closed-client.md), [collected-client](collected-client.md), [discarded-recovery-key](discarded-recovery-key.md),
  [examples-skip-messages](examples-skip-messages.md), [interrupted-calls](interrupted-calls.md), [kotlin-close](kotlin-close.md),
  [kotlin-flow-cancellation](kotlin-flow-cancellation.md), [kotlin-wake-thread](kotlin-wake-thread.md), [locked-send-exit-code](locked-send-exit-code.md),
  [misleading-operator-commands](misleading-operator-commands.md), [missing-replicas-alert](missing-replicas-alert.md), [no-op-command-state](no-op-command-state.md),
  [pages-across-an-upload](pages-across-an-upload.md), [partial-node-directory](partial-node-directory.md), [python-exit](python-exit.md),
  [rate-limit-alert](rate-limit-alert.md), [status-stuck-forwards](status-stuck-forwards.md), [subscription-after-a-fork](subscription-after-a-fork.md),
  [unprinted-recovery-key](unprinted-recovery-key.md), [watch-blocked-output](watch-blocked-output.md), [watch-late-messages](watch-late-messages.md),
  [watch-of-an-undone-edit](watch-of-an-undone-edit.md), [watch-omits-backlog](watch-omits-backlog.md)
- **Replicas, nodes and connections:** [abandoned-connections](abandoned-connections.md), [accounts-of-a-pending-split](accounts-of-a-pending-split.md),
  [burst-suspended-node-forever](burst-suspended-node-forever.md), [clock-jump-between-ticks](clock-jump-between-ticks.md),
  [deferred-sends-were-charged](deferred-sends-were-charged.md), [downgrade-loses-bootstrap-id](downgrade-loses-bootstrap-id.md),
  [earlier-node-isolates-its-successor](earlier-node-isolates-its-successor.md), [epochs-wait-for-the-first-release](epochs-wait-for-the-first-release.md),
  [former-voters-after-a-move](former-voters-after-a-move.md), [forward-to-a-wiped-node](forward-to-a-wiped-node.md), [idle-admin-connections](idle-admin-connections.md),
  [intermediate-certificate-expiry](intermediate-certificate-expiry.md), [large-entry-on-slow-links](large-entry-on-slow-links.md),
  [large-send-results](large-send-results.md), [login-on-a-mute-node](login-on-a-mute-node.md), [memory-of-logins-and-requests](memory-of-logins-and-requests.md),
  [narrower-backlog](narrower-backlog.md), [one-time-key-claims](one-time-key-claims.md), [operator-file-as-cluster-state](operator-file-as-cluster-state.md),
  [postponed-split-blocked-moves](postponed-split-blocked-moves.md), [pre-votes-as-answers](pre-votes-as-answers.md), [push-retries](push-retries.md),
  [rebuild-of-one-replica](rebuild-of-one-replica.md), [refused-sign-up-spent-token](refused-sign-up-spent-token.md),
  [replaced-machine-returns](replaced-machine-returns.md), [requests-only-logins](requests-only-logins.md), [restart-reservations](restart-reservations.md),
  [restart-with-a-broken-link](restart-with-a-broken-link.md), [resubscription-stopped-a-node](resubscription-stopped-a-node.md),
  [second-cluster-is-undetectable](second-cluster-is-undetectable.md), [silent-proxy](silent-proxy.md), [stop-notices](stop-notices.md),
  [superseded-child-kept-serving](superseded-child-kept-serving.md), [survey-with-an-older-map](survey-with-an-older-map.md),
  [suspended-replica-missed-a-split](suspended-replica-missed-a-split.md), [takeover-beside-an-unfit-replica](takeover-beside-an-unfit-replica.md),
  [takeover-on-an-isolated-node](takeover-on-an-isolated-node.md), [token-reuse-after-a-clock-jump](token-reuse-after-a-clock-jump.md),
  [trace-of-expired-envelope](trace-of-expired-envelope.md), [unfinalized-upgrade-was-invisible](unfinalized-upgrade-was-invisible.md),
  [upgrade-blocked-epochs](upgrade-blocked-epochs.md), [upgrade-false-conflict](upgrade-false-conflict.md),
  [wake-up-after-account-change](wake-up-after-account-change.md), [wake-up-order-and-interval](wake-up-order-and-interval.md)
- **Devices, keys and history:** [aborted-catch-up](aborted-catch-up.md), [acknowledgement-before-keys](acknowledgement-before-keys.md),
  [cutoff-with-counter-zero](cutoff-with-counter-zero.md), [cutoffs-filled-the-sync-window](cutoffs-filled-the-sync-window.md),
  [damaged-database-pages](damaged-database-pages.md), [damaged-headers](damaged-headers.md), [delivered-without-an-event](delivered-without-an-event.md),
  [device-list-length](device-list-length.md), [displaced-device-lists](displaced-device-lists.md), [empty-device-list](empty-device-list.md),
  [endless-repeated-answers](endless-repeated-answers.md), [evicted-sessions](evicted-sessions.md), [expired-own-conversation](expired-own-conversation.md),
  [flush-before-completion](flush-before-completion.md), [hidden-pending-message](hidden-pending-message.md), [keys-discarded-by-a-delete](keys-discarded-by-a-delete.md),
  [late-device-lists](late-device-lists.md), [lost-device-reported-as-revoked](lost-device-reported-as-revoked.md), [lost-receipts](lost-receipts.md),
  [migration-on-full-disk](migration-on-full-disk.md), [overtaken-answers](overtaken-answers.md), [preview-of-deleted-message](preview-of-deleted-message.md),
  [pruning-hidden-revisions](pruning-hidden-revisions.md), [read-error-taken-for-wrong-key](read-error-taken-for-wrong-key.md), [read-marker-event](read-marker-event.md),
  [receipt-for-a-new-device](receipt-for-a-new-device.md), [receipt-to-blocked-account](receipt-to-blocked-account.md),
  [recovered-device-passed-forgeries-on](recovered-device-passed-forgeries-on.md), [refusal-before-an-incarnation](refusal-before-an-incarnation.md),
  [reissued-marker-digest](reissued-marker-digest.md), [relative-directory](relative-directory.md), [release-after-failed-commit](release-after-failed-commit.md),
  [repeated-read-marker](repeated-read-marker.md), [restarted-key-wait](restarted-key-wait.md), [revoked-key-with-a-member](revoked-key-with-a-member.md),
  [second-link-approval](second-link-approval.md), [self-revocation-before-an-answer](self-revocation-before-an-answer.md),
  [send-after-deletion-and-restart](send-after-deletion-and-restart.md), [send-during-retirement](send-during-retirement.md),
  [sync-and-unavailable-shards](sync-and-unavailable-shards.md), [sync-of-a-key-retirement](sync-of-a-key-retirement.md),
  [undecryptable-and-lost-own-operations](undecryptable-and-lost-own-operations.md), [unknown-authors](unknown-authors.md),
  [unknown-device-message](unknown-device-message.md), [unknown-recipient](unknown-recipient.md), [unreadable-blocks](unreadable-blocks.md),
  [unrecorded-direct-peer](unrecorded-direct-peer.md), [unrelated-suppliers](unrelated-suppliers.md), [waiting-for-a-cutoff](waiting-for-a-cutoff.md)
- **Devices after a restore:** [backup-failure-reason](backup-failure-reason.md), [forked-device-lists](forked-device-lists.md),
  [late-correspondents](late-correspondents.md), [no-promise-after-a-relay-restore](no-promise-after-a-relay-restore.md),
  [order-after-an-undetected-restore](order-after-an-undetected-restore.md), [preview-after-new-epoch](preview-after-new-epoch.md),
  [restore-over-a-log](restore-over-a-log.md), [restored-copies](restored-copies.md), [restored-write-after-no-op](restored-write-after-no-op.md),
  [sign-up-backup](sign-up-backup.md), [unblock-after-relay-restore](unblock-after-relay-restore.md)
- **Test tools:** [departing-senders](departing-senders.md), [overlapping-disk-faults](overlapping-disk-faults.md),
  [refuting-voter-counted-as-follower](refuting-voter-counted-as-follower.md)
