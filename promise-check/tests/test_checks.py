"""Each test alters a correct record in one way, and expects the violation that the alteration causes."""

import pytest
import relay_pb2 as relay
from script import ALICE, BOB, CAROL, RETENTION_S, Script, build_deliver, build_resync, build_send, build_welcome

from promise_check.checks import Expectations
from promise_check.history import MAX_BODY_BYTES
from promise_check.identity import DeviceAddress
from promise_check.record import Outage


@pytest.fixture
def script() -> Script:
    return Script()


def get_envelope(script: Script, name: str) -> relay.Envelope:
    return script.get_received(name).deliver.envelopes[0]


def resize_carols_gap(script: Script, last_sequence: int) -> None:
    script.get_received("expired").resync_required.resume_cursor.sequence = last_sequence
    script.get_sent("carol confirms").subscribe.cursor.sequence = last_sequence
    script.get_received("carol 3").deliver.first_sequence = last_sequence + 1
    script.get_received("carol drained").caught_up.sequence = last_sequence + 1


def reconnect_bob(script: Script, sequence: int, answer: relay.ServerMessage) -> None:
    script.add_login("again", 20, DeviceAddress(BOB, 1), 2, build_welcome(3))
    script.add_subscription("subscribes again", 20, sequence)
    script.add_step("answer", 20, answer)


def test_correct_record(script: Script) -> None:
    assert script.find_kinds() == set()


def test_acknowledged_send_is_absent(script: Script) -> None:
    script.remove_step("bob 2")
    script.get_received("bob caught up").caught_up.sequence = 1
    script.get_received("bob 3").deliver.first_sequence = script.get_received("bob drained").caught_up.sequence = 2
    assert script.find_kinds() == {"lost"}


@pytest.mark.parametrize(
    ("first_step", "next_step", "kinds"),
    [("send 2", "bob 1", {"accepted_by_minority"}), ("send 1", "ack", set()), ("ack", "bob 1", set())],
)
def test_send_during_outage(script: Script, first_step: str, next_step: str, kinds: set[str]) -> None:
    script.add_step("outage starts", 0, Outage(is_start=True))
    script.add_step("outage ends", 0, Outage(is_start=False))
    script.move_before(first_step, "outage starts")
    script.move_before(next_step, "outage ends")
    assert script.find_kinds() == kinds


def test_deleted_account_logs_in(script: Script) -> None:
    script.add_exchange("deletion", 6, relay.Request(delete_account=relay.DeleteAccount()), relay.Response())
    refusal = relay.ServerMessage(error=relay.Error(code=relay.ERROR_CODE_ACCOUNT_DELETED))
    script.add_login("refused", 20, DeviceAddress(CAROL, 1), 3, refusal)
    assert script.find_kinds() == set()
    script.add_login("admitted", 21, DeviceAddress(CAROL, 1), 3, build_welcome(1))
    assert script.find_kinds() == {"deletion_ignored"}


def test_account_is_deleted_without_a_request(script: Script) -> None:
    refusal = relay.ServerMessage(error=relay.Error(code=relay.ERROR_CODE_ACCOUNT_DELETED))
    script.add_login("refused", 20, DeviceAddress(CAROL, 1), 3, refusal)
    assert script.find_kinds() == {"wrong_error"}


def test_gap_is_too_small_for_the_absent_sends(script: Script) -> None:
    resize_carols_gap(script, 1)
    assert script.find_kinds() == {"lost"}


def test_unacknowledged_send_reaches_only_one_mailbox(script: Script) -> None:
    script.remove_step("carol 3")
    script.get_received("carol drained").caught_up.sequence = 2
    assert script.find_kinds() == {"partial_fan_out"}


def test_accepted_send_reaches_no_mailbox(script: Script) -> None:
    for name in ("bob", "carol"):
        script.remove_step(f"{name} 3")
        script.get_received(f"{name} drained").caught_up.sequence = 2
    assert script.find_kinds() == {"partial_fan_out"}


def test_send_has_two_sequences(script: Script) -> None:
    script.add_step("repeated", 2, build_deliver(4, 4, b"header"))
    assert script.find_kinds() == {"duplicated"}


def test_sends_are_swapped(script: Script) -> None:
    get_envelope(script, "bob 1").body, get_envelope(script, "bob 2").body = b"\2", b"\1"
    assert script.find_kinds() == {"reordered"}


def test_sequence_changes_its_send(script: Script) -> None:
    reconnect_bob(script, 1, build_deliver(2, 4, b"header"))
    assert "diverged" in script.find_kinds()


def test_sequence_is_skipped(script: Script) -> None:
    reconnect_bob(script, 1, build_deliver(3, 4, b"header"))
    assert script.find_kinds() == {"silent_gap"}


def test_caught_up_skips_a_sequence(script: Script) -> None:
    reconnect_bob(script, 2, relay.ServerMessage(caught_up=relay.CaughtUp(sequence=3)))
    assert script.find_kinds() == {"silent_gap"}


def test_cursor_ahead_is_accepted(script: Script) -> None:
    reconnect_bob(script, 9, relay.ServerMessage(caught_up=relay.CaughtUp(sequence=9)))
    assert script.find_kinds() == {"silent_gap"}


def test_caught_up_misses_an_acknowledged_send(script: Script) -> None:
    script.move_before("bob 2", "bob caught up check", "bob caught up")
    script.get_received("bob caught up").caught_up.sequence = 1
    assert script.find_kinds() == {"stale_read"}


def test_caught_up_misses_a_delivered_send(script: Script) -> None:
    reconnect_bob(script, 2, relay.ServerMessage(caught_up=relay.CaughtUp(sequence=2)))
    script.move_before("settled", "again challenge", "again login", "again answer", "subscribes again", "answer")
    assert script.find_kinds() == {"stale_read"}


@pytest.mark.parametrize(("field", "value"), [("body", b"other"), ("header", b"other"), ("sender_device_index", 2)])
def test_envelope_is_altered(script: Script, field: str, value: object) -> None:
    setattr(get_envelope(script, "tablet 1"), field, value)
    assert script.find_kinds() == {"corrupted"}


def test_explicit_devices_are_ignored(script: Script) -> None:
    script.get_sent("send 1").send.recipients[0].explicit_devices = True
    assert script.find_kinds() == {"misdelivered"}


def test_new_device_gets_an_earlier_send(script: Script) -> None:
    script.move_before("addition request", "send 1", "send 2", "send 3", "ack")
    assert "misdelivered" in script.find_kinds()


def test_credit_is_exceeded(script: Script) -> None:
    script.get_sent("bob subscribes").subscribe.credit_bytes = 39
    assert script.find_kinds() == {"credit_exceeded"}


def test_envelope_expires_early(script: Script) -> None:
    script.get_step("returned login").delay_s = RETENTION_S - 1
    assert script.find_kinds() == {"expired_early"}


def test_envelope_expires_late(script: Script) -> None:
    reconnect_bob(script, 1, build_deliver(2, 2, b"header"))
    assert script.find_kinds() == {"expired_late"}


def test_trim_exceeds_the_acknowledgement(script: Script) -> None:
    reconnect_bob(script, 0, build_resync(relay.RESYNC_REASON_TRIMMED, 1, 2))
    assert script.find_kinds() == set()
    script.get_received("answer").resync_required.resume_cursor.sequence = 3
    assert script.find_kinds() == {"expired_early"}


def test_gap_omits_its_sender(script: Script) -> None:
    script.get_received("expired").resync_required.ClearField("sender_account_ids")
    assert script.find_kinds() == {"sender_omitted"}


def test_gap_is_larger_than_what_was_sent(script: Script) -> None:
    resize_carols_gap(script, 3)
    assert script.find_kinds() == {"false_gap"}


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("reason", relay.RESYNC_REASON_TRIMMED),
        ("reason", relay.RESYNC_REASON_CURSOR_AHEAD),
        ("first_missing_sequence", 2),
    ],
)
def test_gap_is_wrong(script: Script, field: str, value: int) -> None:
    setattr(script.get_received("expired").resync_required, field, value)
    assert "false_gap" in script.find_kinds()


def test_mailbox_is_never_checked(script: Script) -> None:
    script.remove_step("carol drained")
    assert script.find_kinds() == {"not_drained"}


def test_refused_send_is_delivered(script: Script) -> None:
    script.add_step("refused", 4, build_deliver(2, 3))
    get_envelope(script, "refused").body = bytes(MAX_BODY_BYTES + 1)
    assert script.find_kinds() == {"refused_but_delivered"}


@pytest.mark.parametrize("index", [0, 1])
def test_send_result_is_omitted(script: Script, index: int) -> None:
    del script.get_received("ack").send_ack.results[index]
    assert script.find_kinds() == {"wrong_result"}


def test_newer_device_list_is_not_reported(script: Script) -> None:
    script.get_sent("send 2").send.recipients[0].device_list_version = 1
    assert script.find_kinds() == {"wrong_result"}


def test_ack_names_an_unknown_send(script: Script) -> None:
    script.get_received("ack").send_ack.accepted_send_id = 99
    assert "unexplained_answer" in script.find_kinds()


def test_welcome_forgets_an_accepted_send(script: Script) -> None:
    script.get_received("clone answer").welcome.send_state.CopyFrom(
        relay.SendAck(accepted_sequence=3, accepted_send_id=3)
    )
    assert script.find_kinds() == {"stale_read"}


@pytest.mark.parametrize(("sequence", "expected_kinds"), [(1, {"stale_read"}), (2, set()), (3, {"stale_read"})])
def test_welcome_forgets_a_completion(script: Script, sequence: int, expected_kinds: set[str]) -> None:
    """Only send 2 has no result."""
    script.get_received("clone answer").welcome.send_state.pending_sequences[:] = [sequence, 4]
    assert script.find_kinds() == expected_kinds


def test_connection_forgets_a_completion(script: Script) -> None:
    ack = relay.SendAck(accepted_sequence=4, accepted_send_id=4, pending_sequences=[2, 4])
    script.add_step("later ack", 7, relay.ServerMessage(send_ack=ack))
    assert script.find_kinds() == {"stale_read"}


def test_acknowledged_send_is_refused_after_a_login(script: Script) -> None:
    refusal = relay.Error(code=relay.ERROR_CODE_LIMIT_EXCEEDED)
    script.get_received("clone answer").welcome.send_state.results.add(send_sequence=2, refusal=refusal)
    assert script.find_kinds() == {"wrong_result"}


def test_welcome_has_an_old_device_list(script: Script) -> None:
    script.get_received("tablet answer").welcome.device_list_version = 1
    assert script.find_kinds() == {"stale_read"}


@pytest.mark.parametrize("later_epoch", [0, 5])
def test_two_copies_use_one_sequence(script: Script, later_epoch: int) -> None:
    script.get_received("replacement answer").welcome.epoch = later_epoch
    script.add_step("other", 7, build_send(4, b"other"))
    script.get_sent("other").send.send_id = 44
    script.add_step(
        "other ack", 7, relay.ServerMessage(send_ack=relay.SendAck(accepted_sequence=4, accepted_send_id=44))
    )
    script.move_before("replacement challenge", "other", "other ack")
    assert "clone_accepted" in script.find_kinds()


def test_replaced_incarnation_sends(script: Script) -> None:
    script.add_step("late", 1, build_send(5))
    script.add_step("late delivery", 6, build_deliver(4, 5))
    assert "clone_accepted" in script.find_kinds()


def test_replaced_incarnation_logs_in(script: Script) -> None:
    script.get_received("superseded answer").CopyFrom(script.get_received("clone answer"))
    assert script.find_kinds() == {"clone_accepted"}


def test_revoked_device_logs_in(script: Script) -> None:
    script.get_received("revoked answer").CopyFrom(build_welcome(3))
    assert script.find_kinds() == {"revocation_ignored"}


def test_revoked_device_receives(script: Script) -> None:
    script.add_step("late", 4, build_deliver(2, 4))
    assert script.find_kinds() == {"revocation_ignored"}


def test_revoked_device_sends(script: Script) -> None:
    script.add_step("late", 4, build_send(1, b"late"))
    ack = relay.SendAck(accepted_sequence=1, accepted_send_id=1, pending_sequences=[1])
    script.add_step("late ack", 4, relay.ServerMessage(send_ack=ack))
    assert "revocation_ignored" in script.find_kinds()


def test_prekey_of_a_revoked_device_is_returned(script: Script) -> None:
    script.move_before("settled", "claim 2 request", "claim 2")
    assert script.find_kinds() == {"revocation_ignored"}


def test_login_is_replayed(script: Script) -> None:
    script.get_sent("returned login").CopyFrom(script.get_sent("carol login"))
    assert script.find_kinds() == {"unauthenticated_login"}


@pytest.mark.parametrize("code", ["UNKNOWN_ACCOUNT", "UNAUTHENTICATED", "DEVICE_REVOKED", "DEVICE_SUPERSEDED"])
def test_valid_login_is_refused(script: Script, code: str) -> None:
    script.add_login(
        "refused", 20, DeviceAddress(CAROL, 1), 3, relay.ServerMessage(error=relay.Error(code=f"ERROR_CODE_{code}"))
    )
    assert script.find_kinds() == {"wrong_error"}


def test_valid_request_is_refused(script: Script) -> None:
    script.get_received("list").response.error.code = relay.ERROR_CODE_UNKNOWN_ACCOUNT
    assert script.find_kinds() == {"wrong_error"}


def test_first_epoch_that_is_not_zero_excuses_no_loss(script: Script) -> None:
    for step in script.steps:
        if isinstance(step.message, relay.ServerMessage) and step.message.HasField("welcome"):
            step.message.welcome.epoch = 7
        elif isinstance(step.message, relay.ClientMessage) and step.message.HasField("subscribe"):
            step.message.subscribe.cursor.epoch = 7
    script.get_received("expired").resync_required.resume_cursor.epoch = 7
    assert script.find_kinds() == set()
    test_unacknowledged_send_reaches_only_one_mailbox(script)


def test_epoch_changes(script: Script) -> None:
    script.get_received("replacement answer").welcome.epoch = 5
    assert script.find_kinds() == {"epoch_changed"}
    assert script.find_kinds(Expectations(RETENTION_S, allows_data_loss=True)) == set()


def test_new_epoch_is_hidden_from_a_device_without_a_cursor(script: Script) -> None:
    script.get_received("replacement answer").welcome.epoch = 5
    script.add_step("subscribes", 8, relay.ClientMessage(subscribe=relay.Subscribe()))
    script.add_step("answer", 8, relay.ServerMessage(caught_up=relay.CaughtUp()))
    assert script.find_kinds(Expectations(RETENTION_S, allows_data_loss=True)) == {"silent_gap"}


def test_new_device_is_told_of_an_epoch_change(script: Script) -> None:
    script.add_step("subscribes", 8, relay.ClientMessage(subscribe=relay.Subscribe()))
    script.add_step("answer", 8, build_resync(relay.RESYNC_REASON_EPOCH_CHANGED, 0, 0))
    assert script.find_kinds() == {"false_gap"}


def test_epoch_returns(script: Script) -> None:
    script.get_received("clone answer").welcome.CopyFrom(relay.Welcome(epoch=5, device_list_version=1))
    assert "stale_read" in script.find_kinds(Expectations(RETENTION_S, allows_data_loss=True))


def test_device_list_is_old(script: Script) -> None:
    device_list = script.get_received("list").response.device_list
    device_list.version = 1
    del device_list.entries[1]
    assert script.find_kinds() == {"stale_read"}


def test_device_list_is_altered(script: Script) -> None:
    script.get_received("list").response.device_list.entries[1].signature = ALICE
    assert script.find_kinds() == {"corrupted"}


@pytest.mark.parametrize(("key", "kind"), [(b"1", "prekey_reused"), (b"3", "corrupted")])
def test_prekey_is_wrong(script: Script, key: bytes, kind: str) -> None:
    script.get_received("claim 2").response.claimed_prekeys.prekeys[0].prekey.key = key
    assert script.find_kinds() == {kind}


def test_prekey_is_omitted(script: Script) -> None:
    del script.get_received("claim 2").response.claimed_prekeys.prekeys[0]
    assert script.find_kinds() == {"wrong_result"}


@pytest.mark.parametrize(("record", "kind"), [(b"old", "stale_read"), (b"other", "corrupted")])
def test_record_is_wrong(script: Script, record: bytes, kind: str) -> None:
    script.get_received("get").response.record = record
    assert script.find_kinds() == {kind}


def test_record_is_absent(script: Script) -> None:
    script.get_received("get").response.error.code = relay.ERROR_CODE_NOT_FOUND
    assert script.find_kinds() == {"stale_read"}


@pytest.mark.parametrize(("successor", "kinds"), [("old put request", {"stale_read"}), ("get request", set())])
def test_unanswered_write_takes_effect_only_if_not_overtaken(script: Script, successor: str, kinds: set[str]) -> None:
    request = relay.Request(request_id=1000, put_recovery_record=relay.PutRecoveryRecord(record=b"late"))
    script.add_step("late put", 1, relay.ClientMessage(request=request))
    script.move_before(successor, "late put")
    script.get_received("get").response.record = b"late"
    assert script.find_kinds() == kinds
