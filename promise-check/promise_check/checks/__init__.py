"""Checks a history against the relay's promises. README.md maps each promise to its kinds of violation."""

from collections import defaultdict
from collections.abc import Iterator

from ..history import History, Operation
from .common import Expectations, Violation
from .completeness import MailboxAudit, check_drained
from .delivery import check_envelopes, check_order, check_streams
from .logins import check_epochs, check_errors, check_welcomes
from .requests import check_device_lists, check_overtaken_records, check_prekeys, check_records, check_request_errors
from .sends import check_acceptance, check_outages, check_results, check_saved_sends, check_send_states

__all__ = ["Expectations", "Violation", "find_violations"]


def find_violations(history: History, expectations: Expectations) -> Iterator[Violation]:
    yield from (Violation("unexplained_answer", description) for description in history.unexplained)
    yield from check_epochs(history, expectations)
    yield from check_welcomes(history)
    yield from check_errors(history)
    yield from check_acceptance(history)
    yield from check_outages(history)
    yield from check_results(history)
    yield from check_send_states(history)
    yield from check_saved_sends(history)
    yield from check_request_errors(history)
    yield from check_device_lists(history)
    yield from check_prekeys(history)
    yield from check_records(history)
    yield from check_overtaken_records(history)
    yield from check_drained(history)

    operations_by_account: dict[bytes, list[Operation]] = defaultdict(list)
    for operation in history.operations.values():
        for account_id in operation.recipients:
            operations_by_account[account_id].append(operation)
    for mailbox in history.mailboxes.values():
        yield from check_envelopes(history, mailbox)
        yield from check_streams(mailbox)
        yield from check_order(history, mailbox)
        audit = MailboxAudit(history, mailbox, operations_by_account[mailbox.address.account_id], expectations)
        yield from audit.check_completeness()
        yield from audit.check_resyncs()
        yield from audit.check_expiry_deadline()
