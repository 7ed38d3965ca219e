"""An account and the running copies of its devices."""

import asyncio
import random

import identity_pb2 as identity
import relay_pb2 as relay
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .connection import Connector
from .device import Device, Store
from .identity import DeviceAddress, build_device_keys, compute_entry_hash, generate_prekey, sign_change

PRIMARY_DEVICE_INDEX = 1


class Account:
    """Signs up with its primary device, which makes all changes of the device list and is never revoked."""

    def __init__(self, connector: Connector, tasks: asyncio.TaskGroup, rng: random.Random) -> None:
        self._connector = connector
        self._tasks = tasks
        self._rng = rng
        self._primary_key = Ed25519PrivateKey.from_private_bytes(rng.randbytes(32))
        self._last_entry = sign_change(
            identity.DeviceListChange(
                version=1, signer_device_index=PRIMARY_DEVICE_INDEX, add_device=build_device_keys(self._primary_key)
            ),
            self._primary_key,
        )
        self.account_id = compute_entry_hash(self._last_entry)[:16]
        self.version = 1
        self.active_indexes = [PRIMARY_DEVICE_INDEX]
        self.copies_by_index: dict[int, list[Device]] = {}
        self._change_lock = asyncio.Lock()
        sign_up = relay.SignUp(
            token=connector.sign_up_token, first_entry=self._last_entry, fallback_key=generate_prekey()
        )
        self.start_device(PRIMARY_DEVICE_INDEX, self._primary_key, Store(sign_up=sign_up))

    def list_devices(self) -> list[Device]:
        return [device for copies in self.copies_by_index.values() for device in copies]

    def start_device(self, device_index: int, signing_key: Ed25519PrivateKey, store: Store) -> Device:
        address = DeviceAddress(self.account_id, device_index)
        copies = self.copies_by_index.setdefault(device_index, [])
        device = Device(address, signing_key, store, copies, self._connector, self._rng)
        self._tasks.create_task(device.run())
        return device

    async def link_device(self) -> None:
        async with self._change_lock:
            signing_key = Ed25519PrivateKey.generate()
            await self._append_change(identity.DeviceListChange(add_device=build_device_keys(signing_key)))
            self.active_indexes.append(self.version)
            self.start_device(self.version, signing_key, Store())

    async def revoke_device(self) -> None:
        """Revokes a random device, if there is one besides the primary. It runs on until the relay refuses it."""
        async with self._change_lock:
            if len(self.active_indexes) > 1:
                device_index = self.active_indexes.pop(self._rng.randrange(1, len(self.active_indexes)))
                await self._append_change(identity.DeviceListChange(revoke_device_index=device_index))

    async def _append_change(self, change: identity.DeviceListChange) -> None:
        change.version = self.version + 1
        change.previous_hash = compute_entry_hash(self._last_entry)
        change.signer_device_index = PRIMARY_DEVICE_INDEX
        entry = sign_change(change, self._primary_key)
        append = relay.AppendDeviceList(
            entry=entry, fallback_key=generate_prekey() if change.HasField("add_device") else None
        )
        while True:
            device = self._rng.choice(self.copies_by_index[PRIMARY_DEVICE_INDEX])
            if not (await device.send_request(relay.Request(append_device_list=append))).HasField("error"):
                break
            await asyncio.sleep(0.2)
        self.version, self._last_entry = change.version, entry
