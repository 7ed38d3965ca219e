"""Derives from the record each operation's audience, and when it was acknowledged."""

import sys
from collections import defaultdict
from dataclasses import dataclass, field

from .record import (
    Accepted,
    Acknowledged,
    Action,
    BackupRestored,
    BackupSaved,
    Blocked,
    ConversationCreated,
    DeviceAdded,
    Event,
    Flushed,
    Revoked,
    Submitted,
    Viewed,
)

NEVER = sys.maxsize
# The permitted difference between the checker's clock and a device's estimate of the relay's.
EXPIRY_TOLERANCE_S = 2
PRIVATE_ACTIONS = (Action.MARK_READ, Action.DELETE_CONVERSATION, Action.ACCEPT, Action.MUTE, Action.UNMUTE)


@dataclass(eq=False)
class Operation:
    index: int
    submitted: Submitted
    author: str
    # How often its device had been restored.
    restore_count: int
    # The accounts that may show it, and those that must.
    permitted_ids: frozenset[str]
    required_ids: frozenset[str]
    acknowledged_index: int = NEVER
    # `flush` has confirmed that the relay will bring it to all mailboxes.
    is_accepted: bool = False
    # For a private action: the messages that its device showed just before the call.
    marked_ids: frozenset[str] = frozenset()

    def __str__(self) -> str:
        submitted = self.submitted
        return (
            f"{submitted.action.name} {submitted.text or submitted.subject} of {submitted.device} (event {self.index})"
        )


@dataclass
class Conversation:
    member_ids: frozenset[str]
    lifetime_s: float | None
    requested_id: str | None
    operations: list[Operation] = field(default_factory=list)
    sends: dict[str, Operation] = field(default_factory=dict)
    # The first delete of each message.
    deletes: dict[str, Operation] = field(default_factory=dict)
    # By account and message: the first read marker that may cover it.
    read_indexes: dict[tuple[str, str], int] = field(default_factory=dict)
    # By account and message: the first deletion of the conversation that may cover it.
    erasure_indexes: dict[tuple[str, str], int] = field(default_factory=dict)


class Model:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.devices: dict[str, DeviceAdded] = {}
        self.conversations: dict[str, Conversation] = {}
        # The send or the edit that wrote each text.
        self.revisions: dict[str, Operation] = {}
        self.revocation_indexes: dict[str, int] = {}
        self.restore_counts: dict[str, int] = defaultdict(int)
        self.blocker_ids: dict[str, set[str]] = defaultdict(set)
        self._member_ids: dict[str, frozenset[str]] = {}
        self._outboxes: dict[str, list[Operation]] = defaultdict(list)
        self._saved_outboxes: dict[str, list[Operation]] = {}
        self._last_views: dict[tuple[str, str], Viewed] = {}
        self._unviewed_markers: dict[tuple[str, str], Operation] = {}
        for index, event in enumerate(events):
            self._add_event(index, event)

    def is_replaced_by(self, text: str | None, edit: Operation) -> bool:
        """Whether `edit` was made with knowledge of the revision `text`, so that `text` must lose to it."""
        replaced_text = edit.submitted.replaced_text
        while replaced_text not in (None, text) and (revision := self.revisions.get(replaced_text or "")):
            replaced_text = revision.submitted.replaced_text
        return text is not None and replaced_text == text

    def may_be_erased(self, send: Operation, account_id: str, index: int) -> bool:
        """Whether `send` may have expired by the event `index`, or the account may have deleted its conversation."""
        conversation = self.conversations[send.submitted.conversation_id]
        age_s = self.events[index].time_s - self.events[send.index].time_s
        has_expired = conversation.lifetime_s is not None and age_s > conversation.lifetime_s - EXPIRY_TOLERANCE_S
        return has_expired or conversation.erasure_indexes.get((account_id, send.submitted.subject), NEVER) < index

    def has_expired(self, send: Operation, time_s: float) -> bool:
        """Whether `send` must have expired by `time_s`."""
        lifetime_s = self.conversations[send.submitted.conversation_id].lifetime_s
        if lifetime_s is None or send.acknowledged_index == NEVER:
            return False
        return self.events[send.acknowledged_index].time_s + lifetime_s + EXPIRY_TOLERANCE_S < time_s

    def _add_event(self, index: int, event: Event) -> None:
        match observation := event.observation:
            case DeviceAdded():
                self.devices[observation.device] = observation
            case ConversationCreated(conversation_id, member_ids, lifetime_s, requested_id):
                self.conversations[conversation_id] = Conversation(member_ids, lifetime_s, requested_id)
                self._member_ids[conversation_id] = member_ids
            case Blocked(account_id, blocked_account_id):
                self.blocker_ids[blocked_account_id].add(account_id)
            case Submitted():
                self._add_operation(index, observation)
            case Flushed(device):
                for operation in self._outboxes.pop(device, []):
                    operation.acknowledged_index = min(operation.acknowledged_index, index)
            case Accepted(device):
                for operation in self._outboxes[device]:
                    # `flush` does not wait for a file whose upload has failed.
                    operation.is_accepted |= not operation.submitted.file
            case Acknowledged(device, message_id):
                for operation in self._outboxes[device]:
                    if (operation.submitted.action, operation.submitted.subject) == (Action.SEND, message_id):
                        operation.acknowledged_index = min(operation.acknowledged_index, index)
            case Viewed():
                self._add_view(index, observation)
            case BackupSaved(device):
                self._saved_outboxes[device] = self._outboxes[device].copy()
            case BackupRestored(device):
                self._outboxes[device] = self._saved_outboxes[device].copy()
                self.restore_counts[device] += 1
            case Revoked(device):
                self.revocation_indexes[device] = index

    def _add_operation(self, index: int, submitted: Submitted) -> None:
        device, conversation_id = submitted.device, submitted.conversation_id
        conversation, author = self.conversations[conversation_id], self.devices[device].account_id
        audience = self._member_ids[conversation_id] - self.blocker_ids[author]
        if submitted.action in PRIVATE_ACTIONS:
            audience = frozenset([author])
        operation = Operation(index, submitted, author, self.restore_counts[device], audience, audience)
        match submitted.action:
            case Action.SEND:
                conversation.sends[submitted.subject] = operation
            case Action.DELETE:
                conversation.deletes.setdefault(submitted.subject, operation)
            case Action.MARK_READ | Action.DELETE_CONVERSATION:
                if (view := self._last_views.get((device, conversation_id))) and view.snapshot:
                    operation.marked_ids = frozenset(message.message_id for message in view.snapshot.messages)
                self._unviewed_markers[device, conversation_id] = operation
            case Action.ADD_MEMBER:
                self._member_ids[conversation_id] |= {submitted.subject}
            case Action.REMOVE_MEMBER:
                self._member_ids[conversation_id] -= {submitted.subject}
                # A message that is still in the outbox may be withheld from the removed account.
                for earlier in conversation.operations:
                    if earlier.acknowledged_index == NEVER and not earlier.is_accepted:
                        earlier.required_ids -= {submitted.subject}
        if submitted.text:
            self.revisions[submitted.text] = operation
        conversation.operations.append(operation)
        self._outboxes[device].append(operation)

    def _add_view(self, index: int, view: Viewed) -> None:
        key, conversation = (view.device, view.conversation_id), self.conversations[view.conversation_id]
        self._last_views[key] = view
        messages = view.snapshot.messages if view.snapshot else ()
        marker = self._unviewed_markers.pop(key, None)
        if marker and marker.submitted.action == Action.DELETE_CONVERSATION:
            # It also covers what the device knew of and lacked, but no message that has appeared in the next view.
            new_ids = {message.message_id for message in messages if not message.is_deleted} - marker.marked_ids
            for message_id in conversation.sends.keys() - new_ids:
                conversation.erasure_indexes.setdefault((marker.author, message_id), marker.index)
        elif marker:
            for message in messages:
                read_key = (marker.author, message.message_id)
                conversation.read_indexes[read_key] = min(conversation.read_indexes.get(read_key, NEVER), marker.index)
        # A message that its sender no longer shows as pending is acknowledged.
        sends = {
            operation.submitted.subject: operation
            for operation in self._outboxes[view.device]
            if operation.submitted.action == Action.SEND and operation.restore_count == self.restore_counts[view.device]
        }
        for message in messages:
            if not message.is_pending and (send := sends.get(message.message_id)):
                send.acknowledged_index = min(send.acknowledged_index, index)
