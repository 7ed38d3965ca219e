# The functions that return a client run in `OpenedClients.open`. A client keeps the jobs of that call until its first use.
/suspend fun .*(`directory`: Directory.*) : Client {$/,/^    }$/{
    s/return uniffiRustCallAsync($/return OpenedClients.open(`directory`) { uniffiRustCallAsync(/
    s/^    )$/    ) }/
}
/^open class Client:/,/fun <R> callWithHandle/{
    /fun <R> callWithHandle/{
        i\
    @Volatile internal var openingJobs = emptyList<kotlinx.coroutines.Job>()
        a\
        openingJobs = emptyList()
    }
}
$r bindings/kotlin/OpenedClients.kt
