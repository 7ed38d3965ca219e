"""Device lists and signatures, as identity.proto and relay.proto define them."""

import hashlib
import os
from typing import NamedTuple

import identity_pb2 as identity
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

_DEVICE_LIST_CONTEXT = b"ruvo device list v1"


class DeviceAddress(NamedTuple):
    account_id: bytes
    device_index: int

    def __str__(self) -> str:
        return f"{self.account_id.hex()}/{self.device_index}"


def build_login_text(cluster_id: bytes, nonce: bytes, address: DeviceAddress) -> bytes:
    return b"ruvo login v1" + cluster_id + nonce + address.account_id + address.device_index.to_bytes(4, "big")


def build_device_keys(signing_key: Ed25519PrivateKey) -> identity.DeviceKeys:
    return identity.DeviceKeys(signing_key=signing_key.public_key().public_bytes_raw(), identity_key=os.urandom(32))


def generate_prekey() -> identity.Prekey:
    return identity.Prekey(key=os.urandom(32), signature=os.urandom(64))


def sign_change(change: identity.DeviceListChange, signing_key: Ed25519PrivateKey) -> identity.DeviceListEntry:
    encoded = change.SerializeToString()
    return identity.DeviceListEntry(change=encoded, signature=signing_key.sign(_DEVICE_LIST_CONTEXT + encoded))


def compute_entry_hash(entry: identity.DeviceListEntry) -> bytes:
    return hashlib.sha256(_DEVICE_LIST_CONTEXT + entry.change).digest()
