//! Network partitions without privileges: one TCP proxy for each ordered pair of nodes.
//!
//! A blocked direction forwards neither bytes nor a close, and resumes where it stopped, as TCP does after an outage.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const BUFFER_BYTES: usize = 64 << 10;

/// The indexes of a sending and a receiving node.
pub(crate) type Link = (usize, usize);

/// The proxies of one cluster. They run on one thread until this is dropped.
pub(crate) struct PeerProxies {
    /// The address at which the first node of each link reaches the second.
    pub addresses: BTreeMap<Link, SocketAddr>,
    blocked_links: watch::Sender<BTreeSet<Link>>,
}

/// Tells when one link is open.
#[derive(Clone)]
struct LinkState {
    link: Link,
    blocked_links: watch::Receiver<BTreeSet<Link>>,
}

impl PeerProxies {
    /// Starts the proxies for nodes that listen at `peer_addresses`.
    pub fn start(peer_addresses: &[SocketAddr]) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let (sender, mut receiver) = watch::channel(BTreeSet::new());
        let mut addresses = BTreeMap::new();
        for (target_index, &target_address) in peer_addresses.iter().enumerate() {
            for source_index in (0..peer_addresses.len()).filter(|&index| index != target_index) {
                let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
                listener.set_nonblocking(true)?;
                let link = (source_index, target_index);
                addresses.insert(link, listener.local_addr()?);
                let state = LinkState { link, blocked_links: receiver.clone() };
                runtime.spawn(accept_connections(listener, target_address, state));
            }
        }
        let run_until_dropped = move || runtime.block_on(async { while receiver.changed().await.is_ok() {} });
        std::thread::Builder::new().name("peer-proxies".to_owned()).spawn(run_until_dropped)?;
        Ok(Self { addresses, blocked_links: sender })
    }

    /// Blocks exactly the links for which `is_blocked` returns true.
    pub fn block_links(&self, is_blocked: impl Fn(Link) -> bool) {
        self.blocked_links.send_replace(self.addresses.keys().copied().filter(|&link| is_blocked(link)).collect());
    }
}

impl LinkState {
    async fn wait_until_open(&mut self) -> io::Result<()> {
        self.blocked_links.wait_for(|links| !links.contains(&self.link)).await.map(drop).map_err(io::Error::other)
    }
}

async fn accept_connections(listener: std::net::TcpListener, target: SocketAddr, state: LinkState) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    loop {
        if let Ok((source, _)) = listener.accept().await {
            tokio::spawn(forward_connection(source, target, state.clone()));
        }
    }
}

async fn forward_connection(mut source: TcpStream, target: SocketAddr, mut state: LinkState) -> io::Result<()> {
    state.wait_until_open().await?;
    let mut target = TcpStream::connect(target).await?;
    source.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let reverse_state = LinkState { link: (state.link.1, state.link.0), ..state.clone() };
    let ((source_reader, source_writer), (target_reader, target_writer)) = (source.split(), target.split());
    tokio::select! {
        result = forward_bytes(source_reader, target_writer, state) => result,
        result = forward_bytes(target_reader, source_writer, reverse_state) => result,
    }
}

async fn forward_bytes(mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>, mut state: LinkState) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let read_result = reader.read(&mut buffer).await;
        state.wait_until_open().await?;
        match read_result? {
            0 => return Ok(()),
            length => writer.write_all(&buffer[..length]).await?,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::time::Duration;

    use super::*;

    #[test]
    fn blocked_direction_delays_bytes_until_it_is_opened() {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let proxies = PeerProxies::start(&[listener.local_addr().unwrap(); 2]).unwrap();
        let mut source = std::net::TcpStream::connect(proxies.addresses[&(0, 1)]).unwrap();
        let (mut target, _) = listener.accept().unwrap();
        let mut byte = [0];

        proxies.block_links(|link| link == (0, 1));
        source.write_all(b"a").unwrap();
        target.write_all(b"b").unwrap();
        source.read_exact(&mut byte).unwrap();
        target.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        assert!(target.read(&mut byte).is_err());

        proxies.block_links(|_| false);
        target.set_read_timeout(None).unwrap();
        target.read_exact(&mut byte).unwrap();
        assert_eq!(&byte, b"a");
    }
}
