"""A device's side of relay.proto, across reconnects. It judges nothing: the checker reads the record."""

import asyncio
import itertools
import random
import time
from contextlib import suppress
from dataclasses import dataclass, field, replace

import relay_pb2 as relay
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .connection import CONNECTION_ERRORS, Connection, Connector
from .identity import DeviceAddress, build_login_text

RETRYABLE_CODES = (
    relay.ERROR_CODE_UNAVAILABLE,
    relay.ERROR_CODE_OVERLOADED,
    relay.ERROR_CODE_DISK_FULL,
    relay.ERROR_CODE_RATE_LIMITED,
)
FINAL_CODES = (relay.ERROR_CODE_DEVICE_SUPERSEDED, relay.ERROR_CODE_DEVICE_REVOKED, relay.ERROR_CODE_ACCOUNT_DELETED)
ENVELOPE_OVERHEAD_BYTES = 32
MAX_UNCONFIRMED_SEND_COUNT = 64
PING_INTERVAL_S = 0.5


def generate_id() -> int:
    return random.SystemRandom().randrange(1, 2**64)


@dataclass
class Store:
    """What a device keeps durably. A copy is a backup."""

    incarnation: int = field(default_factory=generate_id)
    replaced_incarnation: int = 0
    epoch: int | None = None
    position: relay.HistoryPosition | None = None
    cursor: relay.Cursor | None = None
    # The ID of the send with sequence N is at index N. Index 0 has the predecessor of the first send.
    send_ids: list[int] = field(default_factory=lambda: [0])
    incomplete_sends: dict[int, relay.Send] = field(default_factory=dict)
    sign_up: relay.SignUp | None = None

    def copy(self) -> "Store":
        return replace(self, send_ids=self.send_ids.copy(), incomplete_sends=self.incomplete_sends.copy())

    def start_incarnation(self, replaced_incarnation: int) -> None:
        """Abandons the incomplete sends, whose outcome only the checker can know."""
        self.incarnation, self.replaced_incarnation = generate_id(), replaced_incarnation
        self.send_ids, self.incomplete_sends, self.position = [0], {}, None

    @property
    def confirmed_sequence(self) -> int:
        return min(self.incomplete_sends, default=len(self.send_ids)) - 1


class Device:
    """One running copy of a device. `copies` holds all running copies of it."""

    def __init__(
        self,
        address: DeviceAddress,
        signing_key: Ed25519PrivateKey,
        store: Store,
        copies: list["Device"],
        connector: Connector,
        rng: random.Random,
    ) -> None:
        self.address = address
        self.signing_key = signing_key
        self.store = store
        self.copies = copies
        self.connector = connector
        self.rng = rng
        self.offline_until_s = 0.0
        self.envelope_count = 0
        # The time of the latest request that a CaughtUp answered, and the earliest such time that the caller needs.
        self.caught_up_s = 0.0
        self.required_caught_up_s = 0.0
        self.next_addresses: list[str] = []
        # The connection attempts since the last Welcome.
        self.attempt_count = 0
        self.requests: dict[int, tuple[relay.Request, asyncio.Future[relay.Response]]] = {}
        self.session: Session | None = None
        self._request_ids = itertools.count(1)
        copies.append(self)

    @property
    def is_running(self) -> bool:
        return self in self.copies

    @property
    def is_online(self) -> bool:
        return self.session is not None and self.session.is_logged_in

    async def run(self) -> None:
        """Connects again and again, until `stop`."""
        while self.is_running:
            if time.monotonic() >= self.offline_until_s:
                address = (
                    self.next_addresses.pop(0) if self.next_addresses else self.rng.choice(self.connector.addresses)
                )
                self.attempt_count += 1
                with suppress(*CONNECTION_ERRORS):
                    async with self.connector.open_connection(address) as connection:
                        await self._run_session(connection)
            await asyncio.sleep(self.rng.uniform(0, min(0.5, 0.02 + 0.05 * self.attempt_count)))

    def stop(self) -> None:
        if self.is_running:
            self.copies.remove(self)
        self.disconnect(0)
        for _, future in self.requests.values():
            if not future.done():
                future.set_result(relay.Response(error=relay.Error(message="the device stopped")))

    def disconnect(self, duration_s: float) -> None:
        """Drops the connection, and the envelopes that are not stored yet."""
        self.offline_until_s = max(self.offline_until_s, time.monotonic() + duration_s)
        if self.session:
            self.session.close()

    def queue_send(self, recipients: list[relay.Recipient], body: bytes) -> None:
        """Does nothing if too many sends are unconfirmed."""
        store = self.store
        sequence = len(store.send_ids)
        if sequence - store.confirmed_sequence > MAX_UNCONFIRMED_SEND_COUNT:
            return
        store.send_ids.append(generate_id())
        store.incomplete_sends[sequence] = relay.Send(
            send_sequence=sequence,
            send_id=store.send_ids[sequence],
            previous_send_id=store.send_ids[sequence - 1],
            recipients=recipients,
            body=body,
        )
        if self.session:
            self.session.transmit_sends()

    async def send_request(self, request: relay.Request) -> relay.Response:
        """Repeats `request` until its answer is not a retryable error. The answer is an error if the device stops."""
        while self.is_running:
            request.request_id = next(self._request_ids)
            future: asyncio.Future[relay.Response] = asyncio.get_running_loop().create_future()
            self.requests[request.request_id] = (request, future)
            if self.session and self.is_online:
                self.session.connection.send_message(relay.ClientMessage(request=request))
            response = await future
            is_retryable = response.error.code in RETRYABLE_CODES
            if is_retryable:
                await asyncio.sleep(max(0.1, response.error.retry_after_ms / 1000))
            del self.requests[request.request_id]
            if not is_retryable:
                return response
        return relay.Response(error=relay.Error(message="the device stopped"))

    def start_incarnation(self, replaced_incarnation: int) -> None:
        """Abandons the outstanding publications too: the relay would offer their keys again, even if claimed."""
        self.store.start_incarnation(replaced_incarnation)
        for request, _ in self.requests.values():
            if request.HasField("publish_prekeys"):
                del request.publish_prekeys.one_time_keys[:]

    def build_login(self, challenge: relay.Challenge) -> relay.Login:
        return relay.Login(
            protocol_version=1,
            account_id=self.address.account_id,
            device_index=self.address.device_index,
            signature=self.signing_key.sign(build_login_text(self.connector.cluster_id, challenge.nonce, self.address)),
            incarnation=self.store.incarnation,
            replaced_incarnation=self.store.replaced_incarnation,
            position=self.store.position,
            # A nonzero count keeps the connection on a follower.
            redirect_count=max(0, self.attempt_count - self.rng.randrange(2)),
            sign_up=self.store.sign_up,
        )

    async def _run_session(self, connection: Connection) -> None:
        self.session = session = Session(self, connection)
        timer = asyncio.create_task(session.run_timer())
        try:
            while self.is_running and not session.is_closed:
                for message in await connection.receive_messages():
                    if not session.is_closed:
                        session.handle_message(message)
        finally:
            timer.cancel()
            self.session = None


class Session:
    """The state of one connection. Its parameters are random, so that sessions differ in their timing."""

    def __init__(self, device: Device, connection: Connection) -> None:
        self.connection = connection
        self.is_logged_in = False
        self.is_closed = False
        self._device = device
        self._store = device.store
        self._rng = device.rng
        self._credit_bytes = self._rng.choice([2_000, 50_000, 1_000_000, 1_000_000])
        self._ack_delay_s = self._rng.choice([0.02, 0.1, 0.5])
        # A long timeout keeps the session on a paused node until that node resumes.
        self._silence_timeout_s = self._rng.choice([2, 2, 8])
        self._unstored_sequence = 0
        self._unstored_position: relay.HistoryPosition | None = None
        self._unstored_bytes = 0
        self._transmitted_sequence = 0
        self._accepted_sequence = 0
        self._retry_s = 0.0
        self._ping_s = 0.0
        self._check_times_s: dict[int, float] = {}
        self._check_ids = itertools.count(1)

    def close(self) -> None:
        self.is_closed, self.is_logged_in = True, False
        self.connection.abort()

    def handle_message(self, message: relay.ServerMessage) -> None:
        device = self._device
        match message.WhichOneof("kind"):
            case "challenge":
                self._send_login(message.challenge)
            case "welcome":
                self._handle_welcome(message.welcome)
            case "redirect":
                device.next_addresses = list(message.redirect.addresses)
                self.close()
            case "error":
                self._handle_error(message.error)
            case "send_ack":
                self._handle_send_ack(message.send_ack)
            case "retransmit":
                self._transmitted_sequence = message.retransmit.accepted_sequence
                self._retry_s = time.monotonic() + message.retransmit.refusal.retry_after_ms / 1000
            case "deliver":
                self._handle_deliver(message.deliver)
            case "caught_up":
                device.caught_up_s = max(device.caught_up_s, self._check_times_s.get(message.caught_up.check_id, 0))
            case "resync_required":
                self._store.cursor = message.resync_required.resume_cursor
                self.connection.send_message(relay.ClientMessage(subscribe=self._start_subscription()))
            case "response":
                _, future = device.requests.get(message.response.request_id, (None, None))
                if future and not future.done():
                    future.set_result(message.response)

    async def run_timer(self) -> None:
        while not self.is_closed:
            await asyncio.sleep(self._ack_delay_s)
            now_s = time.monotonic()
            if now_s - self.connection.last_receive_s > self._silence_timeout_s:
                self.close()
            if not self.is_logged_in:
                continue
            self.store_envelopes()
            self.transmit_sends()
            if self._device.required_caught_up_s > max(self._check_times_s.values()):
                self.check_mailbox()
            if now_s - max(self._ping_s, self.connection.last_receive_s) > PING_INTERVAL_S:
                self._ping_s = now_s
                self.connection.send_message(relay.ClientMessage(ping=relay.Ping()))

    def store_envelopes(self) -> None:
        """Advances the durable cursor, and acknowledges."""
        if self.is_logged_in and self._unstored_bytes:
            cluster_id, sequence = self._device.connector.cluster_id, self._unstored_sequence
            self._store.cursor = relay.Cursor(
                cluster_id=cluster_id, epoch=self._store.epoch, sequence=sequence, position=self._unstored_position
            )
            ack = relay.Ack(sequence=sequence, credit_bytes=self._unstored_bytes)
            self.connection.send_message(relay.ClientMessage(ack=ack))
            self._unstored_bytes = 0

    def check_mailbox(self) -> None:
        if self.is_logged_in:
            check_id = next(self._check_ids)
            self._check_times_s[check_id] = time.monotonic()
            self.connection.send_message(relay.ClientMessage(check_mailbox=relay.CheckMailbox(check_id=check_id)))

    def transmit_sends(self) -> None:
        if self.is_logged_in and time.monotonic() >= self._retry_s:
            first_sequence = max(self._transmitted_sequence, self._accepted_sequence) + 1
            for sequence in range(first_sequence, len(self._store.send_ids)):
                if send := self._store.incomplete_sends.get(sequence):
                    message = relay.ClientMessage(send=send)
                    message.send.confirmed_sequence = self._store.confirmed_sequence
                    self.connection.send_message(message)
            self._transmitted_sequence = len(self._store.send_ids) - 1

    def repeat_sends(self) -> None:
        """Sends the incomplete sends again without being asked, whether or not they were accepted."""
        self._transmitted_sequence = self._accepted_sequence = 0
        self.transmit_sends()

    def _send_login(self, challenge: relay.Challenge) -> None:
        login = self._device.build_login(challenge)
        if self._rng.random() < 0.5:
            login.subscribe.CopyFrom(self._start_subscription())
        self.connection.send_message(relay.ClientMessage(login=login))

    def _start_subscription(self) -> relay.Subscribe:
        self._unstored_bytes = 0
        self._check_times_s = {0: time.monotonic()}
        return relay.Subscribe(cursor=self._store.cursor, credit_bytes=self._credit_bytes)

    def _handle_welcome(self, welcome: relay.Welcome) -> None:
        store = self._store
        has_new_epoch = store.epoch not in (None, welcome.epoch)
        store.epoch, store.replaced_incarnation, store.sign_up = welcome.epoch, 0, None
        self._device.attempt_count, self._device.next_addresses = 0, []
        store.position = welcome.position if welcome.HasField("position") else None
        if has_new_epoch or welcome.is_rolled_back or welcome.send_state.accepted_sequence < store.confirmed_sequence:
            self._device.start_incarnation(store.incarnation)
            self.close()
            return
        self.is_logged_in = True
        self._handle_send_ack(welcome.send_state)
        if self.is_closed:
            return
        if not self._check_times_s:
            self.connection.send_message(relay.ClientMessage(subscribe=self._start_subscription()))
        self.transmit_sends()
        for request, future in self._device.requests.values():
            if not future.done():
                self.connection.send_message(relay.ClientMessage(request=request))

    def _handle_send_ack(self, ack: relay.SendAck) -> None:
        store, sequence = self._store, ack.accepted_sequence
        if sequence >= len(store.send_ids) or store.send_ids[sequence] != ack.accepted_send_id:
            self._device.start_incarnation(store.incarnation)
            self.close()
            return
        self._accepted_sequence = sequence
        store.incomplete_sends = {
            other: send
            for other, send in store.incomplete_sends.items()
            if other > sequence or other in ack.pending_sequences
        }

    def _handle_deliver(self, deliver: relay.Deliver) -> None:
        self._device.envelope_count += len(deliver.envelopes)
        self._unstored_sequence = deliver.first_sequence + len(deliver.envelopes) - 1
        self._unstored_position = deliver.position if deliver.HasField("position") else None
        if self._store.position is not None and not deliver.position.branch_id:
            deliver.position.branch_id = self._store.position.branch_id
        self._unstored_bytes += sum(map(compute_credit_cost, deliver.envelopes))
        if self._unstored_bytes >= self._credit_bytes:
            self.store_envelopes()

    def _handle_error(self, error: relay.Error) -> None:
        device = self._device
        if error.code == relay.ERROR_CODE_DEVICE_SUPERSEDED and device.copies == [device]:
            # The user resumes the only copy that is left.
            device.start_incarnation(error.current_incarnation)
        elif error.code in FINAL_CODES:
            device.stop()
        device.disconnect(error.retry_after_ms / 1000)


def compute_credit_cost(envelope: relay.Envelope) -> int:
    return len(envelope.body) + len(envelope.header) + ENVELOPE_OVERHEAD_BYTES
