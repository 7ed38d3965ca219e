# A finished call returns its result without checking for a cancellation, which would leak the result.
s/UniffiHandleMap<CancellableContinuation<Byte>>/UniffiHandleMap<kotlinx.coroutines.CompletableDeferred<Byte>>/
/val pollResult = suspendCancellableCoroutine<Byte> {/,/^            }$/{
    s/suspendCancellableCoroutine<Byte> {/kotlinx.coroutines.CompletableDeferred<Byte>().also {/
    s/^            }$/&.await()/
}
