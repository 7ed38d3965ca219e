package ruvo

import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow

private const val PAGE_SIZE = 256u

/** The events from the start of each collection, until the client is closed. */
fun Client.events(): Flow<Event> = flow { subscribe().use { subscription -> subscription.asFlow().collect(this) } }

/** The events since [Client.subscribe], for a caller that must not miss those before its collection starts. */
fun Subscription.asFlow(): Flow<Event> =
    flow {
        while (waitForEvent()) {
            takeEvent()?.let { emit(it) }
        }
    }

/** The messages of a conversation, which are read one page at a time. */
fun Client.messages(
    conversationId: ConversationId,
    direction: Direction,
): Sequence<Message> =
    generateSequence({ readMessages(conversationId, direction, null, PAGE_SIZE) }) { page ->
        page.lastOrNull()?.let { readMessages(conversationId, direction, it.position, PAGE_SIZE) }
    }.flatten()
