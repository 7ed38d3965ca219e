"""The record of a run: every frame that a client sent or received, in one order.

A sent frame is recorded before it is written, and a received one after it is read. If an answer precedes a request in
the record, the relay therefore gave that answer before it saw that request.
"""

import struct
import time
from collections.abc import Iterator
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from typing import BinaryIO

import relay_pb2 as relay

_HEADER = struct.Struct("<BdII")


class _Kind(IntEnum):
    SENT = 0
    RECEIVED = 1
    NOTE = 2
    SETTLED = 3
    OUTAGE = 4


@dataclass(frozen=True)
class Settled:
    """Faults and sends have ended, so every accepted send is due in all of its mailboxes."""


@dataclass(frozen=True)
class Outage:
    """The start or the end of a period in which no two nodes can communicate, so that no shard has a majority."""

    is_start: bool


Message = relay.ClientMessage | relay.ServerMessage | Settled | Outage | str


@dataclass(frozen=True, slots=True)
class Event:
    """One message, or a note such as the description of a fault."""

    index: int
    time_s: float
    connection_id: int
    message: Message


class Recorder:
    """Appends to a record."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self.start_s = time.monotonic()

    def record_sent(self, connection_id: int, frame: bytes) -> None:
        self._append(_Kind.SENT, connection_id, frame)

    def record_received(self, connection_id: int, frame: bytes) -> None:
        self._append(_Kind.RECEIVED, connection_id, frame)

    def record_note(self, text: str, connection_id: int = 0) -> None:
        self._append(_Kind.NOTE, connection_id, text.encode())

    def record_settled(self) -> None:
        self._append(_Kind.SETTLED, 0, b"")

    def record_outage(self, *, is_start: bool) -> None:
        self._append(_Kind.OUTAGE, 0, bytes([is_start]))

    def _append(self, kind: _Kind, connection_id: int, payload: bytes) -> None:
        self._file.write(_HEADER.pack(kind, time.monotonic() - self.start_s, connection_id, len(payload)) + payload)


def read_events(path: Path) -> Iterator[Event]:
    """Streams the record at `path`, with one event per message."""
    index = 0
    with path.open("rb") as file:
        while header := file.read(_HEADER.size):
            kind, time_s, connection_id, length = _HEADER.unpack(header)
            for message in _decode_messages(_Kind(kind), file.read(length)):
                yield Event(index, time_s, connection_id, message)
                index += 1


def _decode_messages(kind: _Kind, payload: bytes) -> list[Message]:
    match kind:
        case _Kind.SENT:
            return list(relay.ClientFrame.FromString(payload).messages)
        case _Kind.RECEIVED:
            return list(relay.ServerFrame.FromString(payload).messages)
        case _Kind.NOTE:
            return [payload.decode()]
        case _Kind.SETTLED:
            return [Settled()]
        case _Kind.OUTAGE:
            return [Outage(bool(payload[0]))]
