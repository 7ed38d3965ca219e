"""Stops the SDK's callbacks before the interpreter finalizes.

A finalizing CPython ends any other thread that enters it, and the process aborts if that thread has Rust frames. The
SDK's only callback wakes a polled future, so those futures are cancelled after the last exit handler has returned.
"""

import asyncio
import atexit
import ctypes
import os
import sys
import threading
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

CALLBACK_TIMEOUT_S = 5

Callback = Callable[[int, int], None]
AsyncFunction = Callable[..., Awaitable[object]]


@dataclass(eq=False)
class _Call:
    """One Rust future. `lock` keeps the exit handler from cancelling it while its owner polls or frees it."""

    ffi_poll: Callable[[int, object, int], None]
    ffi_cancel: Callable[[int], None]
    ffi_free: Callable[[int], None]
    is_cancelled: bool = False
    lock: threading.Lock = field(default_factory=threading.Lock)

    def poll_future(self, rust_future: int, callback: Callback, handle: int) -> None:
        with self.lock:
            _rust_futures[self] = rust_future
            # Another thread waits forever. With an exception, it could be ended while it has `sys.stderr` locked.
            if _exiting_thread_id not in (None, threading.get_ident()):
                return
            if self.is_cancelled:
                raise asyncio.CancelledError("the interpreter is exiting")
            _callbacks[handle] = (self, callback)
            self.ffi_poll(rust_future, _native_callback, handle)

    def cancel_future(self) -> None:
        with self.lock:
            if (rust_future := _rust_futures.get(self)) is not None:
                self.is_cancelled = True
                self.ffi_cancel(rust_future)

    def free_future(self, rust_future: int) -> None:
        with self.lock:
            _rust_futures.pop(self, None)
            self.ffi_free(rust_future)


_rust_futures: dict[_Call, int] = {}
# Each poll's callback, by its handle, until it has returned.
_callbacks: dict[int, tuple[_Call, Callback]] = {}
_exiting_thread_id: int | None = None


def _run_callback(handle: int, poll_code: int) -> None:
    if (entry := _callbacks.get(handle)) is None:
        return
    call, callback = entry
    try:
        if not call.is_cancelled:
            callback(handle, poll_code)
    finally:
        # Unlike a call of `pop`, `del` does not let the exit handler take the GIL before this function returns.
        del _callbacks[handle]


_native_callback = ctypes.CFUNCTYPE(None, ctypes.c_uint64, ctypes.c_int8)(_run_callback)


def track_calls(call_async: AsyncFunction, library: ctypes.CDLL) -> AsyncFunction:
    """Returns uniffi's `call_async`, with its futures known to the exit handler."""

    async def run_call(
        rust_future: int,
        ffi_poll: Callable[[int, object, int], None],
        ffi_complete: object,
        ffi_free: Callable[[int], None],
        *converters: object,
    ) -> object:
        call = _Call(ffi_poll, getattr(library, ffi_poll.__name__.replace("_poll_", "_cancel_")), ffi_free)
        return await call_async(rust_future, call.poll_future, ffi_complete, call.free_future, *converters)

    return run_call


def _stop_callbacks() -> None:
    global _exiting_thread_id
    _exiting_thread_id = threading.get_ident()
    for call in list(_rust_futures):
        call.cancel_future()
    deadline = time.monotonic() + CALLBACK_TIMEOUT_S
    while _callbacks and time.monotonic() < deadline:
        time.sleep(0.001)


class _ExitHandler:
    """`atexit` releases its handlers after it has called all of them, and before the interpreter finalizes.

    So the app's handlers can use the SDK on any thread, in whichever order they were registered.
    """

    is_called = False

    def __call__(self) -> None:
        self.is_called = True

    def __del__(self) -> None:
        # `multiprocessing` releases the handlers of a child without calling them. So does the interpreter with one
        # that was registered during its exit, but then no Python code is running.
        if self.is_called or sys._getframe().f_back is None:
            _stop_callbacks()


def _register_exit_handler() -> None:
    handler = _ExitHandler()
    # `gc.get_objects` must not list it, since any other reference would delay its release.
    ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyObject_GC_UnTrack", ctypes.pythonapi))(handler)
    atexit.register(handler)


def _forget_parent_calls() -> None:
    """The threads that would wake them, or that hold their locks, do not exist in the child of a `fork`."""
    _rust_futures.clear()
    _callbacks.clear()


_register_exit_handler()
os.register_at_fork(after_in_child=_forget_parent_calls)
