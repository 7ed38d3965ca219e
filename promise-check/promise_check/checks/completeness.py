"""Checks that every send is in each of its mailboxes, or in a gap that the relay reported and could justify.

A device never sees the envelopes in a gap, so the checker bounds the sequence that each missing send must have had, and
then assigns the sends to the sequences of the gaps, one to one.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple

import relay_pb2 as relay

from ..history import NEVER, History, Mailbox, Operation, Resync
from ..identity import DeviceAddress
from .common import Expectations, RunningMaximum, Violation
from .delivery import get_send_order

_GAP_REASONS = (relay.RESYNC_REASON_EXPIRED, relay.RESYNC_REASON_TRIMMED)


class _MissingSend(NamedTuple):
    last_sequence: int
    first_sequence: int
    operation: Operation


class MailboxAudit:
    """`addressed` has the sends that name the mailbox's account, in the order in which they were first sent."""

    def __init__(
        self, history: History, mailbox: Mailbox, addressed: list[Operation], expectations: Expectations
    ) -> None:
        self._history = history
        self._mailbox = mailbox
        self._expectations = expectations
        self._addressed = [operation for operation in addressed if operation.is_addressed_to(mailbox.address)]
        self._operations = {delivery.sequence: delivery.operation for delivery in mailbox.deliveries}
        self._sequences = {
            operation: sequence for sequence, operation in reversed(self._operations.items()) if operation
        }
        self._gaps = [resync for resync in mailbox.resyncs if resync.message.reason in _GAP_REASONS]
        # The first report of each sequence that no copy of the device received.
        self._unseen = {
            sequence: gap
            for gap in reversed(self._gaps)
            for sequence in _list_sequences(gap)
            if sequence not in self._operations
        }

    def check_completeness(self) -> Iterator[Violation]:
        missing = []
        for operation, sequence_range in self._bound_sequences():
            if operation not in self._sequences:
                missing.append(_MissingSend(sequence_range.stop - 1, sequence_range.start, operation))
            elif self._sequences[operation] >= sequence_range.stop:
                yield Violation(
                    "stale_read",
                    f"{self._mailbox} was caught up at sequence {sequence_range.stop - 1} after the acknowledgement of "
                    f"{operation}, which has sequence {self._sequences[operation]}",
                )
        unseen, unassigned = sorted(self._unseen), sorted(self._unseen)
        # Taking the lowest free sequence for the send whose range ends first finds an assignment if one exists.
        for last, first, operation in sorted(missing, key=lambda send: send.last_sequence):
            index = bisect_left(unassigned, first)
            if index == len(unassigned) or unassigned[index] > last:
                kind = "partial_fan_out" if operation.acknowledged_index == NEVER else "lost"
                yield Violation(
                    kind, f"{self._mailbox} lacks {operation}, which belongs within sequences {first} to {last}"
                )
                continue
            del unassigned[index]
            gaps = {
                self._unseen[sequence].index: self._unseen[sequence]
                for sequence in unseen[bisect_left(unseen, first) : bisect_right(unseen, last)]
            }
            yield from self._check_removal(operation, list(gaps.values()), is_acknowledged=False)

    def check_resyncs(self) -> Iterator[Violation]:
        for resync in self._mailbox.resyncs:
            location = f"{self._mailbox}: {relay.ResyncReason.Name(resync.message.reason)} (event {resync.index})"
            if cause := self._find_resync_error(resync):
                yield Violation("false_gap", f"{location} {cause}")
        for gap in self._gaps:
            for sequence in _list_sequences(gap):
                if operation := self._operations.get(sequence):
                    yield from self._check_removal(
                        operation, [gap], is_acknowledged=sequence <= gap.acknowledged_sequence
                    )
        possible_count = sum(
            not operation.is_refused and operation not in self._sequences for operation in self._addressed
        )
        if len(self._unseen) > possible_count and not self._expectations.allows_data_loss:
            yield Violation(
                "false_gap",
                f"{self._mailbox} reports {len(self._unseen)} missing envelopes, of {possible_count} possible",
            )

    def check_expiry_deadline(self) -> Iterator[Violation]:
        if not self._expectations.is_fault_free:
            return
        retention_s = self._expectations.retention_s
        for delivery in self._mailbox.deliveries:
            if delivery.operation and delivery.subscription:
                age_s = delivery.subscription.time_s - delivery.operation.completed_s
                if age_s > retention_s + max(5, retention_s * 0.05):
                    yield Violation(
                        "expired_late", f"{self._mailbox} delivered {delivery.operation} at an age of {age_s:.1f} s"
                    )

    def _find_resync_error(self, resync: Resync) -> str | None:
        message, subscription = resync.message, resync.subscription
        if subscription is None:
            return "precedes Subscribe"
        if message.resume_cursor.epoch != self._mailbox.epoch:
            return f"resumes in epoch {message.resume_cursor.epoch:x}"
        if subscription.cursor is None and message.reason == relay.RESYNC_REASON_EPOCH_CHANGED:
            addition = self._history.find_addition(self._mailbox.address)
            is_older = addition and addition.sent_index < self._history.get_epoch_start(self._mailbox.epoch)
            return None if is_older else "answers a device that was added in this epoch"
        if not subscription.is_cursor_valid:
            is_ahead = subscription.cursor and subscription.cursor.epoch == self._mailbox.epoch
            expected = relay.RESYNC_REASON_CURSOR_AHEAD if is_ahead else relay.RESYNC_REASON_EPOCH_CHANGED
            return (
                None
                if message.reason == expected
                else f"answers a cursor that needs {relay.ResyncReason.Name(expected)}"
            )
        if message.reason not in _GAP_REASONS:
            return "answers a valid cursor"
        if message.first_missing_sequence != resync.next_sequence or not _list_sequences(resync):
            return f"reports {_list_sequences(resync)}, where sequence {resync.next_sequence} is next"
        if (
            message.reason == relay.RESYNC_REASON_TRIMMED
            and resync.acknowledged_sequence < message.first_missing_sequence
        ):
            return (
                f"reports {_list_sequences(resync)}, but only sequence {resync.acknowledged_sequence} was acknowledged"
            )
        return None

    def _check_removal(self, operation: Operation, gaps: list[Resync], *, is_acknowledged: bool) -> Iterator[Violation]:
        """One of `gaps` contains `operation`, so it must name the sender and come after the retention period."""
        location = f"{self._mailbox} lost {operation} in a gap (event {gaps[-1].index})"
        age_s = max(gap.time_s for gap in gaps) - operation.sent_s
        if not is_acknowledged and age_s < self._expectations.retention_s:
            yield Violation(
                "expired_early", f"{location} at an age of at most {age_s:.2f} s, without an acknowledgement"
            )
        if not any(
            gap.message.senders_incomplete or operation.sender.account_id in gap.message.sender_account_ids
            for gap in gaps
        ):
            yield Violation("sender_omitted", f"{location} that does not name its sender")

    def _bound_sequences(self) -> Iterator[tuple[Operation, range]]:
        """Returns each send that a CaughtUp covers, with the sequences that it can have."""
        catch_ups = sorted(self._mailbox.catch_ups, key=lambda catch_up: catch_up.request_index)
        request_indexes = [catch_up.request_index for catch_up in catch_ups]
        least_sequences = list(accumulate((catch_up.sequence for catch_up in reversed(catch_ups)), min))[::-1]
        delivered = RunningMaximum((delivery.index, delivery.sequence) for delivery in self._mailbox.deliveries)
        neighbors = self._list_neighbors()
        for operation in self._addressed:
            index = bisect_right(request_indexes, self._find_due_index(operation))
            if index == len(catch_ups):
                continue
            first, last = delivered.get_before(operation.sent_index) + 1, least_sequences[index]
            if operation not in self._sequences and (sends := neighbors.get(operation.sender)):
                position = bisect_left(sends, (get_send_order(self._history, operation), 0))
                first = max(first, sends[position - 1][1] + 1) if position else first
                last = min(last, sends[position][1] - 1) if position < len(sends) else last
            yield operation, range(first, last + 1)

    def _list_neighbors(self) -> dict[DeviceAddress, list[tuple[tuple[int, int], int]]]:
        """Returns each sender's delivered sends, as pairs of their order and their sequence."""
        neighbors = defaultdict(list)
        for operation, sequence in self._sequences.items():
            if self._history.is_epoch_final(operation.sender.account_id, operation.epoch):
                neighbors[operation.sender].append((get_send_order(self._history, operation), sequence))
        return {sender: sorted(sends) for sender, sends in neighbors.items()}

    def _find_due_index(self, operation: Operation) -> int:
        """Returns the event after which `operation` must be in the mailbox."""
        history, mailbox = self._history, self._mailbox
        addition, revocation = history.find_addition(mailbox.address), history.find_revocation(mailbox.address)
        if operation.is_refused or operation.is_oversized or addition is None:
            return NEVER
        if operation.sent_index < max(addition.confirmed_index, history.get_epoch_start(mailbox.epoch)):
            return NEVER
        if revocation and operation.acknowledged_index > revocation.sent_index:
            return NEVER
        is_final = history.is_epoch_final(operation.sender.account_id, operation.epoch)
        if is_final and operation.committed_index != NEVER:
            return min(operation.acknowledged_index, history.settled_index)
        return operation.acknowledged_index


def check_drained(history: History) -> Iterator[Violation]:
    """Every addressed device that is not revoked checked its mailbox at the end, so the audit covers all sends."""
    addressed_accounts = {
        account_id for operation in history.operations.values() for account_id in operation.recipients
    }
    drained = {mailbox.address for mailbox in history.mailboxes.values() if history.is_drained(mailbox)}
    for account_id in addressed_accounts:
        for version, entry in history.device_lists[account_id].items():
            address = DeviceAddress(account_id, version)
            if entry.change.HasField("add_device") and not history.find_revocation(address) and address not in drained:
                yield Violation("not_drained", f"device {address} has no CaughtUp after the faults ended")


def _list_sequences(gap: Resync) -> range:
    return range(gap.message.first_missing_sequence, gap.message.resume_cursor.sequence + 1)
