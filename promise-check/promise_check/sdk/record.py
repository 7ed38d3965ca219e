"""The record of the SDK devices: their calls' results, in one order. Each device makes one call at a time."""

import gzip
import pickle
import time
from dataclasses import dataclass, field
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple

# Every text starts with this prefix and ends with a unique number and a period.
TEXT_PREFIX = "ruvo-plaintext-"


class CallError(Exception):
    """Its arguments are the name of the binding's error class, and the message."""

    @property
    def code(self) -> str:
        return str(self.args[0])


class File(NamedTuple):
    """Its name is the first text of its message, and its bytes are repetitions of that name."""

    name: str
    size_bytes: int

    def generate_bytes(self) -> bytes:
        return (self.name.encode() * (self.size_bytes // len(self.name) + 1))[: self.size_bytes]


class Message(NamedTuple):
    """With a file, `text` is its caption."""

    message_id: str
    author: str
    text: str | None
    is_edited: bool = False
    is_deleted: bool = False
    is_unread: bool = False
    is_pending: bool = False
    file: File | None = None


@dataclass(frozen=True)
class Snapshot:
    """What a device shows of one conversation at one time."""

    messages: tuple[Message, ...]
    unread_count: int
    has_gap: bool
    digest: str
    has_private_gap: bool = False
    is_request: bool = False
    is_muted: bool = False
    # Whether any message has a delivery receipt. Devices need not agree on that.
    has_receipt: bool = field(default=False, compare=False)


class Action(Enum):
    SEND = auto()
    EDIT = auto()
    DELETE = auto()
    MARK_READ = auto()
    DELETE_CONVERSATION = auto()
    ACCEPT = auto()
    MUTE = auto()
    UNMUTE = auto()
    ADD_MEMBER = auto()
    REMOVE_MEMBER = auto()


@dataclass(frozen=True)
class DeviceAdded:
    """`is_linked` marks a device that joined after its account's conversations were created."""

    device: str
    account_id: str
    is_linked: bool = False


@dataclass(frozen=True)
class ConversationCreated:
    """`requested_id` is the account for which a direct conversation starts as a request."""

    conversation_id: str
    member_ids: frozenset[str]
    lifetime_s: float | None = None
    requested_id: str | None = None


@dataclass(frozen=True)
class Blocked:
    account_id: str
    blocked_account_id: str


@dataclass(frozen=True)
class Submitted:
    """An operation is in the device's outbox. `subject` is a message ID or, for a change of members, an account ID.

    The event takes its position in the record before the call starts, so it precedes every view of its effect.
    """

    device: str
    conversation_id: str
    action: Action
    subject: str = ""
    text: str | None = None
    # The revision that the device showed before an edit.
    replaced_text: str | None = None
    file: File | None = None


@dataclass(frozen=True)
class SignalSent:
    """The event takes its position in the record before the call starts. The call may have failed."""

    device: str
    conversation_id: str
    text: str


@dataclass(frozen=True)
class SignalReceived:
    device: str
    conversation_id: str
    sender_id: str
    text: str


class DownloadResult(Enum):
    INTACT = auto()
    OTHER_BYTES = auto()
    EXPIRED = auto()


@dataclass(frozen=True)
class Downloaded:
    device: str
    conversation_id: str
    message_id: str
    result: DownloadResult


@dataclass(frozen=True)
class Flushed:
    """The device reported that its whole outbox is acknowledged."""

    device: str


@dataclass(frozen=True)
class Accepted:
    """`flush` returned: the home shard has the whole outbox, and may still be forwarding it."""

    device: str


@dataclass(frozen=True)
class Acknowledged:
    """`wait_for_acknowledgement` returned for one message."""

    device: str
    message_id: str


@dataclass(frozen=True)
class Synced:
    """A sync succeeded. The event takes its position in the record before the call starts."""

    device: str


@dataclass(frozen=True)
class Viewed:
    """`snapshot` is None if the device does not know the conversation. A final view follows five rounds of sync."""

    device: str
    conversation_id: str
    snapshot: Snapshot | None
    is_final: bool = False
    # When the call started.
    start_s: float = 0


@dataclass(frozen=True)
class BackupSaved:
    device: str


@dataclass(frozen=True)
class BackupRestored:
    device: str


@dataclass(frozen=True)
class Revoked:
    """The relay confirmed the revocation."""

    device: str


@dataclass(frozen=True)
class Killed:
    device: str


@dataclass(frozen=True)
class Reported:
    """The SDK emitted an event of the class `kind`, at some time since the device's previous view."""

    device: str
    kind: str
    description: str


@dataclass(frozen=True)
class Failed:
    """A call failed with an error that no fault explains."""

    device: str
    description: str


@dataclass(frozen=True)
class StoreScanned:
    """`texts` are in the files of the closed device."""

    device: str
    texts: frozenset[str]


@dataclass(frozen=True)
class RelayScanned:
    """`findings` describes each secret in the relay's files. An account ID there shows that the scan reads data."""

    findings: tuple[str, ...]
    has_account_id: bool


Observation = (
    DeviceAdded
    | ConversationCreated
    | Blocked
    | Submitted
    | SignalSent
    | SignalReceived
    | Downloaded
    | Flushed
    | Accepted
    | Acknowledged
    | Synced
    | Viewed
    | BackupSaved
    | BackupRestored
    | Revoked
    | Killed
    | Reported
    | Failed
    | StoreScanned
    | RelayScanned
)


class Event(NamedTuple):
    time_s: float
    observation: Observation


class SdkRecorder:
    """Keeps the record in memory. Times count from `start_s` of the monotonic clock."""

    def __init__(self, start_s: float) -> None:
        self._start_s = start_s
        self._slots: list[tuple[float, Observation | None]] = []
        # Successive views repeat most messages, which are stored once.
        self._messages: dict[Message, Message] = {}

    def read_time_s(self) -> float:
        return time.monotonic() - self._start_s

    def reserve_slot(self) -> int:
        """Returns a position for the result of a call that is about to start. An unused one is left out."""
        self._slots.append((self.read_time_s(), None))
        return len(self._slots) - 1

    def record_observation(self, observation: Observation, slot: int | None = None) -> None:
        slot = self.reserve_slot() if slot is None else slot
        self._slots[slot] = (self._slots[slot][0], observation)

    def intern_messages(self, messages: tuple[Message, ...]) -> tuple[Message, ...]:
        return tuple(map(self._messages.setdefault, messages, messages))

    def list_events(self) -> list[Event]:
        return [Event(time_s, observation) for time_s, observation in self._slots if observation]


def write_events(path: Path, events: list[Event]) -> None:
    with gzip.open(path, "wb", compresslevel=1) as file:
        pickle.dump(events, file)


def read_events(path: Path) -> list[Event]:
    """The file is a pickle, so read only your own records."""
    with gzip.open(path) as file:
        events: list[Event] = pickle.load(file)
    return events
