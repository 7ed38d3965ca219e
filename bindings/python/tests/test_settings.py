"""Signals, disappearing messages, consent and mute."""

from datetime import timedelta

import ruvo
from ruvo import Content, Direction, Event


async def test_call_offer_and_later_signal_reach_a_device_that_connects_afterwards(
    laptop: ruvo.Client, friend: ruvo.Client, conversation_id: ruvo.ConversationId
) -> None:
    contents = [Content(content_type="sdp", body=b"offer"), Content(content_type="ice", body=b"candidate")]
    await laptop.send_call_offer(conversation_id, contents[0])
    await laptop.send_signal(conversation_id, contents[1])
    events, signals = friend.subscribe(), []
    friend.connect()
    async for event in events:
        if isinstance(event, Event.SignalReceived):
            signals.append((event.signal.sender, event.signal.content, event.signal.is_call_offer))
            if len(signals) == len(contents):
                break
    assert signals == [(laptop.account_id(), contents[0], True), (laptop.account_id(), contents[1], False)]


async def test_request_is_accepted_muted_and_deleted(
    laptop: ruvo.Client, friend: ruvo.Client, conversation_id: ruvo.ConversationId
) -> None:
    laptop.set_message_lifetime(conversation_id, timedelta(hours=1))
    await laptop.wait_for_acknowledgement(laptop.send_text(conversation_id, "Hello"))
    await friend.sync()
    [request] = friend.list_conversations()
    assert (request.is_request, request.is_muted, request.message_lifetime) == (True, False, timedelta(hours=1))
    [message] = friend.read_messages(conversation_id, Direction.FORWARD)
    assert message.time is not None
    assert message.expires_at == message.time + timedelta(hours=1)

    friend.accept_conversation(conversation_id)
    friend.set_muted(conversation_id, is_muted=True)
    [conversation] = friend.list_conversations()
    assert (conversation.is_request, conversation.is_muted) == (False, True)
    await friend.delete_conversation(conversation_id)
    assert friend.list_conversations() == []
