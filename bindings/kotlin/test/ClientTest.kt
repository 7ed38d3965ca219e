package ruvo

import kotlinx.coroutines.CancellationException
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.async
import kotlinx.coroutines.cancel
import kotlinx.coroutines.flow.filterIsInstance
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.toList
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeout
import org.junit.Rule
import org.junit.Test
import org.junit.rules.TemporaryFolder
import java.io.File
import java.net.InetAddress
import java.net.ServerSocket
import java.time.Duration
import kotlin.test.assertContains
import kotlin.test.assertContentEquals
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertNotNull
import kotlin.test.assertNull
import kotlin.test.assertTrue
import kotlin.time.Duration.Companion.milliseconds
import kotlin.time.Duration.Companion.minutes

/** Real devices on the cluster that `bindings/with-cluster` provides. */
class ClientTest {
    @get:Rule
    val directory = TemporaryFolder()

    private val config = File(System.getenv("RUVO_CLIENT_TOML")).readText()

    private fun getPath(name: String) = directory.root.resolve(name)

    /** The timeout is far above any expected duration, so that a loaded machine passes. */
    private fun runWithClients(test: suspend CoroutineScope.(Client, Client, ConversationId) -> Unit) =
        runBlocking {
            withTimeout(2.minutes) {
                createAccount(getPath("laptop"), config).client.use { laptop ->
                    createAccount(getPath("friend"), config).client.use { friend ->
                        test(laptop, friend, laptop.openDirectConversation(friend.accountId()).conversationId)
                    }
                }
            }
        }

    /** Ends the scope after `call` has returned, as if its timeout had expired then. */
    private suspend fun <T> discardResult(call: suspend () -> T): T {
        val results = mutableListOf<T>()
        assertFailsWith<CancellationException> {
            withTimeout(1.minutes) { call().also(results::add).also { cancel() } }
        }
        return results.single()
    }

    @Test
    fun fileIsSentAndDownloaded() =
        runWithClients { laptop, friend, conversationId ->
            val bytes = ByteArray(2_500_000) { it.toByte() }
            getPath("photo.jpg").writeBytes(bytes)
            laptop.waitForAcknowledgement(laptop.sendFile(conversationId, getPath("photo.jpg"), caption = "Look"))
            friend.sync()
            val message = assertNotNull(friend.getConversation(conversationId).lastMessage)
            assertEquals(Attachment("photo.jpg", "image/jpeg", 2_500_000u, "Look", null), message.attachment)
            friend.downloadFile(conversationId, MessageReference(message.author, message.id), getPath("copy"))
            assertContentEquals(bytes, getPath("copy").readBytes())
        }

    @Test
    fun callOfferArrivesInARequestThatIsThenMutedAndDeleted() =
        runWithClients { laptop, friend, conversationId ->
            laptop.setMessageLifetime(conversationId, Duration.ofHours(1))
            laptop.waitForAcknowledgement(laptop.sendText(conversationId, "Hello"))
            laptop.sendCallOffer(conversationId, Content("sdp", byteArrayOf(1)))
            val signals = friend.events().filterIsInstance<Event.SignalReceived>()
            val event = async(start = CoroutineStart.UNDISPATCHED) { signals.first() }
            friend.sync()
            val signal = event.await().signal
            assertEquals("sdp", signal.content.contentType)
            friend.setMuted(conversationId, true)
            val conversation = friend.getConversation(conversationId)
            assertTrue(conversation.isRequest && conversation.isMuted)
            assertEquals(Duration.ofHours(1), conversation.messageLifetime)
            friend.deleteConversation(conversationId)
            assertEquals(emptyList(), friend.listConversations())
        }

    /** The references delay the collections. */
    @Test
    fun repeatedCallClosesADiscardedClient() =
        runWithClients { laptop, _, _ ->
            laptop.approveLink(requestLink(getPath("phone"), config))
            val recoveryKey = laptop.replaceRecoveryKey()
            laptop.close()
            val calls =
                mapOf<String, suspend (File) -> Client>(
                    "laptop" to { openDevice(it) },
                    "phone" to { withContext(Dispatchers.IO) { completeLink(it) } },
                    "tablet" to { recoverAccount(it, config, recoveryKey) },
                )
            for ((name, call) in calls) {
                val discarded = discardResult { call(getPath(name)) }
                openDevice(getPath("friend/../$name"), timeout = 100.milliseconds).close()
                assertFailsWith<RuvoException.Closed> { discarded.listConversations() }
            }
        }

    @Test
    fun repeatedCallWaitsForAClientThatWasUsedOrWhoseScopeHasSucceeded() =
        runWithClients { laptop, _, _ ->
            laptop.close()
            val calls =
                listOf<suspend (File) -> Client>(
                    { path -> withTimeout(1.minutes) { openDevice(path) } },
                    { path -> discardResult { openDevice(path) }.also { it.listConversations() } },
                )
            for (call in calls) {
                call(getPath("laptop")).use { client ->
                    assertFailsWith<RuvoException.Timeout> { openDevice(getPath("laptop"), timeout = 50.milliseconds) }
                    assertEquals(1, client.listConversations().size)
                }
            }
        }

    /** An open bug, which `journal/open-device-bugs.md` lists. The reference delays the collection. */
    @Test
    fun knownIssueDiscardedClientReleasesItsDirectoryToAnotherProcess() =
        runWithClients { laptop, _, _ ->
            laptop.close()
            discardResult { openDevice(getPath("laptop")) }.use {
                val path = getPath("laptop").path
                val process = ProcessBuilder("ruvo", "device", "--dir", path, "--timeout", "1s", "list-devices").start()
                val errors = process.errorStream.reader().readText()
                val failure = assertFailsWith<AssertionError> { assertEquals(0, process.waitFor(), errors) }
                assertContains(failure.message.orEmpty(), "lock")
            }
        }

    /** An open bug, which `journal/open-device-bugs.md` lists. */
    @Test(expected = RuvoException.DeviceExists::class)
    fun knownIssueDiscardedRecoveryCanBeRepeated() =
        runWithClients { laptop, _, _ ->
            val recoveryKey = laptop.replaceRecoveryKey()
            discardResult { recoverAccount(getPath("phone"), config, recoveryKey) }
            recoverAccount(getPath("phone"), config, recoveryKey).close()
        }

    @Test
    fun liveMessageArrivesThroughTheFlow() =
        runWithClients { laptop, friend, conversationId ->
            val changes = friend.events().filterIsInstance<Event.ConversationChanged>()
            val change = async(start = CoroutineStart.UNDISPATCHED) { changes.first() }
            friend.connect()
            laptop.waitForAcknowledgement(laptop.sendText(conversationId, "Привет\u0000 🌊"), timeout = 1.minutes)
            assertEquals(conversationId, change.await().conversationId)
            val message = friend.readMessages(conversationId, Direction.BACKWARD).single()
            assertEquals("Привет\u0000 🌊", message.text)
            assertEquals(laptop.accountId(), message.author)
            assertNotNull(message.time)
            assertEquals(1uL, friend.listConversations().single().unreadCount)
        }

    @Test
    fun silentMessageIsNeitherUnreadNorLast() =
        runWithClients { laptop, friend, conversationId ->
            laptop.sendContent(conversationId, Content("example/receipt", byteArrayOf(1)), isSilent = true)
            listOf(laptop, friend).forEach { it.sync() }
            assertTrue(friend.readMessages(conversationId, Direction.BACKWARD).single().isSilent)
            assertEquals(0uL, friend.getConversation(conversationId).unreadCount)
            assertNull(friend.getConversation(conversationId).lastMessage)
        }

    @Test
    fun notificationShowsTheFirstMessageOfANewContact() =
        runWithClients { laptop, _, conversationId ->
            laptop.flush()
            laptop.waitForAcknowledgement(laptop.sendText(conversationId, "Hello"))
            assertEquals("Hello", (fetchNotification(getPath("friend"), 2uL) as Notification.NewMessage).text)
        }

    @Test
    fun onlyTheLatestRecoveryKeyAddsADevice() =
        runWithClients { laptop, _, _ ->
            val (oldKey, newKey) = List(2) { laptop.replaceRecoveryKey() }
            assertFailsWith<RuvoException.RecoveryKeyReplaced> { recoverAccount(getPath("phone"), config, oldKey) }
            recoverAccount(getPath("phone"), config, newKey).use { assertEquals(laptop.accountId(), it.accountId()) }
        }

    @Test
    fun callsWhoseResultATimeoutDiscardsCanBeRepeated() =
        runWithClients { _, _, _ ->
            val discarded = discardResult { createAccount(getPath("phone"), config) }
            val account = createAccount(getPath("phone"), config)
            assertEquals(discarded.recoveryKey, account.recoveryKey)
            account.client.use { phone ->
                discardResult { phone.replaceRecoveryKey() }
                recoverAccount(getPath("tablet"), config, phone.replaceRecoveryKey()).close()
            }
        }

    @Test
    fun deleteOnLinkedDeviceWinsOverConcurrentEdit() =
        runWithClients { laptop, friend, conversationId ->
            laptop.approveLink(requestLink(getPath("phone"), config))
            completeLink(getPath("phone")).use { phone ->
                assertEquals(listOf(Gap(laptop.accountId(), "new_device")), phone.listGaps())
                val messageId = laptop.sendText(conversationId, "Meet at seven").messageId
                listOf(laptop, phone).forEach { it.sync() }
                phone.disconnect()
                phone.deleteMessage(conversationId, messageId)
                laptop.editText(conversationId, messageId, "Meet at eight")
                listOf(laptop, phone, laptop, friend).forEach { it.sync() }
                for (client in listOf(laptop, phone, friend)) {
                    val message = client.messages(conversationId, Direction.FORWARD).single()
                    assertTrue(message.isDeleted)
                    assertNull(message.text)
                }
            }
        }

    @Test
    fun typedContentIsPagedInAGroup() =
        runWithClients { laptop, friend, _ ->
            val groupId = laptop.createGroup(listOf(friend.accountId())).conversationId
            val contents = List(600) { index -> Content("application/octet-stream", ByteArray(index) { it.toByte() }) }
            laptop.sendBatch(groupId, contents)
            listOf(laptop, friend).forEach { it.sync() }
            assertContains(friend.listMembers(groupId), Member(laptop.accountId(), isAdmin = true))
            val messages = friend.messages(groupId, Direction.FORWARD).toList()
            assertEquals(contents.size, messages.size)
            contents.zip(messages) { expected, message -> assertContentEquals(expected.body, message.content?.body) }
        }

    @Test
    fun policyBindsTheMembersAndTheLogNamesItsAuthor() =
        runWithClients { laptop, friend, _ ->
            val groupId = laptop.createGroup(listOf(friend.accountId())).conversationId
            val policy = GroupPolicy(onlyAdminsPost = true)
            laptop.setGroupPolicy(groupId, policy)
            listOf(laptop, friend).forEach { it.sync() }
            assertEquals(policy, friend.getGroupPolicy(groupId))
            assertFailsWith<RuvoException.NotAdmin> { friend.sendText(groupId, "Hello?") }
            val change = friend.readGroupLog(groupId, afterVersion = 1u).single()
            assertEquals(laptop.accountId() to policy, change.author to change.policy)
        }

    @Test
    fun failuresHaveTheClassOfTheirCause() =
        runWithClients { laptop, friend, conversationId ->
            val error = assertFailsWith<RuvoException.InvalidArgument> { laptop.sendText("river", "Hello") }
            assertContains(error.message.orEmpty(), "conversation_id")
            assertFailsWith<RuvoException.NotGroup> { laptop.addAdmins(conversationId, listOf(friend.accountId())) }
            assertFailsWith<RuvoException.UnknownAccount> { laptop.verifyAccounts(listOf("0".repeat(32))) }
            assertFailsWith<RuvoException.LastDevice> { laptop.revokeDevice(laptop.deviceId()) }
            assertFailsWith<RuvoException.Timeout> { openDevice(getPath("laptop"), timeout = 50.milliseconds) }
        }

    @Test
    fun closeReleasesTheDirectoryAndEndsTheFlow() =
        runWithClients { laptop, _, conversationId ->
            val events = async(start = CoroutineStart.UNDISPATCHED) { laptop.events().toList() }
            laptop.sendText(conversationId, "Kept")
            laptop.connect()
            laptop.close()
            assertContains(events.await(), Event.ConversationChanged(conversationId))
            openDevice(getPath("laptop")).use { client ->
                assertEquals("Kept", client.messages(conversationId, Direction.FORWARD).single().text)
            }
        }

    @Test
    fun closeEndsARunningCall() =
        runWithClients { laptop, friend, _ ->
            ServerSocket(0, 1, InetAddress.getLoopbackAddress()).use { listener ->
                val addresses = """addresses = ["127.0.0.1:${listener.localPort}"]"""
                laptop.updateRelayConfig(config.replace(Regex("""addresses = \[[^]]*]"""), addresses))
                val call =
                    async(start = CoroutineStart.UNDISPATCHED) {
                        assertFailsWith<RuvoException.Disconnected> { laptop.setBlocked(friend.accountId(), true) }
                    }
                laptop.close()
                openDevice(getPath("laptop"), timeout = 0.milliseconds).close()
                call.await()
                assertFailsWith<RuvoException.Closed> { laptop.listConversations() }
                assertEquals(32, laptop.accountId().length)
            }
        }

    @Test
    fun coroutineWithoutADispatcherDoesNotBlockTheConnection() =
        runWithClients { laptop, _, conversationId ->
            val collector =
                async(Dispatchers.Unconfined) {
                    laptop.events().first()
                    runBlocking { laptop.waitForAcknowledgement(laptop.sendText(conversationId, "Hello")) }
                }
            laptop.connect()
            collector.await()
        }

    @Test
    fun cancelledCollectionLosesNoEvent() =
        runWithClients { laptop, _, conversationId ->
            val (subscription, expected) = List(2) { laptop.subscribe() }
            repeat(3) { laptop.sendText(conversationId, "Hello") }
            laptop.close()
            val events = mutableListOf<Event>()
            launch {
                subscription.asFlow().collect { event ->
                    events += event
                    cancel()
                }
            }.join()
            assertEquals(expected.asFlow().toList(), events + subscription.asFlow().toList())
        }

    @Test
    fun uploadDoesNotDisturbTheSequence() =
        runWithClients { laptop, _, conversationId ->
            val receipts = laptop.sendBatch(conversationId, List(300) { Content("text/plain", byteArrayOf(1)) })
            val messages = laptop.messages(conversationId, Direction.FORWARD).iterator()
            val firstId = messages.next().id
            laptop.sync()
            assertEquals(receipts.map { it.messageId }, listOf(firstId) + messages.asSequence().map { it.id })
        }
}
