"""Checks what the SDK devices showed against the promises. README.md maps each promise to its kinds of violation."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from ..checks import Expectations, Violation
from .model import NEVER, PRIVATE_ACTIONS, Model, Operation
from .record import (
    Action,
    BackupRestored,
    Downloaded,
    DownloadResult,
    Failed,
    Message,
    RelayScanned,
    Reported,
    Snapshot,
    StoreScanned,
    Submitted,
    Synced,
    Viewed,
)
from .signal_checks import check_signals

# No device of the workload equivocates or exceeds a limit.
_UNEXPECTED_EVENT_KINDS = ("Conflict", "DigestMismatch", "OperationRefused")


@dataclass
class _DeviceState:
    """What a device's store must contain, since its last restore."""

    restore_count: int = 0
    # The start of its last successful sync.
    sync_index: int = -1
    snapshots: dict[str, Snapshot] = field(default_factory=dict)


def find_violations(model: Model, expectations: Expectations) -> Iterator[Violation]:
    states: dict[str, _DeviceState] = defaultdict(_DeviceState)
    final_views = []
    for index, (_, observation) in enumerate(model.events):
        match observation:
            case Synced(device):
                states[device].sync_index = index
            case BackupRestored(device):
                states[device] = _DeviceState(states[device].restore_count + 1)
            case Viewed(device, conversation_id, snapshot, is_final):
                yield from _ViewAudit(model, expectations, index, observation, states[device]).find_violations()
                if snapshot:
                    states[device].snapshots[conversation_id] = snapshot
                if is_final:
                    final_views.append(observation)
            case Downloaded():
                yield from _check_download(model, index, observation)
            case Reported(device, kind, description) if kind in _UNEXPECTED_EVENT_KINDS:
                yield Violation("sdk_error", f"{device} (event {index}): {description}")
            case Failed(device, description):
                yield Violation("sdk_error", f"{device} (event {index}): {description}")
            case StoreScanned(device):
                yield from _check_store(model, index, observation, states[device])
            case RelayScanned(findings, has_account_id):
                yield from (Violation("plaintext_on_relay", finding) for finding in findings)
                if not has_account_id:
                    yield Violation("scan_failed", f"the relay's files have no account ID (event {index})")
    yield from _check_final_views(model, expectations, final_views)
    yield from check_signals(model)


def count_events(model: Model) -> Counter[str]:
    """Shows what a run exercised."""
    counts: Counter[str] = Counter()
    for _, observation in model.events:
        counts[observation.action.name if isinstance(observation, Submitted) else type(observation).__name__] += 1
        if isinstance(observation, Submitted):
            counts["files"] += bool(observation.file)
        elif isinstance(observation, Reported):
            counts[observation.kind] += 1
        elif isinstance(observation, Viewed) and observation.snapshot:
            prefix = "final_" if observation.is_final else ""
            counts[f"{prefix}gaps"] += observation.snapshot.has_gap
            counts[f"{prefix}private_gaps"] += observation.snapshot.has_private_gap
    counts["links"] = sum(device.is_linked for device in model.devices.values())
    names = {
        "SEND": "messages",
        "EDIT": "edits",
        "DELETE": "deletes",
        "MARK_READ": "read_markers",
        "DELETE_CONVERSATION": "conversation_deletions",
        "SignalSent": "signals",
        "SignalReceived": "received_signals",
        "REMOVE_MEMBER": "removals",
        "Downloaded": "downloads",
        "Viewed": "views",
        "Killed": "kills",
        "BackupRestored": "restores",
        "Revoked": "revocations",
        "ResyncRequired": "resyncs",
        "InvalidEnvelope": "invalid_envelopes",
    } | {name: name for name in ("files", "links", "gaps", "final_gaps", "private_gaps", "final_private_gaps")}
    return Counter({f"sdk_{label}": counts[name] for name, label in names.items()})


class _ViewAudit:
    """Checks one view against the operations, and against the device's previous view in `state`."""

    def __init__(self, model: Model, expectations: Expectations, index: int, view: Viewed, state: _DeviceState) -> None:
        self._model = model
        self._expectations = expectations
        self._index = index
        self._view = view
        self._state = state
        self._conversation = model.conversations[view.conversation_id]
        self._account_id = model.devices[view.device].account_id
        # A linked device knows a conversation only after its first operation there, and shows no gap before that.
        is_incomplete = model.devices[view.device].is_linked and not view.is_final
        self._snapshot = view.snapshot or Snapshot((), 0, is_incomplete, "")
        self._messages = {message.message_id: message for message in self._snapshot.messages}

    def find_violations(self) -> Iterator[Violation]:
        location = f"{self._view.device} in {self._view.conversation_id} (event {self._index})"
        checks = (self._check_contents, self._check_order, self._check_previous_view, self._check_operations)
        for check in (*checks, self._check_consent):
            for kind, description in check():
                yield Violation(kind, f"{location} {description}")

    def _check_contents(self) -> Iterator[tuple[str, str]]:
        """Each message is shown once, was addressed to the device, and has a state that its author gave it."""
        if len(self._messages) != len(self._snapshot.messages):
            yield "duplicated", "shows a message twice"
        if self._snapshot.unread_count != sum(message.is_unread for message in self._snapshot.messages):
            yield "wrong_read_state", f"has an unread_count of {self._snapshot.unread_count}, unlike its messages"
        for message in self._snapshot.messages:
            send = self._conversation.sends.get(message.message_id)
            revision = self._model.revisions.get(message.text or "")
            if send is None or send.index > self._index or send.author != message.author:
                yield "corrupted", f"shows {message}, which its author did not send"
            elif self._model.has_expired(send, self._view.start_s) and not self._is_reissuable(send):
                if not message.is_pending and not (message.is_deleted and self._has_pending_edit(message.message_id)):
                    yield "not_erased", f"shows {message} after its expiry"
            elif message.is_deleted:
                delete = self._conversation.deletes.get(message.message_id)
                is_deleted = (delete and delete.index < self._index) or self._may_be_erased(message.message_id)
                if not is_deleted or message.text is not None or message.is_edited or message.file:
                    yield "corrupted", f"shows {message}, which was not deleted or keeps its content"
                yield from self._check_audience(send)
            elif (
                revision is None
                or revision.submitted.subject != message.message_id
                or message.is_edited != (revision is not send)
                or message.file != send.submitted.file
            ):
                yield "corrupted", f"shows {message}, which is no revision of {send}"
            else:
                yield from self._check_audience(revision)
                yield from self._check_read_flag(message)

    def _check_audience(self, operation: Operation) -> Iterator[tuple[str, str]]:
        if self._account_id not in operation.permitted_ids:
            yield "misdelivered", f"shows {operation}, which is not addressed to its account"
        devices = {self._view.device, operation.submitted.device}
        revocation_index = min(self._model.revocation_indexes.get(device, NEVER) for device in devices)
        if len(devices) == 2 and operation.index > revocation_index:
            yield "revocation_ignored", f"shows {operation}, which follows the revocation in event {revocation_index}"

    def _check_read_flag(self, message: Message) -> Iterator[tuple[str, str]]:
        read_index = self._conversation.read_indexes.get((self._account_id, message.message_id), NEVER)
        if message.author != self._account_id and not message.is_unread and read_index > self._index:
            yield "wrong_read_state", f"shows {message} as read, but no read marker of its account covers it"

    def _check_order(self) -> Iterator[tuple[str, str]]:
        """Each device's messages are in order and, without a gap, none is skipped. Any may overtake a file."""
        latest: dict[tuple[str, int], Operation] = {}
        for message in self._snapshot.messages:
            if send := self._conversation.sends.get(message.message_id):
                stream = (send.submitted.device, send.restore_count)
                # Until the gap closes, a device may have only the later copy of a message that was issued again.
                is_final = not (self._snapshot.has_gap and self._is_reissuable(send))
                if stream in latest and latest[stream].index > send.index and send.submitted.file:
                    continue
                if stream in latest and latest[stream].index > send.index and is_final:
                    yield "reordered", f"shows {send} after {latest[stream]}"
                latest[stream] = send
        if self._snapshot.has_gap:
            return
        for message_id, send in self._conversation.sends.items():
            later = latest.get((send.submitted.device, send.restore_count))
            is_skipped = later and later.index > send.index and self._is_missing(message_id)
            if is_skipped and not send.submitted.file and self._account_id in send.required_ids:
                yield "silent_gap", f"shows {later} without {send}, and no gap"

    def _check_previous_view(self) -> Iterator[tuple[str, str]]:
        previous = self._state.snapshots.get(self._view.conversation_id)
        for before in previous.messages if previous else ():
            after = self._messages.get(before.message_id)
            if self._is_missing(before.message_id) or (
                after and ((before.is_deleted and not after.is_deleted) or self._is_older(after, before.text))
            ):
                yield "regressed", f"showed {before}, and now {after}"

    def _check_operations(self) -> Iterator[tuple[str, str]]:
        """The device shows its own operations and, without a gap, all that were acknowledged before its last sync."""
        due_index = -1 if self._snapshot.has_gap else self._state.sync_index
        is_settled = self._view.is_final and not self._snapshot.has_gap
        read_ids: set[str] = set()
        erased_ids: set[str] = set()
        unacknowledged_ids: set[str] = set()
        for operation in self._conversation.operations:
            if operation.index > self._index:
                break
            submitted = operation.submitted
            is_own = (submitted.device, operation.restore_count) == (self._view.device, self._state.restore_count)
            is_due = operation.acknowledged_index <= due_index or (is_settled and operation.is_accepted)
            if not is_own and not (is_due and self._account_id in operation.required_ids):
                continue
            message = self._messages.get(submitted.subject)
            if submitted.device == self._view.device and operation.acknowledged_index > self._index:
                unacknowledged_ids.add(submitted.subject)
            if submitted.action in PRIVATE_ACTIONS:
                if is_own or not self._snapshot.has_private_gap:
                    marked_ids = self._select_uploaded(operation)
                    (read_ids if submitted.action == Action.MARK_READ else erased_ids).update(marked_ids)
            elif submitted.action == Action.SEND and self._is_missing(submitted.subject):
                yield "lost", f"lacks {operation}"
            elif submitted.action == Action.EDIT and message and self._is_older(message, submitted.text):
                yield "edit_lost", f"shows {message} despite {operation}"
            elif submitted.action == Action.DELETE and message and not message.is_deleted:
                yield "delete_lost", f"shows {message} despite {operation}"
        for message in self._snapshot.messages:
            send = self._conversation.sends.get(message.message_id)
            # A marker covers the dot of one copy, and another copy may represent the message.
            if send and not self._is_reissuable(send):
                if message.is_unread and message.message_id in read_ids:
                    yield "wrong_read_state", f"shows {message} as unread despite a read marker"
                if not message.is_deleted and message.message_id in erased_ids - unacknowledged_ids:
                    yield "not_erased", f"shows {message} despite the deletion of its conversation"

    def _has_pending_edit(self, message_id: str) -> bool:
        """Until its own edit is acknowledged, a device keeps an expired message, which looks deleted."""
        return not self._view.is_final and any(
            (edit.submitted.action, edit.submitted.device, edit.submitted.subject)
            == (Action.EDIT, self._view.device, message_id)
            and edit.index < self._index < edit.acknowledged_index
            for edit in self._conversation.operations
        )

    def _check_consent(self) -> Iterator[tuple[str, str]]:
        """Only its own account's calls mute a conversation or accept a request, and a request has no receipt."""
        operations = [operation for operation in self._conversation.operations if operation.index < self._index]
        actions = {(operation.author, operation.submitted.action) for operation in operations}
        is_muted, requested_id = self._snapshot.is_muted, self._conversation.requested_id
        if is_muted and (self._account_id, Action.MUTE) not in actions:
            yield "wrong_consent", "is muted, but its account has not muted it"
        if (
            self._view.snapshot
            and requested_id
            and not {(requested_id, Action.ACCEPT), (requested_id, Action.SEND)} & actions
        ):
            if self._account_id == requested_id and not self._snapshot.is_request:
                yield "wrong_consent", "is not a request, but its account has not accepted it"
            if self._snapshot.has_receipt:
                yield "wrong_consent", f"has a receipt, but {requested_id} has not accepted it"

    def _select_uploaded(self, marker: Operation) -> Iterator[str]:
        """Returns the marked messages without the files that its device may still have been uploading."""
        for message_id in marker.marked_ids & self._conversation.sends.keys():
            send = self._conversation.sends[message_id]
            is_own_file = send.submitted.file and send.submitted.device == marker.submitted.device
            if not is_own_file or send.acknowledged_index < marker.index:
                yield message_id

    def _is_missing(self, message_id: str) -> bool:
        return message_id not in self._messages and not self._may_be_erased(message_id)

    def _may_be_erased(self, message_id: str) -> bool:
        send = self._conversation.sends.get(message_id)
        return send is not None and self._model.may_be_erased(send, self._account_id, self._index)

    def _is_older(self, message: Message, text: str | None) -> bool:
        """Whether `message` shows a revision that the revision `text` replaced."""
        if message.text == text or not (revision := self._model.revisions.get(text or "")):
            return False
        return self._model.is_replaced_by(message.text, revision)

    def _is_reissuable(self, send: Operation) -> bool:
        """A new incarnation gives the unacknowledged operations new dots and positions."""
        return self._expectations.allows_data_loss or self._model.restore_counts[send.submitted.device] > 0


def _check_download(model: Model, index: int, download: Downloaded) -> Iterator[Violation]:
    """No run lasts for an attachment's grace period, so only a delete removes a file."""
    description = f"{download.device} (event {index}) got {download.result.name} for the file of {download.message_id}"
    delete = model.conversations[download.conversation_id].deletes.get(download.message_id)
    if download.result == DownloadResult.OTHER_BYTES:
        yield Violation("corrupted", description)
    elif download.result == DownloadResult.EXPIRED and (delete is None or delete.index > index):
        yield Violation("file_lost", description)


def _check_store(model: Model, index: int, scan: StoreScanned, state: _DeviceState) -> Iterator[Violation]:
    messages = [message for snapshot in state.snapshots.values() for message in snapshot.messages]
    deleted_ids = {message.message_id for message in messages if message.is_deleted}
    for conversation in model.conversations.values():
        sends = conversation.sends.items()
        deleted_ids |= {message_id for message_id, send in sends if model.has_expired(send, model.events[index].time_s)}
    for text in sorted(scan.texts):
        if (revision := model.revisions.get(text)) and revision.submitted.subject in deleted_ids:
            yield Violation("not_erased", f"the files of {scan.device} have the deleted or expired {revision}")
        elif revision and model.devices[scan.device].account_id not in revision.permitted_ids:
            yield Violation("misdelivered", f"the files of {scan.device} have {revision}")
    if any(message.text and message.text not in scan.texts for message in messages):
        yield Violation("scan_failed", f"the files of {scan.device} lack a text that it shows")


def _check_final_views(model: Model, expectations: Expectations, views: list[Viewed]) -> Iterator[Violation]:
    """Gaps are closed, an account's devices show the same, and all accounts agree on their common messages."""
    viewed_devices = {view.device for view in views}
    for device in model.devices.keys() - viewed_devices - model.revocation_indexes.keys():
        yield Violation("not_drained", f"{device} has no final view")
    # An expired message is lost for good if the only device that had it was restored or revoked.
    forgetful_devices = [*model.revocation_indexes, *(name for name, count in model.restore_counts.items() if count)]
    has_expiry = model.events[-1].time_s > expectations.retention_s
    excused_ids = {model.devices[device].account_id for device in forgetful_devices if has_expiry}
    # Without expiry, a read marker is lost only if the device that wrote it and another that stored it were restored.
    restored_ids = Counter(model.devices[name].account_id for name, count in model.restore_counts.items() if count)
    private_excused_ids = excused_ids | {account_id for account_id, count in restored_ids.items() if count > 1}
    # The relay withholds the sync messages of a blocked account too, so no gap closes between it and its blocker.
    if has_expiry or expectations.allows_data_loss:
        excused_ids |= {account_id for account_id, blocker_ids in model.blocker_ids.items() if blocker_ids}
    references: dict[str, dict[str, tuple[str, Snapshot]]] = defaultdict(dict)
    for view in views:
        conversation, snapshot = model.conversations[view.conversation_id], view.snapshot
        account_id, location = model.devices[view.device].account_id, f"{view.device} in {view.conversation_id}"
        if snapshot and snapshot.has_private_gap and account_id not in private_excused_ids:
            yield Violation("gap_not_closed", f"{location} has a private gap after five rounds of sync")
        if snapshot is None or snapshot.has_gap:
            # A conversation with a blocked account shows a gap for as long as the block lasts.
            has_block = any(account_id in model.blocker_ids[member_id] for member_id in conversation.member_ids)
            if snapshot is None or not (has_block or conversation.member_ids & excused_ids):
                yield Violation("gap_not_closed", f"{location} has a gap after five rounds of sync")
            continue
        if any(message.is_pending for message in snapshot.messages):
            yield Violation("no_progress", f"{location} has a pending message after a sync")
            continue
        for other_id, (other_device, other) in references[view.conversation_id].items():
            first, second = (replace(each, has_private_gap=False) for each in (snapshot, other))
            if other_id != account_id:
                first, second = (
                    _select_shared(model, view.conversation_id, each, {account_id, other_id})
                    for each in (first, second)
                )
            if first != second:
                yield Violation(
                    "diverged", f"{location} differs from {other_device}: {_find_difference(first, second)}"
                )
        references[view.conversation_id].setdefault(account_id, (view.device, snapshot))


def _select_shared(model: Model, conversation_id: str, snapshot: Snapshot, account_ids: set[str]) -> Snapshot:
    """Returns the messages that are addressed to all of `account_ids`, without the accounts' private state."""
    conversation = model.conversations[conversation_id]
    sends = conversation.sends
    messages = tuple(
        message._replace(is_unread=False)
        for message in snapshot.messages
        if message.message_id in sends and account_ids <= sends[message.message_id].required_ids
        if not any((account_id, message.message_id) in conversation.erasure_indexes for account_id in account_ids)
    )
    return Snapshot(messages, 0, snapshot.has_gap, "")


def _find_difference(first: Snapshot, second: Snapshot) -> str:
    for index, (message, other) in enumerate(zip(first.messages, second.messages, strict=False)):
        if message != other:
            return f"message {index} is {message} and {other}"
    return " and ".join(f"{len(each.messages)} messages in {replace(each, messages=())}" for each in (first, second))
