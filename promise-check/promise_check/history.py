"""Reconstructs sends, mailboxes and device lists from a record, using nothing but the frames.

The checks compare event indexes. `NEVER` is the index of an event that did not happen.
"""

import hashlib
import sys
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import identity_pb2 as identity
import relay_pb2 as relay

from .device import compute_credit_cost
from .identity import DeviceAddress, compute_entry_hash
from .record import Event, Outage, Settled

NEVER = sys.maxsize
MAX_BODY_BYTES = 128 * 1024
# A shard's first epoch is below this.
MIN_RECOVERY_EPOCH = 2**63


class Addressing(NamedTuple):
    device_list_version: int
    header_hashes: dict[int, bytes]
    is_explicit: bool


@dataclass(eq=False)
class Operation:
    """One send, with all of its retries. Its body is unique."""

    sender: DeviceAddress
    epoch: int
    incarnation: int
    sequence: int
    previous: "Operation | None"
    recipients: dict[bytes, Addressing]
    is_oversized: bool
    sent_index: int
    sent_s: float
    accepted_index: int = NEVER
    accepted_epoch: int | None = None
    completed_index: int = NEVER
    completed_s: float = float("inf")
    delivered_index: int = NEVER
    is_refused: bool = False
    reported_versions: dict[bytes, int] = field(default_factory=dict)

    @property
    def acknowledged_index(self) -> int:
        return NEVER if self.is_refused else self.completed_index

    @property
    def committed_index(self) -> int:
        """The first evidence that the home shard accepted the send."""
        return min(self.accepted_index, self.delivered_index)

    def is_addressed_to(self, address: DeviceAddress) -> bool:
        addressing = self.recipients.get(address.account_id)
        if addressing is None or address == self.sender:
            return False
        return not addressing.is_explicit or address.device_index in addressing.header_hashes

    def __str__(self) -> str:
        return f"send {self.sequence} of {self.sender} in incarnation {self.incarnation:x} (event {self.sent_index})"


@dataclass(frozen=True, slots=True)
class Subscription:
    index: int
    time_s: float
    cursor: relay.Cursor | None
    # Whether the relay had delivered the cursor's sequence, or had reported it as missing, in the connection's epoch.
    # An absent cursor is valid unless the device saw an earlier epoch, whose envelopes may be lost.
    is_cursor_valid: bool


@dataclass(frozen=True, slots=True)
class Delivery:
    index: int
    sequence: int
    operation: Operation | None
    sender: DeviceAddress
    header_hash: bytes
    expected_sequence: int | None
    credit_bytes: int
    subscription: Subscription | None


@dataclass(frozen=True, slots=True)
class CatchUp:
    index: int
    request_index: int
    sequence: int
    expected_sequence: int | None


@dataclass(frozen=True, slots=True)
class Resync:
    index: int
    time_s: float
    message: relay.ResyncRequired
    subscription: Subscription | None
    next_sequence: int | None
    acknowledged_sequence: int


@dataclass
class Mailbox:
    """What all copies of a device saw of its mailbox in one epoch."""

    address: DeviceAddress
    epoch: int
    deliveries: list[Delivery] = field(default_factory=list)
    catch_ups: list[CatchUp] = field(default_factory=list)
    resyncs: list[Resync] = field(default_factory=list)
    last_sequence: int = 0
    acknowledged_sequence: int = 0

    def __str__(self) -> str:
        return f"mailbox {self.address} in epoch {self.epoch:x}"


@dataclass
class Login:
    """One connection, from its Login."""

    index: int
    time_s: float
    address: DeviceAddress
    message: relay.Login
    challenge: relay.Challenge
    welcome_index: int = NEVER
    welcome: relay.Welcome = field(default_factory=relay.Welcome)
    error_index: int = NEVER
    error: relay.Error = field(default_factory=relay.Error)
    # Its Welcome.send_state and each SendAck, with their event indexes.
    acks: list[tuple[int, relay.SendAck]] = field(default_factory=list)
    mailbox: Mailbox | None = None
    subscription: Subscription | None = None
    # `None` while the relay must not deliver.
    next_sequence: int | None = None
    credit_bytes: int = 0
    check_indexes: dict[int, int] = field(default_factory=dict)
    exchanges: dict[int, "Exchange"] = field(default_factory=dict)


@dataclass
class Exchange:
    """One transmission of a request, and its response."""

    login: Login
    request: relay.Request
    request_index: int
    response: relay.Response = field(default_factory=relay.Response)
    response_index: int = NEVER

    @property
    def is_successful(self) -> bool:
        return self.response_index != NEVER and not self.response.HasField("error")


@dataclass
class ListEntry:
    entry: identity.DeviceListEntry
    change: identity.DeviceListChange
    sent_index: int
    confirmed_index: int = NEVER


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        self.operations: dict[bytes, Operation] = {}
        self.mailboxes: dict[tuple[DeviceAddress, int], Mailbox] = {}
        self.logins: list[Login] = []
        self.exchanges: list[Exchange] = []
        self.device_lists: dict[bytes, dict[int, ListEntry]] = defaultdict(dict)
        # Each account's epochs, in the order of the logins that first saw them.
        self.epochs: dict[bytes, list[int]] = defaultdict(list)
        # The first Welcome of each epoch that is not its shard's first.
        self.new_epoch_indexes: dict[int, int] = {}
        self.incarnation_indexes: dict[int, int] = {}
        # By account: the first DeleteAccount, and the first answer that confirmed it.
        self.deletion_request_indexes: dict[bytes, int] = {}
        self.deletion_indexes: dict[bytes, int] = {}
        self.settled_index = NEVER
        # The events during which no shard had a majority.
        self.outages: list[range] = []
        # The events in which the relay named something that no client sent.
        self.unexplained: list[str] = []
        self._operations_by_id: dict[tuple[int, int], Operation] = {}
        self._incomplete: dict[int, list[Operation]] = defaultdict(list)
        self._first_epochs: dict[DeviceAddress, int] = {}
        self._challenges: dict[int, relay.Challenge] = {}
        self._logins_by_connection: dict[int, Login] = {}
        for event in events:
            self._add_event(event)
        for login in self.logins:
            epochs = self.epochs[login.address.account_id]
            if login.mailbox and login.welcome.epoch not in epochs:
                epochs.append(login.welcome.epoch)
        successors = {epoch for epochs in self.epochs.values() for epoch in epochs[1:]}
        for login in sorted(self.logins, key=lambda login: login.welcome_index):
            if login.welcome.epoch in successors or login.welcome.epoch >= MIN_RECOVERY_EPOCH:
                self.new_epoch_indexes.setdefault(login.welcome.epoch, login.welcome_index)
        self._remaining_accounts = {
            mailbox.address.account_id for mailbox in self.mailboxes.values() if self.is_drained(mailbox)
        }

    def is_drained(self, mailbox: Mailbox) -> bool:
        return any(catch_up.request_index > self.settled_index for catch_up in mailbox.catch_ups)

    def find_addition(self, address: DeviceAddress) -> ListEntry | None:
        return self.device_lists[address.account_id].get(address.device_index)

    def find_revocation(self, address: DeviceAddress) -> ListEntry | None:
        entries = self.device_lists[address.account_id].values()
        return next((entry for entry in entries if entry.change.revoke_device_index == address.device_index), None)

    def get_confirmed_version(self, account_id: bytes, index: int) -> int:
        """Returns the highest version of a device list that the relay had confirmed before `index`."""
        entries = self.device_lists[account_id].items()
        return max((version for version, entry in entries if entry.confirmed_index < index), default=0)

    def get_epoch_start(self, epoch: int) -> int:
        """Returns the index of the epoch's first Welcome, or -1 for a shard's first epoch."""
        return self.new_epoch_indexes.get(epoch, -1)

    def is_epoch_final(self, account_id: bytes, epoch: int) -> bool:
        """Whether the account's shard is known not to have started a later epoch. An account that left cannot tell."""
        has_any_loss = bool(self.new_epoch_indexes)
        return epoch == self.epochs[account_id][-1] and (not has_any_loss or account_id in self._remaining_accounts)

    def _add_event(self, event: Event) -> None:
        login = self._logins_by_connection.get(event.connection_id)
        match event.message:
            case Settled():
                self.settled_index = event.index
            case Outage(is_start=True):
                self.outages.append(range(event.index, NEVER))
            case Outage(is_start=False):
                self.outages[-1] = range(self.outages[-1].start, event.index)
            case relay.ServerMessage() as message if message.HasField("challenge"):
                self._challenges[event.connection_id] = message.challenge
            case relay.ClientMessage() as message if message.HasField("login"):
                self._add_login(event, message.login)
            case relay.ClientMessage() as message if login:
                self._add_client_message(event, login, message)
            case relay.ServerMessage() as message if login:
                self._add_server_message(event, login, message)

    def _add_login(self, event: Event, message: relay.Login) -> None:
        address = DeviceAddress(message.account_id, message.device_index)
        login = Login(event.index, event.time_s, address, message, self._challenges.pop(event.connection_id))
        self.logins.append(login)
        self._logins_by_connection[event.connection_id] = login
        if message.HasField("sign_up"):
            self._add_list_entry(
                compute_entry_hash(message.sign_up.first_entry)[:16], message.sign_up.first_entry, event.index
            )

    def _add_list_entry(self, account_id: bytes, entry: identity.DeviceListEntry, index: int) -> ListEntry:
        change = identity.DeviceListChange.FromString(entry.change)
        return self.device_lists[account_id].setdefault(change.version, ListEntry(entry, change, index))

    def _add_client_message(self, event: Event, login: Login, message: relay.ClientMessage) -> None:
        assert login.mailbox, f"event {event.index} precedes the Welcome of its connection"
        match message.WhichOneof("kind"):
            case "send":
                self._add_send(event, login, message.send)
            case "subscribe":
                self._add_subscription(event.index, event.time_s, login, login.mailbox, message.subscribe)
            case "ack":
                login.credit_bytes += message.ack.credit_bytes
                login.mailbox.acknowledged_sequence = max(login.mailbox.acknowledged_sequence, message.ack.sequence)
            case "check_mailbox":
                login.check_indexes[message.check_mailbox.check_id] = event.index
            case "request":
                exchange = Exchange(login, message.request, event.index)
                self.exchanges.append(exchange)
                login.exchanges[message.request.request_id] = exchange
                if message.request.HasField("delete_account"):
                    self.deletion_request_indexes.setdefault(login.address.account_id, event.index)
                if message.request.HasField("append_device_list"):
                    self._add_list_entry(
                        login.address.account_id, message.request.append_device_list.entry, event.index
                    )

    def _add_send(self, event: Event, login: Login, send: relay.Send) -> None:
        incarnation = login.message.incarnation
        if (incarnation, send.send_id) in self._operations_by_id:
            return
        recipients = {
            recipient.account_id: Addressing(
                recipient.device_list_version,
                {header.device_index: compute_hash(header.header) for header in recipient.headers},
                recipient.explicit_devices,
            )
            for recipient in send.recipients
        }
        operation = Operation(
            sender=login.address,
            epoch=login.welcome.epoch,
            incarnation=incarnation,
            sequence=send.send_sequence,
            previous=self._operations_by_id.get((incarnation, send.previous_send_id)),
            recipients=recipients,
            is_oversized=len(send.body) > MAX_BODY_BYTES,
            sent_index=event.index,
            sent_s=event.time_s,
        )
        self.operations[compute_hash(send.body)] = self._operations_by_id[incarnation, send.send_id] = operation

    def _add_subscription(
        self, index: int, time_s: float, login: Login, mailbox: Mailbox, subscribe: relay.Subscribe
    ) -> None:
        cursor = subscribe.cursor if subscribe.HasField("cursor") else None
        if cursor:
            is_valid = cursor.epoch == mailbox.epoch and cursor.sequence <= mailbox.last_sequence
        else:
            is_valid = self._first_epochs[login.address] == mailbox.epoch
        login.subscription = Subscription(index, time_s, cursor, is_valid)
        login.next_sequence = subscribe.cursor.sequence + 1 if is_valid else None
        login.credit_bytes = subscribe.credit_bytes
        login.check_indexes[0] = index
        if is_valid:
            mailbox.acknowledged_sequence = max(mailbox.acknowledged_sequence, subscribe.cursor.sequence)

    def _add_server_message(self, event: Event, login: Login, message: relay.ServerMessage) -> None:
        match message.WhichOneof("kind"), login.mailbox:
            case "welcome", _:
                self._add_welcome(event, login, message.welcome)
            case "error", _:
                login.error_index, login.error = event.index, message.error
                if message.error.code == relay.ERROR_CODE_ACCOUNT_DELETED:
                    self.deletion_indexes.setdefault(login.address.account_id, event.index)
            case "send_ack", Mailbox():
                self._add_send_ack(event, login, message.send_ack)
            case "deliver", Mailbox() as mailbox:
                self._add_deliver(event, login, mailbox, message.deliver)
            case "caught_up", Mailbox() as mailbox:
                self._add_caught_up(event, login, mailbox, message.caught_up)
            case "resync_required", Mailbox() as mailbox:
                self._add_resync(event, login, mailbox, message.resync_required)
            case "response", Mailbox():
                self._add_response(event, login, message.response)
            case "send_ack" | "deliver" | "caught_up" | "resync_required" | "response", None:
                self.unexplained.append(f"event {event.index} precedes the Welcome of its connection")

    def _add_welcome(self, event: Event, login: Login, welcome: relay.Welcome) -> None:
        login.welcome_index, login.welcome = event.index, welcome
        login.mailbox = self.mailboxes.setdefault((login.address, welcome.epoch), Mailbox(login.address, welcome.epoch))
        self._first_epochs.setdefault(login.address, welcome.epoch)
        self.incarnation_indexes.setdefault(login.message.incarnation, event.index)
        if addition := self.find_addition(login.address):
            addition.confirmed_index = min(addition.confirmed_index, event.index)
        self._add_send_ack(event, login, welcome.send_state)
        if login.message.HasField("subscribe"):
            self._add_subscription(login.index, login.time_s, login, login.mailbox, login.message.subscribe)

    def _add_send_ack(self, event: Event, login: Login, ack: relay.SendAck) -> None:
        incarnation = login.message.incarnation
        last = self._operations_by_id.get((incarnation, ack.accepted_send_id))
        if (last.sequence if last else 0) != ack.accepted_sequence:
            self.unexplained.append(f"event {event.index} accepts a send {ack.accepted_sequence} that was never sent")
            return
        login.acks.append((event.index, ack))
        incomplete = self._incomplete[incarnation]
        operation = last
        while operation and operation.accepted_index == NEVER:
            operation.accepted_index, operation.accepted_epoch = event.index, login.welcome.epoch
            incomplete.append(operation)
            operation = operation.previous
        # Only the first report of a completion counts: its results cannot have been confirmed and discarded yet.
        results = {result.send_sequence: result for result in ack.results}
        for operation in incomplete:
            if operation.sequence <= ack.accepted_sequence and operation.sequence not in ack.pending_sequences:
                operation.completed_index, operation.completed_s = event.index, event.time_s
                if result := results.get(operation.sequence):
                    operation.is_refused = result.HasField("refusal")
                    operation.reported_versions = {
                        other.account_id: other.device_list_version for other in result.recipients
                    }
        incomplete[:] = [operation for operation in incomplete if operation.completed_index == NEVER]

    def _add_deliver(self, event: Event, login: Login, mailbox: Mailbox, deliver: relay.Deliver) -> None:
        for sequence, envelope in enumerate(deliver.envelopes, deliver.first_sequence):
            operation = self.operations.get(compute_hash(envelope.body))
            if operation:
                operation.delivered_index = min(operation.delivered_index, event.index)
            mailbox.deliveries.append(
                Delivery(
                    index=event.index,
                    sequence=sequence,
                    operation=operation,
                    sender=DeviceAddress(envelope.sender_account_id, envelope.sender_device_index),
                    header_hash=compute_hash(envelope.header),
                    expected_sequence=login.next_sequence,
                    credit_bytes=login.credit_bytes,
                    subscription=login.subscription,
                )
            )
            mailbox.last_sequence = max(mailbox.last_sequence, sequence)
            login.next_sequence = sequence + 1
            login.credit_bytes -= compute_credit_cost(envelope)

    def _add_caught_up(self, event: Event, login: Login, mailbox: Mailbox, caught_up: relay.CaughtUp) -> None:
        if caught_up.check_id not in login.check_indexes:
            self.unexplained.append(f"event {event.index} answers check {caught_up.check_id}, which was never sent")
            return
        expected_sequence = None if login.next_sequence is None else login.next_sequence - 1
        mailbox.catch_ups.append(
            CatchUp(event.index, login.check_indexes[caught_up.check_id], caught_up.sequence, expected_sequence)
        )

    def _add_resync(self, event: Event, login: Login, mailbox: Mailbox, message: relay.ResyncRequired) -> None:
        mailbox.resyncs.append(
            Resync(
                event.index,
                event.time_s,
                message,
                login.subscription,
                login.next_sequence,
                mailbox.acknowledged_sequence,
            )
        )
        mailbox.last_sequence = max(mailbox.last_sequence, message.resume_cursor.sequence)
        login.next_sequence = None

    def _add_response(self, event: Event, login: Login, response: relay.Response) -> None:
        exchange = login.exchanges.pop(response.request_id, None)
        if exchange is None:
            self.unexplained.append(
                f"event {event.index} answers request {response.request_id}, which is not outstanding"
            )
            return
        exchange.response, exchange.response_index = response, event.index
        if exchange.is_successful and exchange.request.HasField("delete_account"):
            self.deletion_indexes.setdefault(login.address.account_id, event.index)
        if exchange.is_successful and exchange.request.HasField("append_device_list"):
            entry = self._add_list_entry(
                login.address.account_id, exchange.request.append_device_list.entry, event.index
            )
            entry.confirmed_index = min(entry.confirmed_index, event.index)


def compute_hash(content: bytes) -> bytes:
    return hashlib.sha256(content).digest()[:16]
