package ruvo

import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.FlowCollector
import kotlinx.coroutines.flow.flow

/** The events from the start of each collection, until the client is closed. */
fun Client.events(): Flow<Event> = flow { subscribe().use { subscription -> subscription.asFlow().collect(this) } }

/** The events since [Client.subscribe], for a caller that must not miss those before its collection starts. */
fun Subscription.asFlow(): Flow<Event> =
    // The `emit` of the `flow` builder checks for a cancellation, which would drop the event that was just taken.
    object : Flow<Event> {
        override suspend fun collect(collector: FlowCollector<Event>) {
            while (waitForEvent()) {
                currentCoroutineContext().ensureActive()
                takeEvent()?.let { collector.emit(it) }
            }
        }
    }

/** The messages of a conversation, which are read one page at a time. */
fun Client.messages(
    conversationId: ConversationId,
    direction: Direction,
): Sequence<Message> =
    generateSequence({ readPage(conversationId, direction, null) }) { page ->
        page.nextPosition?.let { readPage(conversationId, direction, it) }
    }.flatMap { it.messages }
