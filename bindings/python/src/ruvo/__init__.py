"""Ruvo's device SDK: end-to-end encrypted conversations whose history is the same on every device of an account.

`create_account`, `open_device`, `complete_link` and `recover_account` return a `Client`. Its coroutines wait for the
relay, and its other methods use only the local store. Every failure is a subclass of `RuvoError`.
"""

from ._native import *  # noqa: F403
