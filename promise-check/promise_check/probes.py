"""Short connections that state something false. The checker verifies that the relay refuses it and loses nothing."""

import asyncio
import os
from collections.abc import Callable
from contextlib import suppress

import relay_pb2 as relay

from .connection import CONNECTION_ERRORS
from .device import Device, generate_id

PROBE_TIMEOUT_S = 2


async def probe_wrong_nonce(device: Device) -> None:
    """Logs in with a signature that was made for another connection."""
    await _run_probe(device, lambda _: device.build_login(relay.Challenge(nonce=os.urandom(32))))


async def probe_wrong_cursor(device: Device) -> None:
    """Subscribes with a cursor that is far ahead or from another epoch, and never confirms the answer."""
    cursor = relay.Cursor(cluster_id=device.connector.cluster_id, epoch=device.store.epoch, sequence=2**40)
    if device.rng.random() < 0.5:
        cursor.epoch, cursor.sequence = generate_id(), device.rng.randrange(1, 1000)

    def build_login(challenge: relay.Challenge) -> relay.Login:
        login = device.build_login(challenge)
        login.subscribe.CopyFrom(relay.Subscribe(cursor=cursor, credit_bytes=10_000))
        return login

    await _run_probe(device, build_login)


async def _run_probe(device: Device, build_login: Callable[[relay.Challenge], relay.Login]) -> None:
    address = device.rng.choice(device.connector.addresses)
    with suppress(*CONNECTION_ERRORS):
        async with asyncio.timeout(PROBE_TIMEOUT_S), device.connector.open_connection(address) as connection:
            while True:
                for message in await connection.receive_messages():
                    if message.HasField("challenge"):
                        connection.send_message(relay.ClientMessage(login=build_login(message.challenge)))
                    elif message.WhichOneof("kind") in ("resync_required", "deliver", "caught_up"):
                        return
