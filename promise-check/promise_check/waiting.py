"""Polling."""

import asyncio
from collections.abc import Callable


async def wait_until(condition: Callable[[], bool]) -> None:
    """Waits without a timeout; the caller sets one with `asyncio.timeout`."""
    while not condition():
        await asyncio.sleep(0.05)
