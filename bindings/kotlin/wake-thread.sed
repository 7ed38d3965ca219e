# A coroutine without a dispatcher continues on the thread that resumes it, which must not be one of the SDK's. Only the
# polling thread itself reports a ready result. The pool is unbounded, because the app's code may block its threads.
/^internal object uniffiRustFutureContinuationCallbackImpl/,/^}$/{
    /uniffiContinuationHandleMap\.remove(data)/c\
        val continuation = uniffiContinuationHandleMap.remove(data)\
        if (pollResult == UNIFFI_RUST_FUTURE_POLL_READY) continuation.complete(pollResult)\
        else wakeExecutor.execute { continuation.complete(pollResult) }
    /^}$/i\
    private val wakeExecutor =\
        java.util.concurrent.Executors.newCachedThreadPool { Thread(it, "ruvo-wake").apply { isDaemon = true } }
}
