"""A small record that keeps every promise, with a name for each step so that a test can alter it."""

from dataclasses import dataclass

import identity_pb2 as identity
import relay_pb2 as relay
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from promise_check.checks import Expectations, find_violations
from promise_check.history import MAX_BODY_BYTES, History
from promise_check.identity import DeviceAddress, build_device_keys, build_login_text, compute_entry_hash, sign_change
from promise_check.record import Event, Message, Settled

RETENTION_S = 100
SIGNING_KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
FIRST_ENTRIES = [
    sign_change(identity.DeviceListChange(version=1, add_device=build_device_keys(SIGNING_KEY)), SIGNING_KEY)
    for _ in range(3)
]
ALICE, BOB, CAROL = (compute_entry_hash(entry)[:16] for entry in FIRST_ENTRIES)
UNKNOWN_ACCOUNT = bytes(16)
ADDITION = sign_change(identity.DeviceListChange(version=2, add_device=build_device_keys(SIGNING_KEY)), SIGNING_KEY)
REVOCATION = sign_change(identity.DeviceListChange(version=3, revoke_device_index=2), SIGNING_KEY)


@dataclass
class Step:
    name: str
    connection_id: int
    message: Message
    delay_s: float = 0


class Script:
    """Alice sends to Bob, who is online, and to Carol, who returns after the retention period."""

    def __init__(self) -> None:
        self.steps: list[Step] = []
        self._add_setup()
        self._add_requests()
        self._add_sends()
        self._add_revocation()
        self._add_return()
        self._add_clone()

    def find_kinds(self, expectations: Expectations | None = None) -> set[str]:
        events, time_s = [], 0.0
        for index, step in enumerate(self.steps):
            time_s += step.delay_s
            events.append(Event(index, time_s, step.connection_id, step.message))
        expectations = expectations or Expectations(RETENTION_S, is_fault_free=True)
        return {violation.kind for violation in find_violations(History(events), expectations)}

    def get_step(self, name: str) -> Step:
        (step,) = (step for step in self.steps if step.name == name)
        return step

    def get_sent(self, name: str) -> relay.ClientMessage:
        message = self.get_step(name).message
        assert isinstance(message, relay.ClientMessage)
        return message

    def get_received(self, name: str) -> relay.ServerMessage:
        message = self.get_step(name).message
        assert isinstance(message, relay.ServerMessage)
        return message

    def remove_step(self, name: str) -> Step:
        step = self.get_step(name)
        self.steps = [other for other in self.steps if other is not step]
        return step

    def move_before(self, name: str, *moved_names: str) -> None:
        for moved_name in moved_names:
            step = self.remove_step(moved_name)
            self.steps.insert(self.steps.index(self.get_step(name)), step)

    def add_step(self, name: str, connection_id: int, message: Message) -> None:
        self.steps.append(Step(name, connection_id, message))

    def add_login(
        self, name: str, connection_id: int, address: DeviceAddress, incarnation: int, answer: relay.ServerMessage
    ) -> None:
        challenge = relay.Challenge(nonce=bytes([connection_id]))
        login = relay.Login(
            account_id=address.account_id,
            device_index=address.device_index,
            signature=SIGNING_KEY.sign(build_login_text(b"", challenge.nonce, address)),
            incarnation=incarnation,
            sign_up=relay.SignUp(first_entry=FIRST_ENTRIES[[ALICE, BOB, CAROL].index(address.account_id)]),
        )
        self.add_step(f"{name} challenge", connection_id, relay.ServerMessage(challenge=challenge))
        self.add_step(f"{name} login", connection_id, relay.ClientMessage(login=login))
        self.add_step(f"{name} answer", connection_id, answer)

    def add_subscription(self, name: str, connection_id: int, sequence: int) -> None:
        subscribe = relay.Subscribe(cursor=relay.Cursor(sequence=sequence), credit_bytes=1000)
        self.add_step(name, connection_id, relay.ClientMessage(subscribe=subscribe))

    def add_check(self, name: str, connection_id: int, sequence: int) -> None:
        check_id = len(self.steps)
        self.add_step(
            f"{name} check", connection_id, relay.ClientMessage(check_mailbox=relay.CheckMailbox(check_id=check_id))
        )
        self.add_step(
            name, connection_id, relay.ServerMessage(caught_up=relay.CaughtUp(sequence=sequence, check_id=check_id))
        )

    def add_exchange(self, name: str, connection_id: int, request: relay.Request, response: relay.Response) -> None:
        request.request_id = response.request_id = len(self.steps)
        self.add_step(f"{name} request", connection_id, relay.ClientMessage(request=request))
        self.add_step(name, connection_id, relay.ServerMessage(response=response))

    def _add_setup(self) -> None:
        for connection_id, (name, account_id) in enumerate([("alice", ALICE), ("bob", BOB), ("carol", CAROL)], 1):
            self.add_login(name, connection_id, DeviceAddress(account_id, 1), connection_id, build_welcome(1))
        self.add_subscription("bob subscribes", 2, 0)
        self.add_exchange(
            "addition", 2, relay.Request(append_device_list=relay.AppendDeviceList(entry=ADDITION)), relay.Response()
        )
        self.add_login("tablet", 4, DeviceAddress(BOB, 2), 4, build_welcome(2))
        self.add_subscription("tablet subscribes", 4, 0)

    def _add_requests(self) -> None:
        device_list = relay.DeviceListEntries(entries=[FIRST_ENTRIES[1], ADDITION], version=2)
        self.add_exchange(
            "list",
            1,
            relay.Request(get_device_list=relay.GetDeviceList(account_id=BOB)),
            relay.Response(device_list=device_list),
        )
        keys = [identity.Prekey(key=b"1"), identity.Prekey(key=b"2")]
        self.add_exchange(
            "publish", 4, relay.Request(publish_prekeys=relay.PublishPrekeys(one_time_keys=keys)), relay.Response()
        )
        for number, key in enumerate(keys, 1):
            claim = relay.Request(claim_prekeys=relay.ClaimPrekeys(account_id=BOB, device_indexes=[2]))
            claimed = relay.ClaimedPrekeys(prekeys=[relay.ClaimedPrekey(device_index=2, prekey=key)])
            self.add_exchange(f"claim {number}", 1, claim, relay.Response(claimed_prekeys=claimed))
        for record in (b"old", b"new"):
            request = relay.Request(put_recovery_record=relay.PutRecoveryRecord(record=record))
            self.add_exchange(f"{record.decode()} put", 1, request, relay.Response())
        self.add_exchange(
            "get", 1, relay.Request(get_recovery_record=relay.GetRecoveryRecord()), relay.Response(record=b"new")
        )

    def _add_sends(self) -> None:
        self.add_step("send 1", 1, build_send(1))
        self.add_step("send 2", 1, build_send(2))
        self.add_step("send 3", 1, build_send(3, body=bytes(MAX_BODY_BYTES + 1)))
        self.get_sent("send 1").send.recipients.add(account_id=UNKNOWN_ACCOUNT, device_list_version=1)
        results = [
            relay.SendResult(send_sequence=1, recipients=[relay.RecipientResult(account_id=UNKNOWN_ACCOUNT)]),
            relay.SendResult(send_sequence=3, refusal=relay.Error(code=relay.ERROR_CODE_LIMIT_EXCEEDED)),
        ]
        self.add_step(
            "ack",
            1,
            relay.ServerMessage(send_ack=relay.SendAck(accepted_sequence=3, accepted_send_id=3, results=results)),
        )
        self.add_step("bob 1", 2, build_deliver(1, 1, b"header"))
        self.add_step("bob 2", 2, build_deliver(2, 2, b"header"))
        self.add_step("bob acknowledges", 2, relay.ClientMessage(ack=relay.Ack(sequence=1)))
        self.add_check("bob caught up", 2, 2)
        self.add_step("tablet 1", 4, build_deliver(1, 1))

    def _add_revocation(self) -> None:
        append = relay.AppendDeviceList(entry=REVOCATION)
        self.add_exchange("revocation", 2, relay.Request(append_device_list=append), relay.Response())
        self.add_login(
            "revoked",
            5,
            DeviceAddress(BOB, 2),
            4,
            relay.ServerMessage(error=relay.Error(code=relay.ERROR_CODE_DEVICE_REVOKED)),
        )

    def _add_return(self) -> None:
        self.add_login("returned", 6, DeviceAddress(CAROL, 1), 3, build_welcome(1))
        self.get_step("returned login").delay_s = RETENTION_S + 10
        self.add_subscription("carol subscribes", 6, 0)
        self.add_step("expired", 6, build_resync(relay.RESYNC_REASON_EXPIRED, 1, 2))
        self.add_subscription("carol confirms", 6, 2)

    def _add_clone(self) -> None:
        """Alice's last send is never acknowledged, because a clone replaces her."""
        self.add_step("send 4", 1, build_send(4))
        self.add_step("bob 3", 2, build_deliver(3, 4, b"header"))
        self.add_step("carol 3", 6, build_deliver(3, 4))
        self.add_login("clone", 7, DeviceAddress(ALICE, 1), 1, build_welcome(1))
        state = relay.SendAck(accepted_sequence=4, accepted_send_id=4, pending_sequences=[4])
        self.get_received("clone answer").welcome.send_state.CopyFrom(state)
        self.add_login("replacement", 8, DeviceAddress(ALICE, 1), 8, build_welcome(1))
        superseded = relay.Error(code=relay.ERROR_CODE_DEVICE_SUPERSEDED, current_incarnation=8)
        self.add_login("superseded", 9, DeviceAddress(ALICE, 1), 1, relay.ServerMessage(error=superseded))
        self.add_step("settled", 0, Settled())
        self.add_check("bob drained", 2, 3)
        self.add_check("carol drained", 6, 3)


def build_welcome(device_list_version: int) -> relay.ServerMessage:
    return relay.ServerMessage(welcome=relay.Welcome(device_list_version=device_list_version))


def build_send(sequence: int, body: bytes = b"") -> relay.ClientMessage:
    headers = [relay.DeviceHeader(device_index=1, header=b"header")]
    recipients = [
        relay.Recipient(account_id=BOB, device_list_version=2, headers=headers),
        relay.Recipient(account_id=CAROL, device_list_version=1),
    ]
    send = relay.Send(
        send_sequence=sequence,
        send_id=sequence,
        previous_send_id=sequence - 1,
        recipients=recipients,
        body=body or bytes([sequence]),
    )
    return relay.ClientMessage(send=send)


def build_deliver(sequence: int, send_sequence: int, header: bytes = b"") -> relay.ServerMessage:
    envelope = relay.Envelope(
        sender_account_id=ALICE, sender_device_index=1, body=bytes([send_sequence]), header=header
    )
    return relay.ServerMessage(deliver=relay.Deliver(first_sequence=sequence, envelopes=[envelope]))


def build_resync(reason: relay.ResyncReason, first_sequence: int, last_sequence: int) -> relay.ServerMessage:
    resync = relay.ResyncRequired(
        reason=reason,
        first_missing_sequence=first_sequence,
        resume_cursor=relay.Cursor(sequence=last_sequence),
        sender_account_ids=[ALICE],
    )
    return relay.ServerMessage(resync_required=resync)
