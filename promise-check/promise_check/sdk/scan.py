"""Searches files for the workload's texts and other secrets."""

import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from .record import TEXT_PREFIX, RelayScanned

_TEXT_PATTERN = re.compile(rf"{TEXT_PREFIX}\d+\.".encode())


def find_texts(directory: Path) -> frozenset[str]:
    return frozenset(text.decode() for _, content in _read_files(directory) for text in _TEXT_PATTERN.findall(content))


def scan_relay_files(directory: Path, hexadecimal_secrets: Iterable[str], account_id: str) -> RelayScanned:
    """Looks for any text, and for each secret as bytes and in hexadecimal."""
    needles = {TEXT_PREFIX.encode(): "a plaintext"}
    for secret in hexadecimal_secrets:
        needles |= dict.fromkeys([secret.encode(), bytes.fromhex(secret)], f"the secret {secret}")
    findings, has_account_id = [], False
    for path, content in _read_files(directory):
        findings += [f"{path} contains {name}" for needle, name in needles.items() if needle in content]
        has_account_id = has_account_id or bytes.fromhex(account_id) in content
    return RelayScanned(tuple(findings), has_account_id)


def _read_files(directory: Path) -> Iterator[tuple[Path, bytes]]:
    for path in directory.rglob("*"):
        # A running node deletes files.
        with suppress(FileNotFoundError, IsADirectoryError):
            yield path, path.read_bytes().rstrip(b"\0")
