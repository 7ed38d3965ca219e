"""Each test alters a correct record of SDK devices in one way, and expects the violation that the alteration causes."""

from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from promise_check.checks import Expectations
from promise_check.sdk import record
from promise_check.sdk.checks import find_violations
from promise_check.sdk.model import Model
from promise_check.sdk.record import Action, Message, Observation, Snapshot, Submitted, Viewed
from promise_check.sdk.scan import find_texts, scan_relay_files

LONG_RETENTION = Expectations(3600)
SHORT_RETENTION = Expectations(6)
ONE, TWO, THREE, FIRST_EDIT, SECOND_EDIT = (f"{record.TEXT_PREFIX}{number}." for number in range(5))
EDITED = Message("1", "alice", SECOND_EDIT, is_edited=True)
UNREAD_EDITED = EDITED._replace(is_unread=True)
DELETED = Message("2", "alice", None, is_deleted=True)
READ = Message("3", "alice", THREE)
UNREAD = READ._replace(is_unread=True)
FINAL_MESSAGES = (EDITED, DELETED, READ)


def build_view(device: str, *messages: Message, has_gap: bool = False, is_final: bool = False) -> Viewed:
    unread_count = sum(message.is_unread for message in messages)
    return Viewed(device, "chat", Snapshot(messages, unread_count, has_gap, "digest"), is_final)


class Script:
    """Alice's laptop sends three messages, edits the first twice and deletes the second. Bob's phone reads them."""

    def __init__(self) -> None:
        unread_messages = (UNREAD_EDITED, DELETED, UNREAD)
        self.steps: dict[str, Observation] = {
            "laptop": record.DeviceAdded("laptop", "alice"),
            "phone": record.DeviceAdded("phone", "bob"),
            "tablet": record.DeviceAdded("tablet", "bob"),
            "create": record.ConversationCreated("chat", frozenset(["alice", "bob"])),
            "send 1": Submitted("laptop", "chat", Action.SEND, "1", ONE),
            "send 2": Submitted("laptop", "chat", Action.SEND, "2", TWO),
            "send 3": Submitted("laptop", "chat", Action.SEND, "3", THREE),
            "first edit": Submitted("laptop", "chat", Action.EDIT, "1", FIRST_EDIT, ONE),
            "second edit": Submitted("laptop", "chat", Action.EDIT, "1", SECOND_EDIT, FIRST_EDIT),
            "delete": Submitted("laptop", "chat", Action.DELETE, "2"),
            "laptop view": build_view("laptop", EDITED, DELETED, READ._replace(is_pending=True)),
            "flush": record.Flushed("laptop"),
            "tablet sync": record.Synced("tablet"),
            "tablet view": build_view("tablet", *unread_messages),
            "before marker": build_view("phone", *unread_messages),
            "marker": Submitted("phone", "chat", Action.MARK_READ),
            "after marker": build_view("phone", *FINAL_MESSAGES),
            "marker flush": record.Flushed("phone"),
            "last sync": record.Synced("tablet"),
            "laptop final": build_view("laptop", *FINAL_MESSAGES, is_final=True),
            "phone final": build_view("phone", *FINAL_MESSAGES, is_final=True),
            "tablet final": build_view("tablet", *FINAL_MESSAGES, is_final=True),
            "store": record.StoreScanned("phone", frozenset([ONE, SECOND_EDIT, THREE])),
            "relay": record.RelayScanned((), has_account_id=True),
        }

    def insert_steps(self, successor: str, *observations: Observation) -> None:
        steps = list(self.steps.items())
        index = list(self.steps).index(successor)
        steps[index:index] = [(f"{successor} {len(steps) + offset}", each) for offset, each in enumerate(observations)]
        self.steps = dict(steps)

    def change_snapshot(self, name: str, **changes: Any) -> None:  # noqa: ANN401
        view = self.steps[name]
        assert isinstance(view, Viewed) and view.snapshot
        self.steps[name] = replace(view, snapshot=replace(view.snapshot, **changes))

    def find_kinds(self, expectations: Expectations = LONG_RETENTION) -> set[str]:
        events = [record.Event(index, observation) for index, observation in enumerate(self.steps.values())]
        return {violation.kind for violation in find_violations(Model(events), expectations)}


@pytest.fixture
def script() -> Script:
    return Script()


def test_correct_record(script: Script) -> None:
    assert script.find_kinds() == set()


@pytest.mark.parametrize(
    ("messages", "kinds"),
    [
        ((UNREAD_EDITED, DELETED), {"lost"}),
        ((UNREAD_EDITED, UNREAD), {"lost", "silent_gap"}),
        ((UNREAD_EDITED, DELETED, UNREAD, UNREAD), {"duplicated"}),
        ((DELETED, UNREAD_EDITED, UNREAD), {"reordered"}),
        ((UNREAD_EDITED._replace(text=FIRST_EDIT), DELETED, UNREAD), {"edit_lost"}),
        ((Message("1", "alice", ONE, is_unread=True), DELETED, UNREAD), {"edit_lost"}),
        ((UNREAD_EDITED, Message("2", "alice", TWO, is_unread=True), UNREAD), {"delete_lost"}),
        ((UNREAD_EDITED, DELETED._replace(text=TWO), UNREAD), {"corrupted"}),
        ((UNREAD_EDITED, DELETED, UNREAD._replace(text=TWO)), {"corrupted"}),
        ((UNREAD_EDITED, DELETED, UNREAD._replace(is_edited=True)), {"corrupted"}),
        ((UNREAD_EDITED, DELETED, UNREAD._replace(author="carol")), {"corrupted"}),
        ((UNREAD_EDITED, DELETED, DELETED._replace(message_id="3")), {"corrupted", "regressed"}),
        ((UNREAD_EDITED, DELETED, READ), {"wrong_read_state"}),
    ],
)
def test_wrong_view_after_a_sync(script: Script, messages: tuple[Message, ...], kinds: set[str]) -> None:
    script.steps["tablet view"] = build_view("tablet", *messages)
    assert script.find_kinds() == kinds


def test_gap_excuses_missing_operations(script: Script) -> None:
    script.steps["tablet view"] = build_view("tablet", UNREAD, has_gap=True)
    assert script.find_kinds() == set()


def test_operations_are_not_due_before_their_acknowledgement(script: Script) -> None:
    del script.steps["flush"]
    script.steps["tablet view"] = build_view("tablet", Message("1", "alice", ONE, is_unread=True), DELETED)
    assert script.find_kinds() == set()


def test_accepted_message_is_due_after_its_acknowledgement_or_in_a_final_view(script: Script) -> None:
    script.steps["flush"] = record.Accepted("laptop")
    script.steps["tablet view"] = build_view("tablet", UNREAD_EDITED, DELETED)
    assert script.find_kinds() == set()
    script.insert_steps("tablet sync", record.Acknowledged("laptop", "3"))
    assert script.find_kinds() == {"lost"}
    script.steps["tablet view"] = build_view("tablet", UNREAD_EDITED, DELETED, UNREAD)
    script.insert_steps("laptop final", record.BackupSaved("laptop"))
    script.insert_steps("laptop final", Submitted("laptop", "chat", Action.SEND, "4", "fourth"))
    script.insert_steps("laptop final", record.BackupRestored("laptop"))
    assert script.find_kinds() == set()
    names = list(script.steps)
    script.insert_steps(names[names.index("laptop final") - 1], record.Accepted("laptop"))
    assert script.find_kinds() == {"lost"}


def test_message_that_its_sender_shows_as_acknowledged_is_due(script: Script) -> None:
    del script.steps["flush"]
    script.steps["tablet view"] = build_view("tablet", UNREAD_EDITED)
    assert script.find_kinds() == {"lost"}


def test_unknown_conversation_is_excused_only_on_a_linked_device(script: Script) -> None:
    script.steps["tablet view"] = Viewed("tablet", "chat", None)
    assert script.find_kinds() == {"lost"}
    script.steps["tablet"] = record.DeviceAdded("tablet", "bob", is_linked=True)
    assert script.find_kinds() == set()


def test_own_operation_is_missing_without_a_sync(script: Script) -> None:
    script.steps["laptop view"] = build_view("laptop", EDITED, DELETED, has_gap=True)
    assert script.find_kinds() == {"lost"}


@pytest.mark.parametrize(
    "messages",
    [
        (UNREAD_EDITED, DELETED),
        (UNREAD_EDITED._replace(text=FIRST_EDIT), DELETED, UNREAD),
        (UNREAD_EDITED, Message("2", "alice", TWO, is_unread=True), UNREAD),
    ],
)
def test_view_goes_back_except_after_a_restore(script: Script, messages: tuple[Message, ...]) -> None:
    script.steps["relay"] = build_view("tablet", *messages, has_gap=True)
    assert script.find_kinds() == {"regressed"}
    script.insert_steps("tablet sync", record.BackupSaved("tablet"))
    script.insert_steps("relay", record.BackupRestored("tablet"))
    assert script.find_kinds() == set()


def test_unread_count_differs_from_the_messages(script: Script) -> None:
    script.change_snapshot("tablet view", unread_count=1)
    assert script.find_kinds() == {"wrong_read_state"}


def test_read_marker_does_not_reach_the_other_device(script: Script) -> None:
    script.insert_steps("laptop final", build_view("tablet", EDITED, DELETED, UNREAD))
    assert script.find_kinds() == {"wrong_read_state"}


def test_private_gap_excuses_only_the_read_markers_of_other_devices(script: Script) -> None:
    script.steps["relay"] = build_view("tablet", EDITED, DELETED, UNREAD)
    script.change_snapshot("relay", has_private_gap=True)
    script.change_snapshot("tablet view", has_private_gap=True)
    assert script.find_kinds() == set()
    script.steps["store"] = build_view("phone", EDITED, DELETED, UNREAD)
    script.change_snapshot("store", has_private_gap=True)
    script.change_snapshot("tablet view", messages=(UNREAD_EDITED, DELETED), unread_count=1)
    assert script.find_kinds() == {"wrong_read_state", "lost"}


def test_private_gap_stays_only_if_no_copy_may_be_left(script: Script) -> None:
    script.change_snapshot("tablet final", has_private_gap=True)
    assert script.find_kinds(SHORT_RETENTION) == {"gap_not_closed"}
    script.insert_steps("send 1", record.BackupSaved("tablet"), record.BackupRestored("tablet"))
    assert script.find_kinds() == {"gap_not_closed"}
    assert script.find_kinds(SHORT_RETENTION) == set()
    script.insert_steps("send 1", record.BackupSaved("phone"), record.BackupRestored("phone"))
    assert script.find_kinds() == set()


def test_digests_differ(script: Script) -> None:
    script.change_snapshot("tablet final", digest="other")
    assert script.find_kinds() == {"diverged"}


def test_unacknowledged_message_reaches_only_one_account(script: Script) -> None:
    script.insert_steps("laptop final", Submitted("laptop", "chat", Action.SEND, "4", "fourth"))
    script.change_snapshot("laptop final", messages=(*FINAL_MESSAGES, Message("4", "alice", "fourth")))
    assert script.find_kinds() == {"diverged"}


def test_gap_stays_only_after_expiry_and_a_restore(script: Script) -> None:
    script.change_snapshot("tablet final", has_gap=True)
    assert script.find_kinds(SHORT_RETENTION) == {"gap_not_closed"}
    script.insert_steps("send 1", record.BackupSaved("tablet"), record.BackupRestored("tablet"))
    assert script.find_kinds() == {"gap_not_closed"}
    assert script.find_kinds(SHORT_RETENTION) == set()


def test_gap_stays_for_a_blocker_and_only_after_a_resync_for_the_blocked_account(script: Script) -> None:
    script.change_snapshot("tablet final", has_gap=True)
    assert script.find_kinds(Expectations(3600, allows_data_loss=True)) == {"gap_not_closed"}
    script.insert_steps("flush", record.Blocked("bob", "alice"))
    assert script.find_kinds() == set()
    script.change_snapshot("laptop final", has_gap=True)
    assert script.find_kinds() == {"gap_not_closed"}
    assert script.find_kinds(Expectations(3600, allows_data_loss=True)) == set()


def test_message_stays_pending(script: Script) -> None:
    script.change_snapshot("laptop final", messages=(EDITED, DELETED, READ._replace(is_pending=True)))
    assert script.find_kinds() == {"no_progress"}


def test_device_has_no_final_view(script: Script) -> None:
    del script.steps["tablet final"]
    assert script.find_kinds() == {"not_drained"}


def test_revoked_device_shows_a_later_message(script: Script) -> None:
    script.insert_steps("send 3", record.Revoked("tablet"))
    assert script.find_kinds() == {"revocation_ignored"}


@pytest.mark.parametrize(
    "exclusion", [Submitted("laptop", "chat", Action.REMOVE_MEMBER, "bob"), record.Blocked("bob", "alice")]
)
def test_excluded_account_shows_a_later_message(script: Script, exclusion: Observation) -> None:
    script.insert_steps("send 3", exclusion)
    assert script.find_kinds() == {"misdelivered"}


def test_added_member_shows_an_earlier_message(script: Script) -> None:
    script.steps["create"] = record.ConversationCreated("chat", frozenset(["alice"]))
    script.insert_steps("send 2", Submitted("laptop", "chat", Action.ADD_MEMBER, "bob"))
    assert script.find_kinds() == {"misdelivered"}


@pytest.mark.parametrize(
    ("observation", "kind"),
    [
        (record.StoreScanned("phone", frozenset([SECOND_EDIT, TWO, THREE])), "not_erased"),
        (record.StoreScanned("phone", frozenset()), "scan_failed"),
        (record.RelayScanned(("wal contains a plaintext",), has_account_id=True), "plaintext_on_relay"),
        (record.RelayScanned((), has_account_id=False), "scan_failed"),
        (record.Failed("phone", "CorruptStore"), "sdk_error"),
        (record.Reported("phone", "Conflict", ""), "sdk_error"),
    ],
)
def test_scan_or_call_fails(script: Script, observation: Observation, kind: str) -> None:
    script.steps["last"] = observation
    assert script.find_kinds() == {kind}


@pytest.mark.parametrize("leak", [ONE.encode(), b"c0ffee", b"\xc0\xff\xee"])
def test_scan_finds_a_secret_in_a_nested_file(tmp_path: Path, leak: bytes) -> None:
    (tmp_path / "data").mkdir()
    (tmp_path / "data/wal").write_bytes(b"\0\xab\xcd\0")
    assert scan_relay_files(tmp_path, ["c0ffee"], "abcd") == record.RelayScanned((), has_account_id=True)
    (tmp_path / "data/wal").write_bytes(b"\0" + leak + b"\0")
    scan = scan_relay_files(tmp_path, ["c0ffee"], "abcd")
    assert (len(scan.findings), scan.has_account_id) == (1, False)
    assert find_texts(tmp_path) == ({ONE} if leak == ONE.encode() else set())


def build_file_script() -> Script:
    """Message 3 has a file."""
    script, file = Script(), record.File(THREE, 5)
    script.steps["send 3"] = Submitted("laptop", "chat", Action.SEND, "3", THREE, file=file)
    for name, step in script.steps.items():
        if isinstance(step, Viewed) and step.snapshot:
            *others, last = step.snapshot.messages
            script.change_snapshot(name, messages=(*others, last._replace(file=file)))
    return script


@pytest.mark.parametrize(
    ("message_id", "result", "expected_kinds"),
    [
        ("3", record.DownloadResult.INTACT, set()),
        ("3", record.DownloadResult.OTHER_BYTES, {"corrupted"}),
        ("3", record.DownloadResult.EXPIRED, {"file_lost"}),
        ("2", record.DownloadResult.EXPIRED, set()),
    ],
)
def test_download_is_checked(message_id: str, result: record.DownloadResult, expected_kinds: set[str]) -> None:
    script = build_file_script()
    script.insert_steps("store", record.Downloaded("phone", "chat", message_id, result))
    assert script.find_kinds() == expected_kinds


def test_message_without_its_file_is_corrupted() -> None:
    script = build_file_script()
    script.steps["tablet view"] = build_view("tablet", UNREAD_EDITED, DELETED, UNREAD)
    assert script.find_kinds() == {"corrupted"}


def test_file_may_be_overtaken_but_overtakes_no_text() -> None:
    script = build_file_script()
    file_message = UNREAD._replace(file=record.File(THREE, 5))
    script.steps["tablet view"] = build_view("tablet", UNREAD_EDITED, file_message, DELETED)
    assert script.find_kinds() == {"reordered"}
    script = build_file_script()
    script.insert_steps("send 1", script.steps.pop("send 3"))
    assert script.find_kinds() == set()


@pytest.mark.parametrize(
    ("lifetime_s", "messages", "kinds"),
    [
        (3600, (), {"lost", "regressed"}),
        (3600, FINAL_MESSAGES, set()),
        (5, (), set()),
        (5, FINAL_MESSAGES, {"not_erased"}),
    ],
)
def test_messages_are_shown_until_their_expiry(
    script: Script, lifetime_s: float, messages: tuple[Message, ...], kinds: set[str]
) -> None:
    script.steps["create"] = record.ConversationCreated("chat", frozenset(["alice", "bob"]), lifetime_s)
    for device in ("laptop", "phone", "tablet"):
        script.steps[f"{device} final"] = replace(build_view(device, *messages, is_final=True), start_s=19)
    del script.steps["store"]
    assert script.find_kinds() == kinds


@pytest.mark.parametrize(
    ("editor", "is_flushed", "is_deleted", "kinds"),
    [
        ("laptop", False, True, set()),
        ("laptop", True, True, {"not_erased"}),
        ("laptop", False, False, {"not_erased"}),
        ("desktop", False, True, {"not_erased"}),
    ],
)
def test_expired_message_looks_deleted_only_while_the_edit_of_its_device_is_pending(
    script: Script, editor: str, is_flushed: bool, is_deleted: bool, kinds: set[str]
) -> None:
    message = DELETED._replace(message_id="1") if is_deleted else EDITED._replace(text=FIRST_EDIT)
    script.steps = {
        "laptop": script.steps["laptop"],
        "desktop": record.DeviceAdded("desktop", "alice"),
        "create": record.ConversationCreated("chat", frozenset(["alice", "bob"]), lifetime_s=5),
        "send": script.steps["send 1"],
        "flush": record.Flushed("laptop"),
        "edit": Submitted(editor, "chat", Action.EDIT, "1", FIRST_EDIT, ONE),
        "view": replace(build_view("laptop", message), start_s=19),
    }
    script.insert_steps("view", *[record.Flushed(editor)] * is_flushed)
    assert script.find_kinds() & {"not_erased"} == kinds


def test_expired_text_in_a_store(script: Script) -> None:
    script.steps["create"] = record.ConversationCreated("chat", frozenset(["alice", "bob"]), lifetime_s=5)
    assert script.find_kinds() == {"not_erased"}


def test_deletion_of_a_conversation_erases_only_for_its_account(script: Script) -> None:
    script.steps["marker"] = Submitted("phone", "chat", Action.DELETE_CONVERSATION)
    script.steps["after marker"] = build_view("phone")
    script.steps["phone final"] = build_view("phone", is_final=True)
    script.steps["tablet final"] = build_view("tablet", UNREAD_EDITED, DELETED, UNREAD, is_final=True)
    assert script.find_kinds() == {"not_erased", "diverged"}
    script.steps["tablet final"] = build_view("tablet", is_final=True)
    assert script.find_kinds() == set()
    script.steps["laptop final"] = build_view("laptop", is_final=True)
    assert script.find_kinds() == {"lost", "regressed"}


def test_request_has_no_receipt_until_it_is_accepted(script: Script) -> None:
    script.steps["create"] = record.ConversationCreated("chat", frozenset(["alice", "bob"]), requested_id="bob")
    assert script.find_kinds() == {"wrong_consent"}
    for name in ("tablet view", "before marker", "after marker", "phone final", "tablet final"):
        script.change_snapshot(name, is_request=True)
    assert script.find_kinds() == set()
    script.change_snapshot("laptop final", has_receipt=True)
    assert script.find_kinds() == {"wrong_consent"}
    script.insert_steps("marker flush", Submitted("phone", "chat", Action.ACCEPT))
    assert script.find_kinds() == set()


def test_mute_needs_a_call_and_reaches_the_other_device(script: Script) -> None:
    script.change_snapshot("phone final", is_muted=True)
    assert script.find_kinds() == {"wrong_consent", "diverged"}
    script.insert_steps("marker flush", Submitted("phone", "chat", Action.MUTE))
    script.change_snapshot("tablet final", is_muted=True)
    assert script.find_kinds() == set()


RECEIVED_SIGNAL = record.SignalReceived("phone", "chat", "alice", "typing")


@pytest.mark.parametrize(
    ("observations", "kinds"),
    [
        ([RECEIVED_SIGNAL], set()),
        ([RECEIVED_SIGNAL, RECEIVED_SIGNAL], {"duplicated"}),
        ([replace(RECEIVED_SIGNAL, sender_id="bob")], {"corrupted"}),
        ([replace(RECEIVED_SIGNAL, text="other")], {"corrupted"}),
        ([record.Blocked("bob", "alice"), RECEIVED_SIGNAL], {"misdelivered"}),
        ([record.StoreScanned("phone", frozenset([SECOND_EDIT, THREE, "typing"]))], {"not_erased"}),
    ],
)
def test_signals(script: Script, observations: list[Observation], kinds: set[str]) -> None:
    script.insert_steps("relay", record.SignalSent("laptop", "chat", "typing"), *observations)
    assert script.find_kinds() == kinds
