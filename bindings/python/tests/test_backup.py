"""The encrypted backup."""

from datetime import datetime
from pathlib import Path

import pytest

import ruvo
from ruvo import Direction, RuvoError


async def test_recovered_device_imports_the_backup(config: str, tmp_path: Path) -> None:
    account = await ruvo.create_account(tmp_path / "lost", config)
    with account.client as client:
        notes_id = client.open_direct_conversation(client.account_id()).conversation_id
        client.send_text(notes_id, "note")
        with pytest.raises(RuvoError.BackupDisabled):
            await client.back_up()
        assert await client.enable_backup() == ruvo.BackupStatus(size_bytes=0, updated_at=None)
        status = await client.back_up()
        assert isinstance(status.updated_at, datetime)

    with await ruvo.recover_account(tmp_path / "new", config, account.recovery_key) as client:
        await client.sync()
        assert [message.text for message in client.read_messages(notes_id, Direction.FORWARD)] == ["note"]
        assert await client.fetch_backup_status() == status
        await client.disable_backup()
        assert await client.fetch_backup_status() is None
