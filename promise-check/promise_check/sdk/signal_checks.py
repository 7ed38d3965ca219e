"""Checks the signals that SDK devices reported. A signal may be lost, so none is due."""

from collections.abc import Iterator

from ..checks import Violation
from .model import Model
from .record import SignalReceived, SignalSent, StoreScanned


def check_signals(model: Model) -> Iterator[Violation]:
    sent: dict[str, SignalSent] = {}
    received: set[SignalReceived] = set()
    for index, (_, observation) in enumerate(model.events):
        match observation:
            case SignalSent():
                sent[observation.text] = observation
            case SignalReceived(device, conversation_id, sender_id, text):
                description, signal = f"{observation} (event {index})", sent.get(text)
                origin = signal and (signal.conversation_id, model.devices[signal.device].account_id)
                if origin != (conversation_id, sender_id):
                    yield Violation("corrupted", f"{description} was not sent so")
                    continue
                audience = model.conversations[conversation_id].member_ids - model.blocker_ids[sender_id]
                if model.devices[device].account_id not in audience:
                    yield Violation("misdelivered", f"{description} is not addressed to that account")
                if observation in received:
                    yield Violation("duplicated", f"{description} was reported before")
                received.add(observation)
            case StoreScanned(device, texts):
                for text in sorted(texts & sent.keys()):
                    yield Violation("not_erased", f"the files of {device} have {sent[text]}")
