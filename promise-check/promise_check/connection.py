"""Recorded WebSocket connections to the relay."""

import asyncio
import base64
import itertools
import ssl
import time
import tomllib
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import identity_pb2 as identity
import relay_pb2 as relay
from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import WebSocketException

from .record import Recorder

CONNECT_TIMEOUT_S = 2
# OSError includes TimeoutError and ssl.SSLError.
CONNECTION_ERRORS = (OSError, WebSocketException)


class Connection:
    """Records each frame that it sends or receives."""

    def __init__(self, connection_id: int, websocket: ClientConnection, recorder: Recorder) -> None:
        self._connection_id = connection_id
        self._websocket = websocket
        self._recorder = recorder
        self._unwritten_frames = asyncio.Queue[bytes]()
        self.last_receive_s = time.monotonic()

    def send_message(self, message: relay.ClientMessage) -> None:
        frame = relay.ClientFrame(messages=[message]).SerializeToString()
        self._recorder.record_sent(self._connection_id, frame)
        self._unwritten_frames.put_nowait(frame)

    async def receive_messages(self) -> list[relay.ServerMessage]:
        frame = await self._websocket.recv(decode=False)
        self._recorder.record_received(self._connection_id, frame)
        self.last_receive_s = time.monotonic()
        return list(relay.ServerFrame.FromString(frame).messages)

    def abort(self) -> None:
        """Closes the socket without a closing handshake, as a crash would."""
        self._websocket.transport.abort()

    async def write_frames(self) -> None:
        try:
            while True:
                await self._websocket.send(await self._unwritten_frames.get())
        except CONNECTION_ERRORS:
            self.abort()


class Connector:
    """Opens connections to the cluster that a client.toml describes."""

    def __init__(self, client_config_path: Path, recorder: Recorder) -> None:
        config = tomllib.loads(client_config_path.read_text(encoding="utf-8-sig"))
        if "sign_up_token" not in config:
            raise ValueError(f"{client_config_path} has no sign_up_token, and a reusable one is required")
        self.addresses: list[str] = config["addresses"]
        self.cluster_id = bytes.fromhex(config["cluster_id"])
        self.sign_up_token = identity.SignUpToken.FromString(base64.urlsafe_b64decode(config["sign_up_token"] + "=="))
        self._server_name: str = config["server_name"]
        self._tls_context = ssl.create_default_context(cadata=config["ca_certificate"])
        self._tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
        self._recorder = recorder
        self._connection_ids = itertools.count(1)

    @asynccontextmanager
    async def open_connection(self, address: str) -> AsyncIterator[Connection]:
        websocket = await connect(
            f"wss://{address}/v1",
            ssl=self._tls_context,
            server_hostname=self._server_name,
            proxy=None,
            compression=None,
            open_timeout=CONNECT_TIMEOUT_S,
            ping_interval=None,
            max_size=None,
        )
        connection_id = next(self._connection_ids)
        self._recorder.record_note(f"connected to {address}", connection_id)
        connection = Connection(connection_id, websocket, self._recorder)
        writer = asyncio.create_task(connection.write_frames())
        try:
            yield connection
        finally:
            self._recorder.record_note("closed", connection_id)
            writer.cancel()
            connection.abort()
