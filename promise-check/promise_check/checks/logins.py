"""Checks whom the relay admitted and whom it refused."""

from collections.abc import Iterator

import relay_pb2 as relay
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from ..device import RETRYABLE_CODES
from ..history import NEVER, History, Login
from ..identity import build_login_text
from .common import Expectations, Violation
from .sends import find_replacement_indexes


def check_welcomes(history: History) -> Iterator[Violation]:
    """Welcome goes only to a device that signed this connection's challenge, and is still current."""
    replacement_indexes = find_replacement_indexes(history)
    for login in history.logins:
        if login.welcome_index == NEVER:
            continue
        location = f"the Welcome of {login.address} (event {login.welcome_index})"
        revocation = history.find_revocation(login.address)
        version = history.get_confirmed_version(login.address.account_id, login.index)
        if not _is_signature_valid(history, login):
            yield Violation("unauthenticated_login", f"{location} answers a wrong signature")
        if revocation and revocation.confirmed_index < login.index:
            yield Violation("revocation_ignored", f"{location} follows the revocation")
        if history.deletion_indexes.get(login.address.account_id, NEVER) < login.index:
            yield Violation("deletion_ignored", f"{location} follows the deletion of its account")
        if replacement_indexes.get((login.welcome.epoch, login.message.incarnation), NEVER) < login.index:
            yield Violation("clone_accepted", f"{location} admits a replaced incarnation")
        if login.welcome.device_list_version < version:
            yield Violation(
                "stale_read", f"{location} has version {login.welcome.device_list_version}, below {version}"
            )


def check_errors(history: History) -> Iterator[Violation]:
    """A permanent error has its cause in the record."""
    first_indexes: dict[tuple[object, int], int] = {}
    for login in history.logins:
        first_indexes.setdefault((login.address, login.message.incarnation), login.index)
    for login in history.logins:
        if login.error_index == NEVER or login.error.code in RETRYABLE_CODES:
            continue
        match login.error.code:
            case relay.ERROR_CODE_UNAUTHENTICATED:
                is_justified = not _is_signature_valid(history, login)
            case relay.ERROR_CODE_DEVICE_REVOKED:
                revocation = history.find_revocation(login.address)
                is_justified = revocation is not None and revocation.sent_index < login.error_index
            case relay.ERROR_CODE_ACCOUNT_DELETED:
                is_justified = history.deletion_request_indexes.get(login.address.account_id, NEVER) < login.error_index
            case relay.ERROR_CODE_DEVICE_SUPERSEDED:
                current = login.error.current_incarnation
                is_other = current != login.message.incarnation
                is_justified = is_other and first_indexes.get((login.address, current), NEVER) < login.error_index
            case _:
                is_justified = False
        if not is_justified:
            code = relay.ErrorCode.Name(login.error.code)
            yield Violation(
                "wrong_error", f"{login.address} got {code} in event {login.error_index}: {login.error.message!r}"
            )


def check_epochs(history: History, expectations: Expectations) -> Iterator[Violation]:
    """An epoch changes only if data may be lost, and never returns."""
    welcome_indexes: dict[tuple[bytes, int], int] = {}
    for login in history.logins:
        key = (login.address.account_id, login.welcome.epoch)
        welcome_indexes[key] = min(welcome_indexes.get(key, NEVER), login.welcome_index)
    for account_id, epochs in history.epochs.items():
        if len(epochs) > 1 and not expectations.allows_data_loss:
            index = welcome_indexes[account_id, epochs[1]]
            yield Violation("epoch_changed", f"account {account_id.hex()} has epoch {epochs[1]:x} in event {index}")
    for login in history.logins:
        epochs = history.epochs[login.address.account_id]
        later_epochs = epochs[epochs.index(login.welcome.epoch) + 1 :] if login.mailbox else []
        if any(welcome_indexes[login.address.account_id, epoch] < login.index for epoch in later_epochs):
            yield Violation(
                "stale_read", f"the Welcome of {login.address} (event {login.welcome_index}) has an old epoch"
            )


def _is_signature_valid(history: History, login: Login) -> bool:
    addition = history.find_addition(login.address)
    if addition is None:
        return False
    text = build_login_text(login.challenge.cluster_id, login.challenge.nonce, login.address)
    try:
        Ed25519PublicKey.from_public_bytes(addition.change.add_device.signing_key).verify(login.message.signature, text)
    except InvalidSignature:
        return False
    return True
