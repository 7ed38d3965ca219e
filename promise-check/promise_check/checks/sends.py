"""Checks which sends the relay accepted, and what it told their senders."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from ..history import NEVER, History, Operation
from ..identity import DeviceAddress
from .common import RunningMaximum, Violation


def check_acceptance(history: History) -> Iterator[Violation]:
    """A sequence takes one send, after its predecessor, from a device that is neither superseded nor revoked."""
    replacement_indexes = find_replacement_indexes(history)
    accepted: dict[tuple[int, int, int], Operation] = {}
    for operation in history.operations.values():
        # A recovery can resume from a log whose last entries lost to others in the old epoch.
        is_final = history.is_epoch_final(operation.sender.account_id, operation.epoch)
        if operation.committed_index == NEVER or not (is_final or operation.accepted_epoch == operation.epoch):
            continue
        other = accepted.setdefault((operation.epoch, operation.incarnation, operation.sequence), operation)
        previous = accepted.get((operation.epoch, operation.incarnation, operation.sequence - 1))
        revocation = history.find_revocation(operation.sender)
        if other is not operation:
            yield Violation("clone_accepted", f"both {other} and {operation} were accepted")
        elif previous and previous is not operation.previous:
            yield Violation("clone_accepted", f"{operation} was accepted, but does not follow {previous}")
        if operation.sent_index > replacement_indexes.get((operation.epoch, operation.incarnation), NEVER):
            yield Violation("clone_accepted", f"{operation} was accepted after its incarnation was replaced")
        if revocation and operation.sent_index > revocation.confirmed_index:
            yield Violation("revocation_ignored", f"{operation} was sent after the revocation, and accepted")


def check_outages(history: History) -> Iterator[Violation]:
    """A send that starts while no shard has a majority is neither accepted nor delivered until one has."""
    for operation in history.operations.values():
        if any(operation.sent_index in outage and operation.committed_index in outage for outage in history.outages):
            yield Violation("accepted_by_minority", f"{operation} was accepted in event {operation.committed_index}")


def check_results(history: History) -> Iterator[Violation]:
    """Exactly the oversized sends are refused, and results name unknown accounts and newer device lists."""
    for operation in history.operations.values():
        if (operation.is_refused or operation.is_oversized) and operation.delivered_index != NEVER:
            yield Violation("refused_but_delivered", f"{operation} was delivered in event {operation.delivered_index}")
        if operation.completed_index == NEVER:
            continue
        location = f"{operation}, completed in event {operation.completed_index},"
        if operation.is_refused != operation.is_oversized:
            yield Violation("wrong_result", f"{location} has is_refused {operation.is_refused}")
        if operation.is_refused:
            continue
        for account_id, addressing in operation.recipients.items():
            entries = history.device_lists[account_id].items()
            least = history.get_confirmed_version(account_id, operation.sent_index)
            greatest = max(
                (version for version, entry in entries if entry.sent_index < operation.completed_index), default=0
            )
            version = operation.reported_versions.get(account_id, addressing.device_list_version)
            if not least <= version <= greatest:
                yield Violation(
                    "wrong_result",
                    f"{location} implies version {version} of {account_id.hex()}, not {least} to {greatest}",
                )


def check_send_states(history: History) -> Iterator[Violation]:
    """Welcome includes every acceptance, and every completion with a result, that a client saw before the Login.

    A send without a result is acknowledged before its completion is logged, so it may be pending again. The rule for it
    is that of check_saved_sends.
    """
    operations: dict[tuple[int, int], list[Operation]] = defaultdict(list)
    for operation in history.operations.values():
        operations[operation.epoch, operation.incarnation].append(operation)
    accepted = {
        key: RunningMaximum((send.committed_index, send.sequence) for send in sends)
        for key, sends in operations.items()
    }
    for login in history.logins:
        key, state = (login.welcome.epoch, login.message.incarnation), login.welcome.send_state
        if login.welcome_index == NEVER or key not in operations:
            continue
        location = f"the Welcome of {login.address} (event {login.welcome_index})"
        if state.accepted_sequence < (sequence := accepted[key].get_before(login.index)):
            yield Violation(
                "stale_read", f"{location} has accepted_sequence {state.accepted_sequence}, below {sequence}"
            )
        for operation in operations[key] if state.pending_sequences else []:
            has_result = operation.is_refused or operation.reported_versions
            if has_result and operation.sequence in state.pending_sequences and operation.completed_index < login.index:
                yield Violation("stale_read", f"{location} lists the complete {operation} as pending")


def check_saved_sends(history: History) -> Iterator[Violation]:
    """A saved send stays saved: it is never refused later, and only a Welcome can list it as pending again."""
    operations = {(it.epoch, it.incarnation, it.sequence): it for it in history.operations.values()}
    for login in history.logins:
        for (_, previous), (index, ack) in pairwise(login.acks):
            for sequence in set(ack.pending_sequences).difference(previous.pending_sequences):
                if sequence <= previous.accepted_sequence:
                    yield Violation("stale_read", f"event {index} lists the complete send {sequence} as pending")
        for index, ack in login.acks:
            for result in ack.results:
                operation = operations.get((login.welcome.epoch, login.message.incarnation, result.send_sequence))
                if operation and result.HasField("refusal") and operation.acknowledged_index < index:
                    yield Violation("wrong_result", f"event {index} refuses the acknowledged {operation}")


def find_replacement_indexes(history: History) -> dict[tuple[int, int], int]:
    """Maps an epoch and an incarnation to the first Welcome of the device's next incarnation in that epoch."""
    indexes: dict[tuple[int, int], int] = {}
    incarnations: dict[tuple[DeviceAddress, int], list[int]] = defaultdict(list)
    for login in sorted(history.logins, key=lambda login: login.welcome_index):
        known = incarnations[login.address, login.welcome.epoch]
        if login.welcome_index != NEVER and login.message.incarnation not in known:
            if known:
                indexes[login.welcome.epoch, known[-1]] = login.welcome_index
            known.append(login.message.incarnation)
    return indexes
