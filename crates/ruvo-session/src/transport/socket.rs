//! The TCP socket below a connection.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::future::select_ok;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};

use super::QueueNotice;

/// The time between the attempts for two addresses of one host. Three start within the first `connect_timeout`.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(150);

/// Counts its input, which proves that a link works long before a large frame is complete.
///
/// It starts corked: output then waits for the next read, so that several writes share a packet.
#[derive(Debug)]
pub struct Socket {
    stream: TcpStream,
    received_bytes: u64,
    /// Until the first input has been read.
    queue_notice: Option<QueueNotice>,
    is_corked: bool,
    /// What was written while it was corked. It precedes later output.
    deferred_output: Vec<u8>,
}

impl Socket {
    /// Connects to the first of `remote_addresses` that answers, from `local_address` if there is one.
    pub(super) async fn connect(
        remote_addresses: impl Iterator<Item = SocketAddr>,
        local_address: Option<IpAddr>,
        queue_notice: QueueNotice,
    ) -> io::Result<Self> {
        let addresses = remote_addresses.filter(|it| local_address.is_none_or(|local| local.is_ipv4() == it.is_ipv4()));
        let start_attempt = |(index, address): (u32, SocketAddr)| {
            Box::pin(async move {
                if index > 0 {
                    tokio::time::sleep(ATTEMPT_INTERVAL * index).await;
                }
                let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
                local_address.map_or(Ok(()), |local_address| socket.bind(SocketAddr::new(local_address, 0)))?;
                socket.connect(address).await
            })
        };
        let attempts: Vec<_> = (0..).zip(addresses).map(start_attempt).collect();
        if attempts.is_empty() {
            return Err(io::Error::other("it has no address in the family of the local address"));
        }
        let (stream, _) = select_ok(attempts).await?;
        stream.set_nodelay(true)?;
        // Each segment of the handshakes has an answer, which can carry its acknowledgement.
        #[cfg(any(target_os = "linux", target_os = "android"))]
        stream.set_quickack(false)?;
        Ok(Self {
            stream,
            received_bytes: 0,
            queue_notice: Some(queue_notice),
            is_corked: true,
            deferred_output: Vec::new(),
        })
    }

    /// Makes the next read, write or flush send the deferred output, and later writes go out at once.
    pub(super) fn uncork(&mut self) {
        self.is_corked = false;
    }

    fn poll_deferred_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.deferred_output.is_empty() {
            let written_bytes = ready!(Pin::new(&mut self.stream).poll_write(context, &self.deferred_output))?;
            self.deferred_output = self.deferred_output[written_bytes..].to_vec();
        }
        Poll::Ready(Ok(()))
    }

    pub(super) fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// Makes the drop of this socket discard its unsent output, which the kernel would otherwise send for minutes.
    pub(super) fn discard_output_on_drop(&self) {
        // It fails only for a socket that has already ended.
        let _ = self.stream.set_zero_linger();
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // If the write fails, so does the read.
        let _ = self.poll_deferred_output(context);
        let old_length = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.received_bytes += (buffer.filled().len() - old_length) as u64;
        if result.is_pending() && self.received_bytes > 0 {
            let is_queued = self.received_bytes == 1;
            self.queue_notice.take().filter(|_| is_queued).inspect(QueueNotice::set);
        }
        result
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.is_corked {
            return Poll::Ready(io::Write::write_vectored(&mut self.deferred_output, slices));
        }
        ready!(self.poll_deferred_output(context))?;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.is_corked { Poll::Ready(Ok(())) } else { self.poll_deferred_output(context) }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_deferred_output(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn second_address_is_tried_while_the_first_is_silent() {
        // The kernel ignores a connection request while the listener's queue is full.
        let silent_socket = TcpSocket::new_v4().unwrap();
        silent_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (silent_listener, listener) =
            (silent_socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = [&silent_listener, &listener].map(|listener| listener.local_addr().unwrap());
        let _queued_stream = TcpStream::connect(addresses[0]).await.unwrap();

        let socket = tokio::time::timeout(
            Duration::from_secs(30),
            Socket::connect(addresses.into_iter(), None, QueueNotice::default()),
        )
        .await;
        assert_eq!(socket.unwrap().unwrap().stream.peer_addr().unwrap(), addresses[1]);
    }

    #[tokio::test]
    async fn only_a_single_first_byte_is_a_queue_notice() {
        for input in [&b"\x16"[..], b"\x16\x03"] {
            let (listener, notice) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), QueueNotice::default());
            let addresses = [listener.local_addr().unwrap()].into_iter();
            let mut socket = Socket::connect(addresses, None, notice.clone()).await.unwrap();
            let mut peer = listener.accept().await.unwrap().0;
            peer.write_all(input).await.unwrap();
            assert_eq!(socket.read(&mut [0; 16]).await.unwrap(), input.len());
            assert!(socket.read(&mut [0; 16]).now_or_never().is_none());
            assert_eq!([notice.take(), notice.take()], [input.len() == 1, false]);
        }
    }

    #[tokio::test]
    async fn abandoned_socket_sends_nothing_more() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket =
            Socket::connect([listener.local_addr().unwrap()].into_iter(), None, QueueNotice::default()).await.unwrap();
        let mut peer = listener.accept().await.unwrap().0;
        socket.stream.writable().await.unwrap();
        let written_bytes: usize = std::iter::from_fn(|| socket.stream.try_write(&[0; 1 << 16]).ok()).sum();
        socket.discard_output_on_drop();
        drop(socket);

        let mut input = Vec::new();
        assert_eq!(peer.read_to_end(&mut input).await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
        assert!(input.len() < written_bytes);
    }
}
