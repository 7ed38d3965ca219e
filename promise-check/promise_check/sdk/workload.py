"""What the SDK devices do: chat, concurrent edits and deletes, absences, crashes, restores, links and revocations."""

import asyncio
import itertools
import random
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from ..checks import Expectations
from . import calls
from .device import SdkDevice
from .model import EXPIRY_TOLERANCE_S
from .record import (
    TEXT_PREFIX,
    Action,
    Blocked,
    CallError,
    ConversationCreated,
    DeviceAdded,
    Failed,
    File,
    Revoked,
    SdkRecorder,
)
from .scan import scan_relay_files

MEAN_ACTION_INTERVAL_S = 0.3
CALL_TIMEOUT_S = 3
SYNC_ROUND_COUNT = 5
LIFETIME_S = 8
FILE_SIZES = (0, 2_000, 100_000, 1_500_000)
# Of each conversation, on each device.
FINAL_DOWNLOAD_COUNT = 3
# The ID and the checksum of a recovery key surround its secret, in hexadecimal digits.
RECOVERY_SECRET_SLICE = slice(-72, -8)
EXPECTED_ERROR_CODES = (
    "MessageDeleted",  # Another device of the account deleted it first.
    "UnknownConversation",  # A linked device has not received it yet.
    "MissingMembership",  # The same.
    "LinkExpired",  # A node's clock is wrong.
    "Timeout",
)


@dataclass
class Account:
    account_id: str
    recovery_key: str
    devices: list[SdkDevice] = field(default_factory=list)
    # Each device writes to the first, and shows both.
    writable_conversation_ids: list[str] = field(default_factory=list)
    read_only_conversation_ids: list[str] = field(default_factory=list)

    @property
    def conversation_ids(self) -> list[str]:
        return self.writable_conversation_ids + self.read_only_conversation_ids


class SdkWorkload:
    """Accounts have roles by their index.

    Account 0 adds and removes account 1 in a group in which only its first device writes, so that the order of that
    device's calls determines each message's audience. Account 2 blocks an extra account. Account 3 restores backups,
    and account 4 links, recovers and revokes devices. The other conversations keep their members. Accounts 2 to 4 have
    a group with a lifetime and one that they delete, and account 0 sends account 2 a request.
    """

    def __init__(
        self,
        directory: Path,
        client_config: str,
        expectations: Expectations,
        recorder: SdkRecorder,
        timeout_s: float,
        seed: int,
    ) -> None:
        self._directory = directory
        self._client_config = client_config
        self._expectations = expectations
        self._recorder = recorder
        self._timeout_s = timeout_s
        self._rng = random.Random(seed)
        self._accounts: list[Account] = []
        self._all_devices: list[SdkDevice] = []
        self._revoked_devices: list[SdkDevice] = []
        self._secrets: list[str] = []
        self._text_numbers = itertools.count(1)
        self._guest_group_id = ""
        self._expiring_group_id = ""
        self._deleted_group_id = ""
        self._request_id = ""
        self._is_guest_member = True
        self._has_object_store = False
        self._is_stopping = False
        self._crash_warning = asyncio.Event()
        self._device_tasks: list[asyncio.Task[None]] = []

    async def create_accounts(self, account_count: int) -> None:
        self._directory.mkdir()
        device_counts = [*itertools.islice(itertools.cycle([2, 2, 3, 2, 2, 1]), account_count), 1]
        self._accounts = await asyncio.gather(*map(self._create_account, device_counts))
        *accounts, blocked = self._accounts
        self._has_object_store = await blocked.devices[0].run_call(calls.has_object_store, self._timeout_s)
        for index, account in enumerate(accounts):
            await self._create_conversation([account, accounts[index - 1]], is_group=False)
        for members in (accounts, accounts[:3], accounts[-3:]):
            await self._create_conversation(members, is_group=True)
        self._guest_group_id = await self._create_conversation(accounts[:3], is_group=True, writer_count=0)
        # A linked device could write before it has the lifetime.
        self._expiring_group_id = await self._create_conversation(
            accounts[2:5], is_group=True, writer_count=2, lifetime_s=LIFETIME_S
        )
        self._deleted_group_id = await self._create_conversation(accounts[2:5], is_group=True)
        self._request_id = await self._create_conversation([accounts[0], accounts[2]], is_group=False, writer_count=1)
        await self._create_conversation([blocked, accounts[2]], is_group=False, writer_count=1)
        await self._run_sync_rounds()
        await accounts[2].devices[0].run_call(calls.block_account, blocked.account_id, self._timeout_s)
        self._recorder.record_observation(Blocked(accounts[2].account_id, blocked.account_id))

    def start_load(self) -> None:
        for account in self._accounts:
            for device in account.devices:
                self._start_device(account, device)

    def prepare_crash(self) -> None:
        """Makes each idle device send at once."""
        self._crash_warning.set()
        self._crash_warning = asyncio.Event()

    def stop_load(self) -> None:
        self._is_stopping = True

    async def take_final_views(self) -> None:
        """First lets each device complete its action and outbox, syncs five rounds, and awaits every expiry."""
        while self._device_tasks:
            await self._device_tasks.pop()
        await asyncio.gather(*(device.sync_mailbox(self._timeout_s) for device in self._list_devices()))
        await self._run_sync_rounds()
        await asyncio.sleep(LIFETIME_S + EXPIRY_TOLERANCE_S)
        for account in self._accounts:
            for device, conversation_id in itertools.product(account.devices, account.conversation_ids):
                await device.view_conversation(conversation_id, is_final=True)
                await device.download_files(conversation_id, FINAL_DOWNLOAD_COUNT, self._timeout_s)
        for device, conversation_id in itertools.product(self._revoked_devices, self._accounts[4].conversation_ids):
            await device.view_conversation(conversation_id)
        for device in self._list_devices():
            await device.close_and_scan()

    async def scan_relay(self, directory: Path) -> None:
        result = await asyncio.to_thread(scan_relay_files, directory, self._secrets, self._accounts[0].account_id)
        self._recorder.record_observation(result)

    async def stop_devices(self) -> None:
        for task in self._device_tasks:
            task.cancel()
        await asyncio.gather(*(device.kill_process() for device in self._all_devices))

    async def _create_account(self, device_count: int) -> Account:
        first = self._create_device()
        first.account_id, recovery_key = await first.run_call(
            calls.create_account, first.directory, self._client_config, self._timeout_s
        )
        self._secrets.append(recovery_key[RECOVERY_SECRET_SLICE])
        self._recorder.record_observation(DeviceAdded(first.name, first.account_id))
        account = Account(first.account_id, recovery_key, [first])
        for _ in range(device_count - 1):
            await self._add_device(account)
        return account

    def _create_device(self) -> SdkDevice:
        self._all_devices.append(SdkDevice(self._directory / f"device-{len(self._all_devices)}", self._recorder))
        return self._all_devices[-1]

    async def _add_device(self, account: Account, *, uses_recovery_key: bool = False) -> SdkDevice:
        device, config, timeout_s = self._create_device(), self._client_config, self._timeout_s
        if uses_recovery_key:
            await device.run_call(calls.recover_account, device.directory, config, account.recovery_key, timeout_s)
        else:
            link_code = await device.run_call(calls.request_link, device.directory, config, timeout_s)
            await account.devices[0].run_call(calls.approve_link, link_code, timeout_s)
            await device.run_call(calls.complete_link, device.directory, timeout_s)
        device.account_id, device.device_id = account.account_id, await device.run_call(calls.get_device_id)
        is_linked = bool(account.conversation_ids)
        self._recorder.record_observation(DeviceAdded(device.name, account.account_id, is_linked))
        account.devices.append(device)
        return device

    async def _create_conversation(
        self,
        members: list[Account],
        *,
        is_group: bool,
        writer_count: int | None = None,
        lifetime_s: float | None = None,
    ) -> str:
        """The first `writer_count` members may write, and by default all."""
        member_ids = [account.account_id for account in members]
        creator = members[0].devices[0]
        conversation_id = await creator.run_call(
            calls.create_conversation, member_ids[1:], self._draw_text(), is_group, lifetime_s
        )
        # The relay keeps a group's log under its ID.
        if not is_group:
            self._secrets.append(conversation_id.replace("-", ""))
        requested_id = None if is_group else member_ids[1]
        created = ConversationCreated(conversation_id, frozenset(member_ids), lifetime_s, requested_id)
        self._recorder.record_observation(created)
        for index, account in enumerate(members):
            is_writer = writer_count is None or index < writer_count
            (account.writable_conversation_ids if is_writer else account.read_only_conversation_ids).append(
                conversation_id
            )
        return conversation_id

    async def _run_sync_rounds(self) -> None:
        devices = self._list_devices()
        for _ in range(SYNC_ROUND_COUNT):
            for device in self._rng.sample(devices, len(devices)):
                await device.sync_mailbox(self._timeout_s)

    def _list_devices(self) -> list[SdkDevice]:
        return [device for account in self._accounts for device in account.devices]

    def _draw_text(self) -> str:
        return f"{TEXT_PREFIX}{next(self._text_numbers)}."

    def _start_device(self, account: Account, device: SdkDevice) -> None:
        self._device_tasks.append(asyncio.create_task(self._run_device(account, device)))

    async def _run_device(self, account: Account, device: SdkDevice) -> None:
        weights = self._list_local_actions(account, device) | self._list_online_actions(account, device)
        await device.run_call(calls.set_connected, True)
        while not self._is_stopping and device in account.devices:
            await self._run_random_action(account, device, weights)

    async def _run_random_action(
        self, account: Account, device: SdkDevice, weights: dict[Callable[[], Awaitable[None]], float]
    ) -> None:
        action = self._rng.choices(list(weights), list(weights.values()))[0]
        with suppress(TimeoutError):
            async with asyncio.timeout(self._rng.expovariate(1 / MEAN_ACTION_INTERVAL_S)):
                await self._crash_warning.wait()
            action = next(iter(weights))
        with self._record_errors(account, device):
            await action()

    @contextmanager
    def _record_errors(self, account: Account, device: SdkDevice) -> Iterator[None]:
        try:
            yield
        except CallError as error:
            is_revoked = error.code == "DeviceRevoked" and device not in account.devices
            if error.code not in EXPECTED_ERROR_CODES and not is_revoked:
                self._recorder.record_observation(Failed(device.name, ": ".join(error.args)))

    @contextmanager
    def _permit_erasure(self, conversation_id: str) -> Iterator[None]:
        """Only two groups erase a message after a call has listed it. The next view checks that erasure."""
        try:
            yield
        except CallError as error:
            is_erasable = conversation_id in (self._expiring_group_id, self._deleted_group_id)
            if error.code != "UnknownMessage" or not is_erasable:
                raise

    async def _change_message(self, device: SdkDevice, conversation_id: str, rank: int, text: str | None) -> None:
        with self._permit_erasure(conversation_id):
            await device.change_message(conversation_id, rank, text)

    async def _download_file(self, device: SdkDevice, conversation_id: str) -> None:
        with self._permit_erasure(conversation_id):
            await device.download_files(conversation_id, 1, CALL_TIMEOUT_S)

    def _list_local_actions(self, account: Account, device: SdkDevice) -> dict[Callable[[], Awaitable[None]], float]:
        """Returns actions with their weights. The first one is a send."""
        rng, writable_ids = self._rng, account.writable_conversation_ids
        weights: dict[Callable[[], Awaitable[None]], float] = {
            lambda: device.send_text(rng.choice(writable_ids), self._draw_text()): 45,
            lambda: self._change_message(device, rng.choice(writable_ids), rng.randrange(2), self._draw_text()): 14,
            lambda: self._change_message(device, rng.choice(writable_ids), rng.randrange(3), None): 5,
            lambda: device.change_private_state(rng.choice(writable_ids), Action.MARK_READ): 3,
            lambda: device.change_private_state(rng.choice(writable_ids), rng.choice([Action.MUTE, Action.UNMUTE])): 2,
            lambda: device.view_conversation(rng.choice(account.conversation_ids)): 8,
        }
        if self._has_object_store:
            # A restored device fails the pending files of groups, whose IDs are odd.
            file_ids = [each for each in writable_ids if account is not self._accounts[3] or int(each, 16) % 2 == 0]
            weights[lambda: device.send_file(rng.choice(file_ids), File(self._draw_text(), rng.choice(FILE_SIZES)))] = 4
        if self._deleted_group_id in writable_ids:
            weights[lambda: device.change_private_state(self._deleted_group_id, Action.DELETE_CONVERSATION)] = 2
        if account is self._accounts[2]:
            weights[lambda: device.change_private_state(self._request_id, Action.ACCEPT)] = 0.3
        if device is self._accounts[0].devices[0]:
            weights[lambda: device.send_text(self._guest_group_id, self._draw_text())] = 25
            weights[lambda: self._toggle_guest(device)] = 4
        return weights

    def _list_online_actions(self, account: Account, device: SdkDevice) -> dict[Callable[[], Awaitable[None]], float]:
        writable_ids = account.writable_conversation_ids
        weights: dict[Callable[[], Awaitable[None]], float] = {
            lambda: device.send_signal(self._rng.choice(writable_ids), self._draw_text(), CALL_TIMEOUT_S): 6,
            lambda: self._sync_and_view(device, [self._rng.choice(account.conversation_ids)]): 10,
            lambda: self._send_and_flush(account, device): 8,
            lambda: self._download_file(device, self._rng.choice(account.conversation_ids)): 4,
            lambda: self._go_offline(account, device): 3,
            lambda: self._send_and_crash(account, device): 1,
        }
        # If the relay may lose data, it could forget a change of devices, or the only other copy of an operation.
        if not self._expectations.allows_data_loss:
            if account is self._accounts[3]:
                weights[lambda: self._save_or_restore_backup(account, device)] = 3
            if device is self._accounts[4].devices[0]:
                weights[lambda: self._link_or_revoke_device(account)] = 3
        return weights

    async def _toggle_guest(self, device: SdkDevice) -> None:
        await device.set_member(self._guest_group_id, self._accounts[1].account_id, not self._is_guest_member)
        self._is_guest_member = not self._is_guest_member

    async def _sync_and_view(self, device: SdkDevice, conversation_ids: list[str]) -> None:
        await device.sync_mailbox(CALL_TIMEOUT_S)
        for conversation_id in conversation_ids:
            await device.view_conversation(conversation_id)

    async def _send_and_flush(self, account: Account, device: SdkDevice) -> None:
        await device.send_text(self._rng.choice(account.writable_conversation_ids), self._draw_text())
        # Only a sync resumes a superseded copy.
        if account is self._accounts[3]:
            await device.sync_mailbox(CALL_TIMEOUT_S)
        await device.flush_outbox(CALL_TIMEOUT_S)

    async def _go_offline(self, account: Account, device: SdkDevice) -> None:
        """With a short retention, returns just before its end, just after it, or after the latest permitted expiry."""
        retention_s = self._expectations.retention_s
        durations_s = [self._rng.uniform(0, 5), self._rng.uniform(0, 25)]
        if retention_s < 60:
            durations_s[1:] = [retention_s + self._rng.uniform(-1, 2.5), retention_s + self._rng.uniform(5, 8)]
        end_s = time.monotonic() + self._rng.choice(durations_s)
        await device.run_call(calls.set_connected, False)
        weights = self._list_local_actions(account, device)
        while time.monotonic() < end_s and not self._is_stopping:
            await self._run_random_action(account, device, weights)
        await self._reconnect(account, device)

    async def _send_and_crash(self, account: Account, device: SdkDevice) -> None:
        await device.send_text(self._rng.choice(account.writable_conversation_ids), self._draw_text())
        await asyncio.sleep(self._rng.uniform(0, 0.02))
        await device.crash_and_open()
        await self._reconnect(account, device)

    async def _save_or_restore_backup(self, account: Account, device: SdkDevice) -> None:
        await (device.restore_backup() if device.has_backup else device.save_backup())
        await self._reconnect(account, device)

    async def _link_or_revoke_device(self, account: Account) -> None:
        if len(account.devices) < 3:
            device = await self._add_device(account, uses_recovery_key=self._rng.random() < 0.5)
            with self._record_errors(account, device):
                await self._reconnect(account, device)
            self._start_device(account, device)
        else:
            device = account.devices.pop(1)
            self._revoked_devices.append(device)
            await account.devices[0].run_call(calls.revoke_device, device.device_id, self._timeout_s)
            self._recorder.record_observation(Revoked(device.name))

    async def _reconnect(self, account: Account, device: SdkDevice) -> None:
        """Views every conversation at once, before other devices have filled a gap."""
        await device.run_call(calls.set_connected, True)
        await self._sync_and_view(device, self._rng.sample(account.conversation_ids, len(account.conversation_ids)))
