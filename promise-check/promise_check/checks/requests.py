"""Checks the responses about device lists, prekeys and records."""

from collections import defaultdict
from collections.abc import Iterator

import relay_pb2 as relay

from ..device import RETRYABLE_CODES
from ..history import NEVER, Exchange, History
from ..identity import DeviceAddress
from .common import RunningMaximum, Violation

_RECORD_READS = ("get_recovery_record", "get_link_record")


def check_request_errors(history: History) -> Iterator[Violation]:
    """The workload makes only valid requests, so a permanent error needs a revoked or superseded device."""
    device_errors = (relay.ERROR_CODE_DEVICE_REVOKED, relay.ERROR_CODE_DEVICE_SUPERSEDED)
    for exchange in history.exchanges:
        error, kind = exchange.response.error, exchange.request.WhichOneof("kind")
        is_absent = error.code == relay.ERROR_CODE_NOT_FOUND and kind in _RECORD_READS
        is_repeated_deletion = error.code == relay.ERROR_CODE_ACCOUNT_DELETED and kind == "delete_account"
        if (
            exchange.response.HasField("error")
            and error.code not in (*RETRYABLE_CODES, *device_errors)
            and not (is_absent or is_repeated_deletion)
        ):
            yield Violation("wrong_error", f"{kind} failed in event {exchange.response_index}: {error.message!r}")


def check_device_lists(history: History) -> Iterator[Violation]:
    """A device list has the entries that its devices signed, including all confirmed ones."""
    for exchange in _list_successful(history, "get_device_list"):
        request, response = exchange.request.get_device_list, exchange.response.device_list
        location = f"the device list of {request.account_id.hex()} (event {exchange.response_index})"
        entries = history.device_lists[request.account_id]
        versions = range(request.known_version + 1, response.version + 1)
        if list(response.entries) != [entries[version].entry if version in entries else None for version in versions]:
            yield Violation("corrupted", f"{location} differs from what was appended")
        if response.version < (version := history.get_confirmed_version(request.account_id, exchange.request_index)):
            yield Violation("stale_read", f"{location} has version {response.version}, below {version}")


def check_prekeys(history: History) -> Iterator[Violation]:
    """A one-time key is one that its device published, and is returned once. Every active device has a key."""
    owners = {
        prekey.key: exchange.login.address
        for exchange in history.exchanges
        for prekey in exchange.request.publish_prekeys.one_time_keys
    }
    claim_indexes: dict[bytes, int] = {}
    for exchange in _list_successful(history, "claim_prekeys"):
        request, index = exchange.request.claim_prekeys, exchange.response_index
        claimed = {prekey.device_index: prekey for prekey in exchange.response.claimed_prekeys.prekeys}
        for device_index in request.device_indexes:
            address, prekey = DeviceAddress(request.account_id, device_index), claimed.get(device_index)
            revocation = history.find_revocation(address)
            if prekey is None:
                if revocation is None or revocation.sent_index > index:
                    yield Violation("wrong_result", f"event {index} has no prekey of {address}")
            elif revocation and revocation.confirmed_index < exchange.request_index:
                yield Violation("revocation_ignored", f"event {index} has a prekey of {address}")
            elif not prekey.is_fallback and owners.get(prekey.prekey.key) != address:
                yield Violation("corrupted", f"event {index} has a prekey that {address} did not publish")
            elif not prekey.is_fallback and (first := claim_indexes.setdefault(prekey.prekey.key, index)) != index:
                yield Violation("prekey_reused", f"events {first} and {index} have the same one-time key of {address}")


def check_records(history: History) -> Iterator[Violation]:
    """A read returns a written value that no confirmed write has replaced."""
    writes: dict[tuple[str, bytes], list[tuple[bytes, Exchange]]] = defaultdict(list)
    for exchange in history.exchanges:
        request = exchange.request
        if request.HasField("put_recovery_record"):
            writes["get_recovery_record", exchange.login.address.account_id].append(
                (request.put_recovery_record.record, exchange)
            )
        elif request.HasField("put_link_record"):
            writes["get_link_record", request.put_link_record.link_id].append(
                (request.put_link_record.record, exchange)
            )
    latest_starts = {
        key: RunningMaximum((write.response_index, write.request_index) for _, write in pairs if write.is_successful)
        for key, pairs in writes.items()
    }
    for exchange in history.exchanges:
        kind, index = exchange.request.WhichOneof("kind"), exchange.response_index
        is_absent = exchange.response.error.code == relay.ERROR_CODE_NOT_FOUND
        if kind not in _RECORD_READS or not (exchange.is_successful or is_absent):
            continue
        owner_id = exchange.request.get_link_record.link_id or exchange.login.address.account_id
        if history.epochs[owner_id][1:]:
            continue
        key = (kind, owner_id)
        # A write without a successful response may take effect at any later time.
        end_indexes = (
            [0]
            if is_absent
            else [
                write.response_index if write.is_successful else NEVER
                for value, write in writes[key]
                if value == exchange.response.record
            ]
        )
        if not end_indexes:
            yield Violation("corrupted", f"{kind} returned a value that was never written (event {index})")
        elif key in latest_starts and max(end_indexes) < (
            start := latest_starts[key].get_before(exchange.request_index)
        ):
            yield Violation("stale_read", f"{kind} (event {index}) misses the confirmed write of event {start}")


def check_overtaken_records(history: History) -> Iterator[Violation]:
    """Once a device's PutRecoveryRecord has succeeded, none that it transmitted earlier takes effect."""
    writes_by_value: dict[bytes, list[Exchange]] = defaultdict(list)
    successes: dict[DeviceAddress, list[Exchange]] = defaultdict(list)
    for exchange in history.exchanges:
        if exchange.request.HasField("put_recovery_record"):
            writes_by_value[exchange.request.put_recovery_record.record].append(exchange)
            if exchange.is_successful:
                successes[exchange.login.address].append(exchange)

    def is_overtaken(write: Exchange, read: Exchange) -> bool:
        # The overlapping connections of two clones have no order.
        return any(
            write.request_index < later.request_index
            and later.response_index < read.request_index
            and (write.login is later.login or write.login.welcome_index < later.login.index)
            for later in successes[write.login.address]
        )

    for read in _list_successful(history, "get_recovery_record"):
        writes = [write for write in writes_by_value[read.response.record] if write.request_index < read.response_index]
        has_new_epoch = len(history.epochs[read.login.address.account_id]) > 1
        if writes and not has_new_epoch and all(is_overtaken(write, read) for write in writes):
            yield Violation(
                "stale_read", f"event {read.response_index} has the overtaken write of event {writes[-1].request_index}"
            )


def _list_successful(history: History, kind: str) -> Iterator[Exchange]:
    return (
        exchange
        for exchange in history.exchanges
        if exchange.is_successful and exchange.request.WhichOneof("kind") == kind
    )
