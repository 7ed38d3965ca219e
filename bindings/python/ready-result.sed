# A finished call returns its result without suspending again. A cancellation there would leak the result.
s/^    eventloop\.call_soon_threadsafe(_uniffi_set_future_result, future, poll_code)$/\
    if poll_code == _UNIFFI_RUST_FUTURE_POLL_READY:\
        return _uniffi_set_future_result(future, poll_code)\
&/
