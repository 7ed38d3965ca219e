/** The directories of the clients that [open] has returned. `discarded-client.sed` appends this file to `ruvo.kt`. */
internal object OpenedClients {
    private val directories = java.util.WeakHashMap<Client, java.io.File>()

    /**
     * Runs [call], which opens [directory]. It first closes a client of that directory that was never used and whose call had
     * a scope that is now cancelled. That scope may have discarded it, and only a garbage collection would release its lock.
     */
    @OptIn(kotlinx.coroutines.ExperimentalCoroutinesApi::class)
    suspend fun open(
        directory: java.io.File,
        call: suspend () -> Client,
    ): Client {
        // `call` reports an invalid path.
        val path = runCatching { directory.canonicalFile }.getOrDefault(directory)
        val clients = synchronized(directories) { directories.filterValues { it == path }.keys }
        clients.filter { client -> client.openingJobs.any { it.isCancelled } }.forEach(Client::close)
        // `withContext` discards a result after its own job has completed, so the ancestors count too.
        val jobs = generateSequence(kotlin.coroutines.coroutineContext[kotlinx.coroutines.Job]) { it.parent }.toList()
        return call().also { client ->
            client.openingJobs = jobs
            synchronized(directories) { directories[client] = path }
        }
    }
}
