package ruvo

import kotlinx.coroutines.runBlocking
import java.io.File
import kotlin.time.Duration.Companion.minutes
import kotlin.time.DurationUnit
import kotlin.time.measureTime

private const val SAMPLE_COUNT = 101

private inline fun timeCall(
    name: String,
    call: (Int) -> Unit,
) {
    val durations = List(SAMPLE_COUNT) { index -> measureTime { call(index) } }.sorted()
    println("$name\t${durations[SAMPLE_COUNT / 2].toDouble(DurationUnit.MICROSECONDS)}")
}

/** The calls of `crates/ruvo-ffi/benches/calls.rs`, with its arguments and output. The JIT compiler gets no warm-up. */
fun main(arguments: Array<String>) =
    runBlocking {
        val (directory, conversationId, groupId, peer) = arguments
        timeCall("open and close") { openDevice(File(directory)).close() }
        val client = openDevice(File(directory))
        timeCall("list_conversations") { client.listConversations() }
        timeCall("get_conversation") { client.getConversation(conversationId) }
        timeCall("read_messages, 50") { client.readMessages(conversationId, Direction.BACKWARD) }
        timeCall("list_members") { client.listMembers(groupId) }
        timeCall("list_devices") { client.listDevices() }
        timeCall("get_state") { client.getState(groupId, StateScope.ACCOUNT, "muted") }
        timeCall("get_sync_progress") { client.getSyncProgress() }

        val text = "x".repeat(100)
        val messageIds = mutableListOf<MessageId>()
        timeCall("send_text") { messageIds.add(client.sendText(groupId, text).messageId) }
        timeCall("edit_text") { client.editText(groupId, messageIds[it], text) }
        timeCall("delete_message") { client.deleteMessage(groupId, messageIds[it]) }
        val batch = List(20) { Content("text/plain", text.toByteArray()) }
        timeCall("send_batch, 20") { client.sendBatch(groupId, batch) }
        timeCall("mark_read") { client.markRead(conversationId) }
        timeCall("open_direct_conversation") { client.openDirectConversation(peer) }
        timeCall("add_members") { client.addMembers(groupId, listOf(peer)) }

        client.sync(10.minutes)
        timeCall("verify_accounts") { client.verifyAccounts(listOf(peer)) }
        timeCall("flush") { client.flush() }
        timeCall("sync") { client.sync() }
        timeCall("send and acknowledge") { client.waitForAcknowledgement(client.sendText(groupId, text)) }
        client.close()
    }
