# Deleting holds

**Problem.** With new groups [on a log](logged-groups.md) and old ones [imported](group-imports.md), two designs for members remained. The older one needed holds, supplements, witnesses, change tags,
two-step removals and their repairs, and most of the device's open bugs and oracle exemptions were theirs.

**Result.** About 4,100 lines of product code, 430 of the simulator and 2,800 of tests are gone, net. No module of `device/`, `device/sync/` or `device/outbox/` is in a cycle; 19, 19 and 2 were.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Groups on a relay before `finalize-upgrade` | Their operations stay pending and delay no other conversation. The device logs in again every 10 s meanwhile, because only a `Welcome` tells of the upgrade | Keeping the old writer for that time: it is the code to delete. Failing the calls: an app cannot know the relay's state offline |
| A writer of the old format | A small one stays behind the hidden `set_unlogged_groups`. It addresses an operation at its creation and repairs nothing. Tests of the evaluator and of imports need it, and so does a creation that 0.2.0 left pending | Only recorded stores: the model tests and the simulator draw thousands of histories |
| Confirmations and no-ops in tests of the evaluator | The tests forge them with `confirm_removal` and `build_no_op` | Keeping maintenance for tests |
| The relay's tags and counts of changes | They stay, for old logs and for devices of 0.2.0. The SDK neither sends nor reads them | |
| A pending operation whose membership operations are damaged | It waits for sync, and delays only its group | Failing it: its no-op has no known recipients either |
| A message from before the import that a removal voids | Still reported as failed. A voided change of members no longer is: `list_members` shows it | |
| Cycles | `gap_state`, `drafts`, `failures` and `sync/exchanges` are new lower layers. No logic changed | |

## Tests

Tests of the mechanisms themselves were deleted with them: when a hold starts and ends, release and cancellation, tags, supplements, resignations, repeated leavings, merges of heads, and repeats of omitted state.
The promises that they protected have these tests. `D` is `logged_groups` of `ruvo`'s `device` tests, and `M` is `logged_groups` of `ruvo-history`'s `merge` tests, which needs no cluster.

| Promise | Deleted tests | Now |
|---|---|---|
| A block or an expiry hides no removal or leaving | `change_tags`, `blocked_admins`, and those of `gaps`, `removals` and `known_issues/leaks` about holds | D `blocks_and_expiry_hide_no_removal`, `changes_of_an_admin_that_everybody_blocks_outlast_its_removal`, `leave_binds_members_and_own_devices_despite_mutual_blocks` |
| A lost or restored store hides none | `lost_removals`, most of `hold_evidence` | D `restored_devices_send_to_the_current_members_although_no_store_has_the_changes`, `recovered_and_restored_admins_send_to_a_group_that_has_become_large`, `relay_restores` |
| Damage hides none | Four of `damage` | D `damaged_headers_hide_no_change_of_members`, `pending_message_waits_for_the_membership_operations_that_damage_has_removed` |
| A gap delays nothing | `known_issues/holds`, `held_message_delays_nothing_else_…`, `answers_that_have_overtaken_an_add_end_no_hold` | D `gap_in_an_offline_admin_delays_no_message` |
| Members that a restore reveals have a gap | Two of `hold_evidence` | D `members_that_a_restored_relay_reveals_have_a_gap_until_they_answer` |
| A new member gets every later message | `omitted_members`, `supplements` | D `member_of_a_concurrent_add_gets_every_message_after_its_acknowledgement`; M `pending_operations_go_to_the_members_at_their_upload`, `edit_reaches_only_the_current_members_that_may_read_its_message` |
| It gets the current state, and no overwritten value | `withheld_state`, eight of `state` | D `new_member_gets_no_value_that_a_blocked_former_member_has_overwritten`, `new_member_has_a_gap_until_an_adder_with_a_gap_has_the_current_state`; M `restored_write_reveals_no_overwritten_value_to_a_new_member` |
| A removed author's operations fail, and are erased | Those about voiding and cancelling in `outbox`, `push`, `removals` and `groups` | D `removed_member_cannot_write_but_deletes`, `failed_operations_are_erased_and_fail_in_a_backup_for_the_same_reason`; M `pending_operations_of_a_removed_admin_fail` |
| A restored outbox reaches no later or removed member | Four of `restored_outbox`, six of `restores`, `known_issues/outboxes` | D `restored_backup_repeats_no_change_and_sends_nothing_to_later_members`; the tests `restored_…`, `reissued_…` and `backup_…` of M |
| Deletion and succession | `linked_device_deletes_…`, `account_that_never_existed_…`, `notice_has_no_effect_…`, two known issues | D `new_device_leaves_the_groups_when_it_deletes_its_account`, `account_that_does_not_exist_never_succeeds_the_last_admin`, `admin_whose_deletion_a_restore_reverts_is_a_member_for_everybody` |
| A refused operation is fetched again | Two of `missing_cutoffs` | `refused_operations_are_fetched_again_once_their_account_answers` |

These are weaker than before:

- `member_supplies_a_large_group_while_its_admin_is_offline` no longer asserts that the member supplies only when it is named. A unit test of `sync` covers that.
- `message_written_offline_does_not_reach_a_member_…` no longer covers an admin's own earlier message, which now reaches that member by design.
- Three tests of the evaluator no longer expect a report for a voided change of members. The history's random runs upload a group's operation at its creation.
- The model no longer checks that views include witnesses, which only the writer needed.
- Seed 1 of `groups_from_before_logs_are_imported` now has another history, and is an expected failure: an expiry takes an old-format leaving from the only other member, and then every copy of the
  group's creation is damaged. No device can evaluate the leaving, so all list that account, with a gap. Replay it with `--seed 1 --imports --all-features --churn`. The oracle got no exemption for it.

The simulator lost `--unlogged-groups` and six exemptions: `can_confirm_members`, `is_lost_member_change`, `may_be_voided_until_loss`, `may_miss_voiding`, `may_omit_device` and `is_released_without`.

## Checks

| Check | Result |
|---|---|
| The device suite | 425 tests pass. It had 487 before the deletion, and others were added meanwhile |
| 200 new seeds from 5000 | Seed 5006 fails with `not_supplied`, as it did before the deletion. An account sends while a member's shard is down, and then leaves. That member never shows the acknowledged messages, and keeps a gap. See [its cause](seed-scans.md#after-the-deletion-of-holds) |
| 100 new seeds from 6000 with `--imports` | None fails. Some such seeds report `DigestMismatch` between an account's devices, which agree in the end. That is [fixed](seed-scans.md#after-the-deletion-of-holds) |
| The reproductions `held-group-message-is-overtaken` and `leaving-after-old-disks-hides-message` | The fault is absent |

The redesign outdates the other two reproductions of membership faults, whose promises the first tests of D cover. `concurrent-adds-lose-message` reads `held_count`.
`add-race-leaks-to-removed-member` expects its stalled upload to add an account, which now never learns of the group.

These reproductions also use the calls for holds, and were not run: `add-of-unavailable-account-blocks-outbox`, `full-group-confirmation-holds-members`, `joint-removal-keeps-member`,
`non-member-holds-group`, `reblock-hides-removal` and `removal-in-group-of-three-stays-held`.
