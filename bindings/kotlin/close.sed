# The generated `close` and `destroy` only free the client's handle, which a running call outlives. Both call the SDK's
# `close` instead, so that later calls fail with `Closed`. The cleaner frees the handle.
/^open class Client:/,/fun <R> callWithHandle/{
    /^    override fun destroy() {$/,/^    }$/c\
    override fun destroy() = close()
    /^    @Synchronized$/,/^    }$/d
}
