# Open bugs of the devices

[known-issues.md](../docs/known-issues.md) describes these for users. Each bug of the first two tables has a test, and those [of the last section](#without-a-test) have none that is expected to fail.

Each test asserts the promised behavior and is expected to fail in its last assertion. `cargo test --workspace known_issues` runs the Rust ones, except the three of
`device::tests::admission` and the one of `repeated_grants`. `D` is a module `known_issues` of
`cargo test -p ruvo --test device`, which runs real clusters. `M` is that of `cargo test -p ruvo-history --test merge`, which applies operations
without a relay. Every finder is a model, or the device simulator. Unless a row links to an attempt, none was made when these tests were written.
The bugs of holds [went with them](deleting-holds.md). Those that name voiding, confirmations or claims concern only operations from before a group's import.

## Lost data and security

| Bug | Found by | Cause | Test |
|---|---|---|---|
| A revoked key forges operations through a member during a recovery | A tester | The only copy of the valid history [looks the same](revoked-key-with-a-member.md#what-no-cutoff-can-decide) | D `member_supplies_no_forgery_to_an_account_that_has_lost_all_of_its_devices` |
| A revoked key forges changes of members for a device that fetches the group, if nobody supplies the cutoff within an hour | A tester | Narrowed by [a real attempt](forged-add-during-a-fetch.md#what-remains); the rest looks like an author that has left | `device::tests::admission::key_cutoffs::member_cannot_supply_a_forged_add_to_a_device_that_fetches_the_group` of `ruvo-client` |
| A device of an earlier version passes forgeries on | A tester | It does not mark them. [Refusing unmarked ones was built, and lost valid history](recovered-device-passed-forgeries-on.md) | `device::tests::admission::key_cutoffs::cutoff_also_decides_about_what_the_own_and_the_authors_account_pass_on` of `ruvo-client` |
| A restore in place during a new epoch is undetected | The simulator | The files keep their identity, and the relay has lost the send count: [impossible](limits-of-evidence.md#a-restore-in-place-during-a-new-epoch) | D `restore_in_place_during_a_new_epoch_shows_a_gap` |
| A former member hides its own message | A review | An attempt [kept voided messages for good](indistinguishable-executions.md#what-a-former-member-cannot-verify) | M `former_member_ignores_the_confirmation_of_a_removed_admin` |
| A removal that is lost everywhere is undone | A review | No [evidence](lost-removals.md) survives: [a proof](indistinguishable-executions.md#an-operation-that-the-relay-and-every-store-have-lost) | D `removal_that_the_relay_and_every_store_have_lost_still_protects_later_messages` |
| A leaving that a relay restore has lost does not bind until its device connects | Not recorded | Only that device has the entry: an [accepted cost](group-targets.md#guarantees) of the log | D `leave_that_the_relay_has_lost_binds_before_its_device_connects` |
| A direct conversation that is lost everywhere shows no gap when it is opened again | The simulator | Its next opening looks like its first: [impossible](limits-of-evidence.md#a-conversation-that-is-lost-everywhere). The account shows a gap | D `conversation_that_the_relay_and_every_store_have_lost_shows_a_gap_when_it_is_opened_again` |
| A retry reaches a member that was removed after its encryption | Reading | The message precedes the removal, so no promise is broken. [An attempt passes the test](removed-recipients.md#an-attempt-for-unaccepted-sends), but renews every session at each such reconnect, and was left out without a test under load | D `retry_of_an_unaccepted_send_omits_a_removed_member` |
| A relay restore reverts a revocation | Reading | Only devices have the later entry: [impossible](limits-of-evidence.md#a-revoked-device-after-a-relay-restore) | D `revoked_device_stays_revoked_after_a_relay_restore` |
| An admin's modified client plants a bad signature, after which later members cannot send | A tester | It [looks like an admin of version 0.1.0](limits-of-evidence.md#an-admins-bad-signature); two refusals were built, and failed honest cases | `device::tests::admission::admin_cannot_plant_a_change_that_later_members_cannot_verify` of `ruvo-client` |
| A modified client backdates operations | Reading | Its author chooses an operation's time and view, so it looks concurrent: [impossible](limits-of-evidence.md#backdated-operations) | M `creator_that_left_cannot_backdate_a_removal`, `removed_member_cannot_insert_a_backdated_message_before_the_cutoff_is_complete`, `deleted_admin_cannot_undo_the_changes_of_its_successor` |
| A disk fails some reads for a while, and the device discards those contents | A tester | [Narrowed three times](unreadable-blocks.md). Until the reads succeed, it looks like a bad sector. Keeping such contents for a later read was not attempted | D `content_survives_read_errors_that_end_while_other_blocks_stay_readable` |

## Wrong answers and hangs

| Bug | Found by | Cause | Test |
|---|---|---|---|
| A backup that is restored twice misorders messages | The simulator | Each restore estimates their times anew, and [the attempt without an estimate lost a write](restored-copies.md#a-backup-that-is-restored-twice) | M `messages_of_a_backup_that_is_restored_twice_keep_their_order_if_several_copies_are_lost` |
| A snapshot's pending message follows later ones if a new epoch hides its restore | The simulator | [An attempt backdated every offline message, and hid one from a new member](order-after-an-undetected-restore.md#an-attempt-that-was-reverted) | D `message_from_a_snapshot_precedes_later_ones_although_a_new_epoch_hides_the_restore` |
| A preview shows a message that a later removal voids | A review | [Its mailbox has nothing of that removal yet](preview-after-removal.md#a-removal-that-is-not-confirmed-yet): narrowed, and the rest is indistinguishable | `preview_hides_a_message_that_overtakes_the_removal_of_its_author` of `ruvo-client` |
| A client that Kotlin's `withTimeout` discards keeps other processes out until the call is repeated or it is collected | Reading | [Narrowed](discarded-recovery-key.md#a-discarded-client). Until a second call, it looks like one that the scope has passed on | Kotlin's `knownIssueDiscardedClientReleasesItsDirectoryToAnotherProcess` |
| An app opens a device whose `create_account` result it never got, which erases the recovery key | Reading | [It looks like an app that has shown the key](discarded-recovery-key.md), unless the app confirms that with a new call. Not attempted | Python's `test_known_issue_open_keeps_the_recovery_key_of_a_discarded_account` |
| A former member keeps a voided message | The simulator | It may not read the later confirmation: [a proof](indistinguishable-executions.md#what-a-former-member-cannot-verify) | M `former_member_hides_a_message_that_is_voided_after_its_removal` |
| After a relay restore and a lost store, a correspondent that returns late keeps a false gap, also in later groups | A tester | [A regression](late-correspondents.md#what-remains), kept because a silent loss was worse; found too late for an attempt | D `late_correspondent_has_no_gap_in_a_group_that_follows_the_recovery` |
| An admin whose device list has forked cannot change a group's members | The simulator | [The log keeps no fork point](group-targets.md#open) | D `admin_changes_the_members_after_its_device_list_has_forked` |
| The delete of a restored message omits a former member | The simulator | [Its audience is that of the restored copy](group-targets.md#open) | M `delete_of_a_restored_message_reaches_a_former_member_that_has_its_first_copy` |
| A device with only the start of a lost branch repeats a removal that the rest has overridden | The simulator | [The repetition looks like a new decision, which cancels the lost add](group-targets.md#open). Not attempted | M `lost_add_binds_although_the_added_account_has_only_its_earlier_removal`, `lost_add_binds_although_another_member_has_only_the_earlier_removal` |
| New members await state for good if only three accounts together cover all versions | The simulator | [`verify_state` combines the terms of two accounts](group-targets.md#open). Not attempted | M `gap_ends_if_only_three_accounts_together_cover_all_versions` |
| Two restored accounts keep a false gap | Reading | Nothing records the conversation of a lost operation. An attempt [hid lost notes](indistinguishable-executions.md#counts-that-name-no-conversation) | D `two_restored_accounts_have_no_gap_for_an_operation_of_another_conversation` |
| An outsider opens a gap for an hour, and for as long as an admin is away | A tester | [Narrowed](outsider-holes.md#the-gap-lasted-for-good). Until then, a new member whose add is delayed looks the same | M `outsider_that_names_an_unknown_add_opens_no_gap` |
| Thousands of invalid claims slow a device | A tester | One evaluation per claim. [A cache was built, and failed the test](membership-claims-cost.md) | `repeated_grants::chain_of_adds_and_invalid_claims_is_evaluated_with_linear_work` of `ruvo-history`'s `merge` tests, which counts work |
| A large restored outbox slows the device | A tester | Each step that applies first copies moves every later restored copy: [narrowed](restored-copies.md#the-cost-of-first-copies) from each page | M `first_copies_of_a_restored_outbox_are_applied_with_linear_work`, which counts updates |
| A clock that is set back after a restore in place misplaces operations | Reading | Only the clock tells an operation of the backup from one that an earlier process has created since the restore: the files are the same | D `message_after_a_restore_in_place_keeps_its_position_although_the_clock_is_set_back` |
| A send after a deletion that was cancelled or timed out fails with `account_deleted` | A tester | Without the response, the device cannot know whether the relay has the request. Refusing sends until it does would stop an offline device; not attempted | D `send_after_a_deletion_that_timed_out_is_refused_or_delivered` |
| `watch` keeps the text of an edit that a removal voids while another command has the device open | A tester | [Its cursor names only new, pending and buffered operations](watch-of-an-undone-edit.md). Found too late for an attempt | `change_cursor_names_the_target_of_an_edit_that_a_removal_voids` of `ruvo-client` |
| Repeating a `recoverAccount` whose result Kotlin's `withTimeout` has discarded fails with `DeviceExists`, although `openDevice` works | A tester | A recovery refuses any complete store. Found too late for an attempt | Kotlin's `knownIssueDiscardedRecoveryCanBeRepeated` |
| A device that another one has revoked or deleted accepts operations, which stay pending | Two testers | [It does not store the relay's refusal](send-after-deletion-and-restart.md). Not attempted | D `other_device_of_a_deleted_account_refuses_operations_once_it_knows` |
| A device without space for its unread messages cannot revoke itself | A tester | A regression, [kept because the lost history was worse](self-revocation-before-an-answer.md): a new device's request may follow those messages | D `device_revokes_itself_without_space_for_its_unread_messages` |

## Without a test

| Bug | Found by | Cause | Why it has no test |
|---|---|---|---|
| An answer overtakes an earlier operation of another conversation, if it has a write of state or a change of members, or its requester has a gap | A tester; reading | [Those must be supplied](order-across-conversations.md) | The order of messages has an ordinary test, which shows the early write of state |
| Devices of earlier versions ignore a successor, hide or misorder messages, evict sessions, and leave no evidence of a removal | Reviews; testers | Their released rules | The suites build no earlier version, and only an upgrade helps |
| An earlier version's backup over a killed app mixes two states; its header damage is undetected | A tester; the simulator | It has no log file and no checksums | The same |
| A device with a standby notices a dead network within 170 s | Reading | Its ping interval | It takes minutes, and is only a delay |
| A revoked device's valid messages are missing, with a gap, while no member has the promised cutoff | A tester | Narrowed. The rest is [indistinguishable from a forgery](waiting-for-a-cutoff.md#what-remains) | An ordinary test, `refused_message_is_a_gap_that_delays_no_send`, shows the gap |
| Keys stay in freed memory; a relay withholds a revocation; fallback keys lack forward secrecy at first | An advisory; reading | [The design](../docs/security.md) | No API shows it, or it needs a modified relay |
| A store that an earlier version has closed does not open without a free inode | A tester | SQLite must create its log, which those versions delete. Not attempted | Only root can mount such a file system |
| The damaged header of a failed write of state is a lasting gap | The simulator | [Its no-op has no second copy](group-targets.md#open). Not attempted | No device can know that the lost header was a no-op. Seed 810018466 shows it |
| A lost leaving is never given back, so an account's two devices disagree without a gap in the group | The simulator | Inferred from the trace and the code. The restore loses the creation, and the link of the device that signed it. Only a3d0 has the leaving, and it connects first. The relay must refuse the creation, so `handle_repair` sets `is_unrepairable` and ends the fetch, which it does not log. Others later give back entries 1 and 2. `store_head` fetches nothing for a head that the stored log contains, so entry 3 is never offered. The block probably only hides the group. A fix could fetch at any new head of an unrepairable log | Found too late. Seed 810028222 at a3389665 shows it |
| An added account keeps a false gap after its add is refused and later given back | The simulator | Inferred. The restore loses the add, and the link of the device that signed it. The trace confirms that the relay refuses the add from both devices of the added account. They move it to a branch, and `truncate_group_log` recomputes `marker_version` without it. When the same entry returns to the log, `replace_group_log` does not resolve the marker again, and the adder, which has its marker, writes no other. The seed also damages the header of a write of state on the adding device, which is not ruled out | Found too late. Seed 810025317 at a3389665 shows it |

No expected-failure test was written for these either:

| Bug | Described in |
|---|---|
| A pruning completes within the last round trips of another device's revocation of itself | [only-copy-of-the-history](only-copy-of-the-history.md#a-pruning-that-is-offline) |
| Damage to an unencrypted store's log, or to a page's checksum, is undetected | [damaged-database-pages](damaged-database-pages.md) |
| A restored outbox sends a message that had failed | [sending.md](../docs/sending.md#after-a-restore-of-the-device) |
| A recovered device passes a forgery on after it has revoked the cutoff's signer | [recovered-device-passed-forgeries-on](recovered-device-passed-forgeries-on.md) |
| Nobody repeats a removal that a relay restore has lost | [logged-groups.md](../docs/logged-groups.md#after-a-restore-of-the-relay) |
| A relay restore loses a group's creation, whose device is then revoked | [group-log.md](../docs/group-log.md#after-a-loss-of-data) |
| A nonexistent account succeeds the last admin while its shard is silent | [known-issues.md](../docs/known-issues.md#groups) |
| A deleted account stays listed in a group that no device has revealed within an hour | [deletion-with-hidden-groups](deletion-with-hidden-groups.md) |
| A new member lacks the state if every earlier member has a gap or has left | [logged-groups.md](../docs/logged-groups.md#conversation-state) |
| A message whose group's shard is silent for 5 s is overtaken | [group-targets](group-targets.md#guarantees) |
| After a relay restore, a device imports a group without a lost change | [group-imports.md](../docs/group-imports.md#limits) |
| Operations fail while no informed device has imported their group | [group-targets](group-targets.md#only-an-informed-device-imports) |
| An import omits a change if every copy of an earlier one is damaged | [deleting-holds](deleting-holds.md#tests). The seed that was its expected failure no longer fails |
| A message that raced with a change of members before the import is hidden or missing | [membership-graph.md](../docs/membership-graph.md#limits) |
| A false gap in two seeds, not diagnosed | [group-targets](group-targets.md#open) |
| An account is no member after a removal, an add and repeated relay restores, not diagnosed | [group-targets](group-targets.md#open) |
| A new epoch leaves a gap although nothing is missing | [device.md](../docs/device.md#gaps) |
| A restored relay lacks a sender's device, or a recipient's account | [unknown-device-message](unknown-device-message.md), [unknown-recipient](unknown-recipient.md) |
| A lost block or unblock wins while the restored relay's clock is behind it | [unblock-after-relay-restore](unblock-after-relay-restore.md#the-latest-change-wins) |
| `sync` and `flush` wait for another account's unavailable shard | [sync-and-unavailable-shards](sync-and-unavailable-shards.md) |
| A killed `send_file` of a stream or a changed file does not resume | [attachments.md](../docs/attachments.md#sending) |
| A paused node of a directory object store stalls a transfer for 30 s | [known-issues.md](../docs/known-issues.md#errors-and-delays) |
| An upgrade on a full disk fails to open the store on iOS or from 0.1.0, and otherwise breaks previews | [migration-on-full-disk](migration-on-full-disk.md) |
| A device of 0.2.0 reads only 2,048 entries of a device list | [device-list-length](device-list-length.md) |
| The SDK has never run on a phone, and Swift was never compiled | [phones](phones.md) |
