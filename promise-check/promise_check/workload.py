"""What the devices do: uneven traffic, absences, clones, restores, links, revocations and requests."""

import asyncio
import itertools
import random
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

import relay_pb2 as relay

from .account import Account
from .connection import Connector
from .device import Device, Store
from .history import MAX_BODY_BYTES
from .identity import DeviceAddress, generate_prekey
from .probes import probe_wrong_cursor, probe_wrong_nonce
from .record import Recorder
from .waiting import wait_until

MAX_DEVICES_PER_ACCOUNT = 5
MAX_PENDING_REQUEST_COUNT = 16
TICK_S = 0.01
# The time in which the relay must forward the sends whose senders cannot wait for the acknowledgement.
QUIET_PERIOD_S = 3


@dataclass(frozen=True)
class WorkloadOptions:
    account_count: int
    sends_per_s: float
    retention_s: float
    # If the relay may lose data, device lists stay fixed and no account is deleted: the relay could forget it.
    has_fixed_device_lists: bool


class Workload:
    """Its tasks run in `tasks`."""

    def __init__(
        self, options: WorkloadOptions, connector: Connector, recorder: Recorder, tasks: asyncio.TaskGroup, seed: int
    ) -> None:
        self._options = options
        self._connector = connector
        self._recorder = recorder
        self._tasks = tasks
        self._rng = random.Random(seed)
        self._accounts = [Account(connector, tasks, self._rng) for _ in range(options.account_count)]
        self._accounts_by_id = {account.account_id: account for account in self._accounts}
        self._popularity = list(itertools.accumulate(1 / rank for rank in range(1, options.account_count + 1)))
        self._backups: dict[DeviceAddress, Store] = {}
        self._actions: set[asyncio.Task[Any]] = set()
        self._publication_sequences = itertools.count(1)

    async def create_accounts(self) -> None:
        for account in self._accounts:
            for _ in range(self._rng.randrange(3)):
                self._start_action(account.link_device())
        await wait_until(lambda: not self._actions and all(device.is_online for device in self._list_devices()))

    async def generate_load(self) -> None:
        """Starts each action as a Poisson process, on a random device, until it is cancelled."""
        scale = self._options.account_count / 40
        list_change_rate = 0 if self._options.has_fixed_device_lists else 0.5 * scale
        rates_per_s: dict[Callable[[Device], object], float] = {
            self._send_operation: self._options.sends_per_s,
            self._send_burst: self._options.sends_per_s / 200,
            self._repeat_sends: 5 * scale,
            self._check_mailbox: 40 * scale,
            self._reconnect: 5 * scale,
            self._go_offline: 2 * scale,
            self._save_backup: 2 * scale,
            self._restore_backup: 1.5 * scale,
            self._start_clone: 0.7 * scale,
            self._send_request: 20 * scale,
            self._start_probe: 2 * scale,
            self._change_device_list: 2 * list_change_rate,
            lambda _: self._start_action(self._send_and_never_return()): 1 * scale,
        }
        actions, weights = list(rates_per_s), list(rates_per_s.values())
        next_s = time.monotonic()
        while True:
            await asyncio.sleep(TICK_S)
            # An overloaded process skips actions instead of falling behind without bound.
            next_s = max(next_s, time.monotonic() - 10 * TICK_S)
            while next_s < time.monotonic():
                next_s += self._rng.expovariate(sum(weights))
                self._rng.choices(actions, weights)[0](self._choose_device())

    async def prepare_crash(self) -> None:
        """Starts many sends and trims, and returns while they are in flight."""
        for device in self._list_devices():
            if device.session:
                device.session.store_envelopes()
                self._send_operation(device)
        await asyncio.sleep(self._rng.uniform(0, 0.03))

    async def drain_mailboxes(self) -> None:
        """Returns when all sends are complete, and a round of mailbox checks has brought no envelope."""
        for device in self._list_devices():
            device.offline_until_s = 0
        await wait_until(lambda: not self._actions)
        await wait_until(lambda: not any(device.store.incomplete_sends for device in self._list_devices()))
        envelope_count = None
        while envelope_count != (envelope_count := sum(device.envelope_count for device in self._list_devices())):
            await asyncio.sleep(QUIET_PERIOD_S)
            self._recorder.record_settled()
            await self._check_all_mailboxes()

    def describe_unfinished_work(self) -> str:
        devices = self._list_devices()
        offline = [str(device.address) for device in devices if not device.is_online]
        sending = [str(device.address) for device in devices if device.store.incomplete_sends]
        checking = [str(device.address) for device in devices if device.caught_up_s < device.required_caught_up_s]
        return f"{len(self._actions)} actions; offline: {offline[:3]}; sending: {sending[:3]}; checking: {checking[:3]}"

    def stop_devices(self) -> None:
        for action in self._actions:
            action.cancel()
        for device in self._list_devices():
            device.stop()

    async def _check_all_mailboxes(self) -> None:
        start_s = time.monotonic()
        for device in self._list_devices():
            device.required_caught_up_s = start_s
        await wait_until(lambda: all(device.caught_up_s >= start_s for device in self._list_devices()))

    def _list_devices(self) -> list[Device]:
        return [device for account in self._accounts for device in account.list_devices()]

    def _choose_device(self) -> Device:
        return self._rng.choice(self._rng.choice(self._accounts).list_devices())

    def _start_action(self, action: Coroutine[Any, Any, object]) -> None:
        task = self._tasks.create_task(action)
        self._actions.add(task)
        task.add_done_callback(self._actions.discard)

    def _send_operation(self, device: Device) -> None:
        rng = self._rng
        recipient_count = rng.choices([1, 3, 20], [70, 27, 3])[0]
        accounts = dict.fromkeys(rng.choices(self._accounts, cum_weights=self._popularity, k=recipient_count))
        if rng.random() < 0.5 and (own_account := self._accounts_by_id.get(device.address.account_id)):
            accounts[own_account] = None
        recipients = [self._build_recipient(account) for account in accounts]
        if rng.random() < 0.02:
            recipients.append(relay.Recipient(account_id=rng.randbytes(16), device_list_version=1))
        sizes = [rng.randrange(16, 400), rng.randrange(400, 20_000), MAX_BODY_BYTES, MAX_BODY_BYTES + 1]
        device.queue_send(recipients, rng.randbytes(rng.choices(sizes, [950, 47, 1, 2])[0]))

    def _build_recipient(self, account: Account) -> relay.Recipient:
        rng = self._rng
        has_all_headers = rng.random() < 0.1
        headers = [
            relay.DeviceHeader(device_index=device_index, header=rng.randbytes(rng.randrange(1, 200)))
            for device_index in account.active_indexes
            if has_all_headers or rng.random() < 0.2
        ]
        return relay.Recipient(
            account_id=account.account_id,
            device_list_version=rng.randint(1, account.version) if rng.random() < 0.1 else account.version,
            headers=headers,
            explicit_devices=bool(headers) and rng.random() < 0.2,
        )

    def _send_burst(self, device: Device) -> None:
        for _ in range(30):
            self._send_operation(device)

    def _repeat_sends(self, device: Device) -> None:
        self._send_operation(device)
        if device.session:
            device.session.repeat_sends()

    def _check_mailbox(self, device: Device) -> None:
        if device.session:
            device.session.check_mailbox()

    def _reconnect(self, device: Device) -> None:
        device.disconnect(0)

    def _go_offline(self, device: Device) -> None:
        """With a short retention, returns just before its end, just after it, or after the latest permitted expiry."""
        retention_s = self._options.retention_s
        durations_s = [self._rng.uniform(0, 5), self._rng.uniform(0, 25)]
        if retention_s < 60:
            durations_s[1:] = [retention_s + self._rng.uniform(-1, 2.5), retention_s + self._rng.uniform(5, 8)]
        if device.is_online:
            device.disconnect(self._rng.choice(durations_s))

    def _save_backup(self, device: Device) -> None:
        if device.is_online:
            self._backups[device.address] = device.store.copy()

    def _restore_backup(self, device: Device) -> None:
        if backup := self._backups.get(device.address):
            self._start_copy(device, backup)
            device.stop()

    def _start_clone(self, device: Device) -> None:
        if device.is_online:
            clone = self._start_copy(device, device.store)
            # Both copies use the next sequence for different sends.
            self._send_operation(clone)
            self._tasks.create_task(self._send_after_delay(device))

    async def _send_after_delay(self, device: Device) -> None:
        await asyncio.sleep(self._rng.uniform(0, 0.05))
        self._send_operation(device)

    def _start_copy(self, device: Device, store: Store) -> Device:
        account = self._accounts_by_id[device.address.account_id]
        return account.start_device(device.address.device_index, device.signing_key, store.copy())

    def _change_device_list(self, device: Device) -> None:
        account = self._accounts_by_id[device.address.account_id]
        is_linking = len(account.active_indexes) < self._rng.randint(1, MAX_DEVICES_PER_ACCOUNT)
        self._start_action(account.link_device() if is_linking else account.revoke_device())

    def _start_probe(self, device: Device) -> None:
        if device.is_online:
            self._start_action(self._rng.choice([probe_wrong_nonce, probe_wrong_cursor])(device))

    def _send_request(self, device: Device) -> None:
        rng = self._rng
        other = rng.choices(self._accounts, cum_weights=self._popularity)[0]
        publish = relay.PublishPrekeys(
            publication_sequence=next(self._publication_sequences), one_time_keys=[generate_prekey(), generate_prekey()]
        )
        claim = relay.ClaimPrekeys(account_id=other.account_id, device_indexes=list(other.copies_by_index)[-8:])
        requests = [
            relay.Request(
                get_device_list=relay.GetDeviceList(account_id=other.account_id, known_version=rng.randrange(2))
            ),
            relay.Request(publish_prekeys=publish),
            relay.Request(claim_prekeys=claim),
            relay.Request(put_recovery_record=relay.PutRecoveryRecord(record=rng.randbytes(32))),
            relay.Request(get_recovery_record=relay.GetRecoveryRecord()),
            relay.Request(
                put_link_record=relay.PutLinkRecord(link_id=device.address.account_id, record=rng.randbytes(32))
            ),
            relay.Request(get_link_record=relay.GetLinkRecord(link_id=other.account_id)),
        ]
        if device.is_online and len(device.requests) < MAX_PENDING_REQUEST_COUNT:
            self._start_action(device.send_request(rng.choice(requests)))

    async def _send_and_never_return(self) -> None:
        """Creates an account that nobody addresses, and abandons or deletes it in the middle of its sends."""
        account = Account(self._connector, self._tasks, self._rng)
        (device,) = account.list_devices()
        store_before_sign_up = device.store.copy()
        try:
            await wait_until(lambda: device.store.sign_up is None)
            for _ in range(self._rng.randint(1, 8)):
                self._send_operation(device)
            await asyncio.sleep(self._rng.uniform(0, 0.02))
            if self._options.has_fixed_device_lists or self._rng.random() < 0.7:
                return
            await device.send_request(relay.Request(delete_account=relay.DeleteAccount()))
            device.stop()
            await asyncio.sleep(self._rng.uniform(0, 10))
            store = self._rng.choice([device.store, store_before_sign_up])
            device = account.start_device(device.address.device_index, device.signing_key, store)
            await wait_until(lambda: device.is_online or not device.is_running)
        finally:
            device.stop()
