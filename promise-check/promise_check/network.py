"""Loopback proxies between the nodes of a local cluster, which can hold back what one node sends to another."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from contextlib import closing, suppress

READ_BYTES = 1 << 16


class Network:
    """A blocked link behaves like TCP over lost packets: its bytes arrive late, unless the receiver has given up."""

    def __init__(self) -> None:
        self._servers: list[asyncio.Server] = []
        self._open_links: dict[tuple[int, int], asyncio.Event] = defaultdict(_create_set_event)

    async def start_proxy(self, source: int, destination: int, destination_address: str) -> str:
        """Returns the address that node `source` must dial instead of `destination_address`."""
        host, port = destination_address.rsplit(":", 1)

        async def serve_connection(source_reader: asyncio.StreamReader, source_writer: asyncio.StreamWriter) -> None:
            with closing(source_writer), suppress(OSError, asyncio.CancelledError):
                reader, writer = await asyncio.open_connection(host, port)
                await asyncio.gather(
                    _copy_bytes(source_reader, writer, self._open_links[source, destination]),
                    _copy_bytes(reader, source_writer, self._open_links[destination, source]),
                )

        server = await asyncio.start_server(serve_connection, "127.0.0.1", 0)
        self._servers.append(server)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    def block_links(self, links: Iterable[tuple[int, int]]) -> None:
        """Each link is a sending and a receiving node."""
        for link in links:
            self._open_links[link].clear()

    def open_all_links(self) -> None:
        for event in self._open_links.values():
            event.set()

    def close(self) -> None:
        for server in self._servers:
            server.close()


def _create_set_event() -> asyncio.Event:
    event = asyncio.Event()
    event.set()
    return event


async def _copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_open: asyncio.Event) -> None:
    with closing(writer), suppress(OSError):
        while True:
            chunk = await reader.read(READ_BYTES)
            await is_open.wait()
            if not chunk:
                return
            writer.write(chunk)
            await writer.drain()
