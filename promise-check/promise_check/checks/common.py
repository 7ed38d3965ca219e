"""The input and the output of a check."""

from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple


class Violation(NamedTuple):
    kind: str
    description: str


@dataclass(frozen=True)
class Expectations:
    """What the checker must know about the cluster and its faults."""

    retention_s: float
    # A majority of a shard's disks may be lost, so a new epoch is no violation.
    allows_data_loss: bool = False
    # Without faults, expiry also has a deadline.
    is_fault_free: bool = False


class RunningMaximum:
    """Answers which value had been observed before an event."""

    def __init__(self, values_by_index: Iterable[tuple[int, int]]) -> None:
        pairs = sorted(values_by_index)
        self._indexes = [index for index, _ in pairs]
        self._maximums = list(accumulate((value for _, value in pairs), max, initial=0))

    def get_before(self, index: int) -> int:
        return self._maximums[bisect_left(self._indexes, index)]
