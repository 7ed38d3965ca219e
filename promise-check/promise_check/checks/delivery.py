"""Checks what each mailbox delivered: its content, its order and the protocol around it."""

from collections.abc import Iterator

from ..history import History, Mailbox, Operation, compute_hash
from ..identity import DeviceAddress
from .common import RunningMaximum, Violation

_EMPTY_HASH = compute_hash(b"")


def check_envelopes(history: History, mailbox: Mailbox) -> Iterator[Violation]:
    """Each envelope is a send that was addressed to the device, with its sender, its body and the device's header."""
    address = mailbox.address
    addition, revocation = history.find_addition(address), history.find_revocation(address)
    for delivery in mailbox.deliveries:
        operation = delivery.operation
        location = f"{mailbox}, sequence {delivery.sequence} (event {delivery.index})"
        if operation is None:
            yield Violation("corrupted", f"{location} has a body that was never sent")
        elif not operation.is_addressed_to(address):
            yield Violation("misdelivered", f"{location} is {operation}, which does not address it")
        elif delivery.sender != operation.sender:
            yield Violation("corrupted", f"{location} names {delivery.sender} as the sender of {operation}")
        elif delivery.header_hash != operation.recipients[address.account_id].header_hashes.get(
            address.device_index, _EMPTY_HASH
        ):
            yield Violation("corrupted", f"{location} has the wrong header of {operation}")
        elif addition and operation.acknowledged_index < addition.sent_index:
            yield Violation(
                "misdelivered", f"{location} is {operation}, which was complete before the device was added"
            )
        elif revocation and operation.sent_index > revocation.confirmed_index:
            yield Violation("revocation_ignored", f"{location} is {operation}, which was sent after the revocation")


def check_streams(mailbox: Mailbox) -> Iterator[Violation]:
    """Delivery continues from a valid cursor without a hole and within the credit, and `CaughtUp` is not stale."""
    for delivery in mailbox.deliveries:
        location = f"{mailbox}, sequence {delivery.sequence} (event {delivery.index})"
        if delivery.sequence != delivery.expected_sequence:
            yield Violation("silent_gap", f"{location} arrived where {delivery.expected_sequence} was expected")
        elif delivery.credit_bytes <= 0:
            yield Violation("credit_exceeded", f"{location} arrived with a credit of {delivery.credit_bytes} bytes")
    delivered = RunningMaximum((delivery.index, delivery.sequence) for delivery in mailbox.deliveries)
    for catch_up in mailbox.catch_ups:
        location = f"{mailbox}: CaughtUp at sequence {catch_up.sequence} (event {catch_up.index})"
        if catch_up.sequence != catch_up.expected_sequence:
            yield Violation("silent_gap", f"{location} follows sequence {catch_up.expected_sequence}")
        elif catch_up.sequence < (sequence := delivered.get_before(catch_up.request_index)):
            yield Violation("stale_read", f"{location}, but sequence {sequence} was delivered before the request")


def check_order(history: History, mailbox: Mailbox) -> Iterator[Violation]:
    """A sequence always has the same send, a send has one sequence, and each sender's sends are in order."""
    operations: dict[int, Operation] = {}
    for delivery in mailbox.deliveries:
        if (
            delivery.operation
            and (first := operations.setdefault(delivery.sequence, delivery.operation)) is not delivery.operation
        ):
            yield Violation(
                "diverged", f"{mailbox} has {first} and {delivery.operation} at sequence {delivery.sequence}"
            )
    sequences: dict[Operation, int] = {}
    latest: dict[DeviceAddress, Operation] = {}
    for sequence, operation in sorted(operations.items()):
        previous = latest.get(operation.sender)
        if not history.is_epoch_final(operation.sender.account_id, operation.epoch):
            # A shard that lost data forwards its old outbox again.
            continue
        if sequences.setdefault(operation, sequence) != sequence:
            yield Violation(
                "duplicated", f"{mailbox} has {operation} at sequences {sequences[operation]} and {sequence}"
            )
        elif previous and get_send_order(history, previous) > get_send_order(history, operation):
            yield Violation("reordered", f"{mailbox} has {operation} at sequence {sequence}, after {previous}")
        latest[operation.sender] = operation


def get_send_order(history: History, operation: Operation) -> tuple[int, int]:
    return history.incarnation_indexes[operation.incarnation], operation.sequence
