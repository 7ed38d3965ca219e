"""Decodes uniffi's serialization format, in place of the generated reader, which makes up to five calls per field."""

import ctypes
import datetime
import struct
from typing import Any, Self, TypeVar

Record = TypeVar("Record")

_unpack_i32 = struct.Struct(">i").unpack_from
_unpack_u32 = struct.Struct(">I").unpack_from
_unpack_i64 = struct.Struct(">q").unpack_from
_unpack_u64 = struct.Struct(">Q").unpack_from
_unpack_timestamp = struct.Struct(">qI").unpack_from


class Reader:
    """Reads a copy of a buffer. The generated caller checks that exactly all of it was read."""

    __slots__ = ("_data", "_offset")

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    @classmethod
    def from_rust_buffer(cls, buffer: Any) -> Self:  # noqa: ANN401
        return cls(ctypes.string_at(buffer.data, buffer.len))

    def remaining(self) -> int:
        return len(self._data) - self._offset

    def read(self, size: int) -> bytes:
        start = self._offset
        self._offset = end = start + size
        return self._data[start:end]

    def read_string(self) -> str:
        start = self._offset + 4
        self._offset = end = start + _unpack_i32(self._data, start - 4)[0]
        return self._data[start:end].decode()

    def read_u8(self) -> int:
        self._offset += 1
        return self._data[self._offset - 1]

    def read_i32(self) -> int:
        value: int = _unpack_i32(self.read(4))[0]
        return value

    def read_u32(self) -> int:
        value: int = _unpack_u32(self.read(4))[0]
        return value

    def read_i64(self) -> int:
        value: int = _unpack_i64(self.read(8))[0]
        return value

    def read_u64(self) -> int:
        value: int = _unpack_u64(self.read(8))[0]
        return value

    def read_timestamp(self) -> datetime.datetime:
        """The SDK's times are never before 1970."""
        seconds, nanoseconds = _unpack_timestamp(self.read(12))
        return datetime.datetime.fromtimestamp(seconds + nanoseconds / 1e9, datetime.UTC)


def build_record(record_type: type[Record], **fields: object) -> Record:
    """Creates a frozen dataclass without its `__init__`, which calls `object.__setattr__` for each field."""
    record = object.__new__(record_type)
    object.__setattr__(record, "__dict__", fields)
    return record
