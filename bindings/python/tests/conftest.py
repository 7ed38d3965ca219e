"""The fixtures. `bindings/with-cluster` provides the cluster."""

import contextlib
import os
import re
import socket
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest

import ruvo


@pytest.fixture
def config_path() -> Path:
    return Path(os.environ["RUVO_CLIENT_TOML"])


@pytest.fixture
def config(config_path: Path) -> str:
    return config_path.read_text()


@pytest.fixture
def listener() -> Iterator[socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield server


@pytest.fixture
def unresponsive_config(config: str, listener: socket.socket) -> str:
    """A configuration whose only address is `listener`, which never answers."""
    return re.sub(r"addresses = \[[^]]*\]", f'addresses = ["127.0.0.1:{listener.getsockname()[1]}"]', config)


@pytest.fixture
def cleanup() -> Iterator[contextlib.ExitStack]:
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
async def laptop(config: str, tmp_path: Path) -> AsyncIterator[ruvo.Client]:
    with (await ruvo.create_account(tmp_path / "laptop", config)).client as client:
        yield client


@pytest.fixture
async def friend(config: str, tmp_path: Path) -> AsyncIterator[ruvo.Client]:
    with (await ruvo.create_account(tmp_path / "friend", config)).client as client:
        yield client


@pytest.fixture
def conversation_id(laptop: ruvo.Client, friend: ruvo.Client) -> ruvo.ConversationId:
    return laptop.open_direct_conversation(friend.account_id()).conversation_id
