"""The fixtures. `bindings/with-cluster` provides the cluster."""

import contextlib
import os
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
