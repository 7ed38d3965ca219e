"""The Python protocols that uniffi cannot express. The generated classes inherit from these."""

from __future__ import annotations

from collections.abc import Iterator
from typing import TYPE_CHECKING, Self, cast

if TYPE_CHECKING:
    from ._native import Client, ConversationId, Direction, Event, Message, Subscription


class ClientExtensions:
    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        cast("Client", self).close()

    def iter_messages(self, conversation_id: ConversationId, direction: Direction) -> Iterator[Message]:
        """Yields the messages of a conversation, and reads them one page at a time."""
        after = None
        while True:
            page = cast("Client", self).read_page(conversation_id, direction, after)
            yield from page.messages
            if (after := page.next_position) is None:
                return


class SubscriptionExtensions:
    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        subscription = cast("Subscription", self)
        while await subscription.wait_for_event():
            if (event := subscription.take_event()) is not None:
                return event
        raise StopAsyncIteration
