"""Loopback proxies between the nodes of a local cluster, which can hold back what one node sends to another."""

import asyncio
import ctypes
import multiprocessing
import socket
from collections.abc import Iterable
from contextlib import closing, suppress
from functools import partial
from multiprocessing.process import BaseProcess

READ_BYTES = 1 << 16
POLL_INTERVAL_S = 0.01


class Network:
    """A blocked link behaves like TCP over lost packets: its bytes arrive late, unless the receiver has given up.

    Each node's proxies have their own process, because busy clients would delay the heartbeats beyond their timeout.
    """

    def __init__(self, node_count: int) -> None:
        self._context = multiprocessing.get_context("spawn")
        self._links = _Links(node_count, self._context.RawArray(ctypes.c_bool, node_count**2))
        self._processes: list[BaseProcess] = []

    def start_proxies(self, source: int, addresses: dict[int, str]) -> dict[int, str]:
        """Returns the addresses that node `source` must dial instead of the other nodes' `addresses`."""
        listeners = {destination: socket.create_server(("127.0.0.1", 0)) for destination in addresses}
        process = self._context.Process(
            target=_run_proxies, args=(self._links, source, listeners, addresses), daemon=True
        )
        process.start()
        self._processes.append(process)
        return {destination: f"127.0.0.1:{listener.getsockname()[1]}" for destination, listener in listeners.items()}

    def block_links(self, links: Iterable[tuple[int, int]]) -> None:
        """Blocks exactly `links`, each of which is a sending and a receiving node."""
        self._links.set_blocked(set(links))

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.join()


class _Links:
    """One flag per link, in shared memory."""

    def __init__(self, node_count: int, flags: ctypes.Array[ctypes.c_bool]) -> None:
        self._node_count = node_count
        self._flags = flags

    def set_blocked(self, links: set[tuple[int, int]]) -> None:
        self._flags[:] = [divmod(index, self._node_count) in links for index in range(len(self._flags))]

    async def copy_bytes(
        self, sender: int, receiver: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with closing(writer), suppress(OSError):
            while True:
                chunk = await reader.read(READ_BYTES)
                while self._flags[sender * self._node_count + receiver]:
                    await asyncio.sleep(POLL_INTERVAL_S)
                if not chunk:
                    return
                writer.write(chunk)
                await writer.drain()


def _run_proxies(links: _Links, source: int, listeners: dict[int, socket.socket], addresses: dict[int, str]) -> None:
    async def serve_connection(
        destination: int, source_reader: asyncio.StreamReader, source_writer: asyncio.StreamWriter
    ) -> None:
        with closing(source_writer), suppress(OSError):
            reader, writer = await asyncio.open_connection(*addresses[destination].rsplit(":", 1))
            # asyncio sets this only on the sockets that it creates.
            source_writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.gather(
                links.copy_bytes(source, destination, source_reader, writer),
                links.copy_bytes(destination, source, reader, source_writer),
            )

    async def serve_forever() -> None:
        servers = [
            await asyncio.start_server(partial(serve_connection, node), sock=listener)
            for node, listener in listeners.items()
        ]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    asyncio.run(serve_forever())
