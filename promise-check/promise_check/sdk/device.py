"""One SDK device in a process of its own. It judges nothing: the checker reads the record."""

import asyncio
import multiprocessing
import os
import shutil
import signal
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import ParamSpec, TypeVar

from . import calls
from .record import (
    Accepted,
    Acknowledged,
    Action,
    BackupRestored,
    BackupSaved,
    CallError,
    Downloaded,
    File,
    Flushed,
    Killed,
    Reported,
    SdkRecorder,
    SignalReceived,
    SignalSent,
    StoreScanned,
    Submitted,
    Synced,
    Viewed,
)
from .scan import find_texts

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_PRIVATE_CALLS: dict[Action, Callable[[str], None]] = {
    Action.MARK_READ: calls.mark_read,
    Action.DELETE_CONVERSATION: calls.delete_conversation,
    Action.ACCEPT: calls.accept_conversation,
    Action.MUTE: partial(calls.set_muted, is_muted=True),
    Action.UNMUTE: partial(calls.set_muted, is_muted=False),
}


class SdkDevice:
    """Its methods must not overlap."""

    def __init__(self, directory: Path, recorder: SdkRecorder) -> None:
        self.name = directory.name
        self.directory = directory
        self.account_id = ""
        self.device_id = ""
        self.has_backup = False
        self._was_restored = False
        self._backup_directory = directory.with_name(f"{self.name}-backup")
        self._recorder = recorder
        self._executor: ProcessPoolExecutor | None = None
        self._pid = 0

    async def run_call(
        self, call: Callable[_Parameters, _Result], *args: _Parameters.args, **kwargs: _Parameters.kwargs
    ) -> _Result:
        """Runs a function of `calls` in the device's process, and starts that process if necessary."""
        if not self._executor:
            self._executor = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), calls.exit_with_parent)
            self._pid = await asyncio.wrap_future(self._executor.submit(os.getpid))
        return await asyncio.wrap_future(self._executor.submit(calls.run_call, partial(call, *args, **kwargs)))

    async def kill_process(self) -> None:
        if executor := self._executor:
            self._executor = None
            if self._pid:
                os.kill(self._pid, signal.SIGKILL)
            self._pid = 0
            await asyncio.to_thread(executor.shutdown)

    async def crash_and_open(self) -> None:
        await self.kill_process()
        self._recorder.record_observation(Killed(self.name))
        await self.run_call(calls.open_device, self.directory)

    async def save_backup(self) -> None:
        await self.run_call(calls.close_device)
        await asyncio.to_thread(shutil.copytree, self.directory, self._backup_directory)
        self.has_backup = True
        self._recorder.record_observation(BackupSaved(self.name))
        await self.run_call(calls.open_device, self.directory)

    async def restore_backup(self) -> None:
        await self.kill_process()
        shutil.rmtree(self.directory)
        self._backup_directory.rename(self.directory)
        self.has_backup, self._was_restored = False, True
        self._recorder.record_observation(BackupRestored(self.name))
        await self.run_call(calls.open_device, self.directory)

    async def send_text(self, conversation_id: str, text: str) -> None:
        slot = self._recorder.reserve_slot()
        message_id = await self.run_call(calls.send_text, conversation_id, text)
        self._recorder.record_observation(Submitted(self.name, conversation_id, Action.SEND, message_id, text), slot)

    async def send_file(self, conversation_id: str, file: File) -> None:
        slot = self._recorder.reserve_slot()
        message_id = await self.run_call(calls.send_file, conversation_id, file)
        submitted = Submitted(self.name, conversation_id, Action.SEND, message_id, file.name, file=file)
        self._recorder.record_observation(submitted, slot)

    async def send_signal(self, conversation_id: str, text: str, timeout_s: float) -> None:
        self._recorder.record_observation(SignalSent(self.name, conversation_id, text))
        await self.run_call(calls.send_signal, conversation_id, text, timeout_s)

    async def download_files(self, conversation_id: str, count: int, timeout_s: float) -> None:
        for message_id, result in await self.run_call(calls.download_recent_files, conversation_id, count, timeout_s):
            self._recorder.record_observation(Downloaded(self.name, conversation_id, message_id, result))

    async def change_message(self, conversation_id: str, rank: int, text: str | None) -> None:
        slot = self._recorder.reserve_slot()
        if message := await self.run_call(calls.change_recent_message, conversation_id, rank, text):
            action = Action.DELETE if text is None else Action.EDIT
            submitted = Submitted(self.name, conversation_id, action, message.message_id, text, message.text)
            self._recorder.record_observation(submitted, slot)

    async def change_private_state(self, conversation_id: str, action: Action) -> None:
        """The views before and after the call bound what a read marker or a deletion covers."""
        await self.view_conversation(conversation_id)
        slot = self._recorder.reserve_slot()
        await self.run_call(_PRIVATE_CALLS[action], conversation_id)
        self._recorder.record_observation(Submitted(self.name, conversation_id, action), slot)
        await self.view_conversation(conversation_id)

    async def set_member(self, conversation_id: str, account_id: str, is_member: bool) -> None:
        slot = self._recorder.reserve_slot()
        await self.run_call(calls.set_member, conversation_id, account_id, is_member)
        action = Action.ADD_MEMBER if is_member else Action.REMOVE_MEMBER
        self._recorder.record_observation(Submitted(self.name, conversation_id, action, account_id), slot)

    async def flush_outbox(self, timeout_s: float) -> None:
        """Also waits for the acknowledgement of the last message."""
        await self.run_call(calls.flush_outbox, timeout_s)
        self._recorder.record_observation(Accepted(self.name))
        message_id = await self.run_call(calls.wait_for_last_send, timeout_s)
        self._recorder.record_observation(Acknowledged(self.name, message_id))

    async def sync_mailbox(self, timeout_s: float) -> None:
        slot = self._recorder.reserve_slot()
        try:
            pending_count = await self.run_call(calls.sync_device, timeout_s)
        except CallError as error:
            # A backup from before an earlier restore needs `resume`, as docs/device.md says.
            if error.code != "DeviceSuperseded" or not self._was_restored:
                raise
            await self.run_call(calls.resume_device)
            pending_count = await self.run_call(calls.sync_device, timeout_s)
        self._recorder.record_observation(Synced(self.name), slot)
        if not pending_count:
            self._recorder.record_observation(Flushed(self.name))

    async def view_conversation(self, conversation_id: str, *, is_final: bool = False) -> None:
        start_s = self._recorder.read_time_s()
        try:
            snapshot = await self.run_call(calls.read_snapshot, conversation_id)
        except CallError as error:
            if error.code != "UnknownConversation":
                raise
            self._recorder.record_observation(Viewed(self.name, conversation_id, None, is_final))
        else:
            snapshot = replace(snapshot, messages=self._recorder.intern_messages(snapshot.messages))
            self._recorder.record_observation(Viewed(self.name, conversation_id, snapshot, is_final, start_s))
        for kind, description in await self.run_call(calls.take_notable_events):
            self._recorder.record_observation(Reported(self.name, kind, description))
        for received in await self.run_call(calls.take_signals):
            self._recorder.record_observation(SignalReceived(self.name, *received))

    async def close_and_scan(self) -> None:
        await self.run_call(calls.close_device)
        self._recorder.record_observation(StoreScanned(self.name, find_texts(self.directory)))
