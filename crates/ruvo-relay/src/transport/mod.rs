//! All sockets of a node, as events and commands. Nothing here depends on the node's state.

mod counters;
mod cpu_meter;
mod device;
mod listener;
mod pacer;
mod peer;
mod poller;
mod settings;
#[cfg(test)]
mod tls_differential;
mod tls_keys;
mod tls_records;
mod tls_stream;

use std::io;
use std::net::TcpListener;
use std::time::Instant;

use mio::Token;

use self::counters::SharedCounters;
pub use self::counters::TransportCounters;
use self::cpu_meter::CpuMeter;
pub use self::device::{DeviceCommand, DeviceEvent, DeviceEvents, MAX_SERVER_COUNT, MIN_BUFFERED_BYTES};
use self::device::{Devices, MAX_SOCKET_COUNT};
pub use self::listener::bind_listener;
use self::peer::{PeerDriver, Peers};
pub use self::peer::{PeerEvent, PeerEvents};
use self::poller::find_earliest;
pub use self::poller::{Poller, WakingSender};
pub use self::settings::{TransportSettings, list_peer_addresses, list_refused_nodes};

/// Device sockets have the tokens below these.
const DEVICE_LISTENER_TOKEN: Token = Token(MAX_SOCKET_COUNT);
const PEER_LISTENER_TOKEN: Token = Token(MAX_SOCKET_COUNT + 1);
const FIRST_PEER_TOKEN: Token = Token(MAX_SOCKET_COUNT + 2);

/// The sockets that the node's thread drives. One round is [`Self::receive`], commands for `devices` and `peers`, and
/// [`Self::flush`].
pub struct Transport {
    pub poller: Poller,
    pub devices: Devices,
    pub peers: PeerDriver,
    counters: SharedCounters,
    cpu_meter: CpuMeter,
}

/// The input of one round.
#[derive(Default)]
pub struct TransportEvents {
    pub peers: PeerEvents,
    pub devices: DeviceEvents,
}

impl Transport {
    pub fn new(
        settings: TransportSettings,
        device_listener: TcpListener,
        peer_listener: TcpListener,
    ) -> io::Result<Self> {
        let poller = Poller::new(settings.max_flush_interval)?;
        let counters = settings.peers.counters.clone();
        let devices = Devices::new(device_listener, settings.devices, settings.max_flush_interval, &poller)?;
        let peers = Peers::new(peer_listener, settings.peers, &poller)?;
        let peers = PeerDriver::new(peers, settings.peer_thread_count > 0, &poller)?;
        Ok(Self { poller, devices, peers, counters, cpu_meter: CpuMeter::default() })
    }

    pub fn load_counters(&self) -> TransportCounters {
        self.counters.load()
    }

    /// Lets input wait until `deadline`, unless it is from a persistent peer. Call it before [`Self::flush`].
    pub fn set_input_deadline(&mut self, deadline: Instant) {
        self.poller.input_deadline = deadline;
        self.devices.set_input_deadline(deadline);
        self.peers.set_input_deadline(deadline);
    }

    /// Returns the time until which [`Self::receive`] with `deadline` lets input accumulate.
    pub fn end_round(&mut self, deadline: Option<Instant>) -> Instant {
        let now = Instant::now();
        self.cpu_meter.poll_share(now).into_iter().for_each(|share| self.peers.record_busy_share(share));
        self.poller.end_round(self.find_deadline(deadline), now)
    }

    /// Waits for input, for a message on one of the poller's channels or until `deadline`, and appends to `events`.
    /// Returns when the wait ended.
    pub fn receive(&mut self, deadline: Option<Instant>, events: &mut TransportEvents) -> io::Result<Instant> {
        let now = self.poller.wait(self.find_deadline(deadline))?;
        self.counters.round_count.add(1);
        self.poller.events().for_each(|event| self.devices.prefetch_connection(event));
        for event in self.poller.events() {
            if event.token() < PEER_LISTENER_TOKEN {
                self.devices.record_event(event, now);
            } else {
                self.peers.record_event(event, now);
            }
        }
        self.peers.read(now, &mut events.peers);
        self.devices.read(now, &mut events.devices);
        Ok(now)
    }

    /// Writes the round's output: first to the peers, which then work while this node writes to its devices.
    pub fn flush(&mut self) {
        self.peers.flush();
        self.devices.flush();
    }

    fn find_deadline(&self, deadline: Option<Instant>) -> Option<Instant> {
        find_earliest([deadline, self.devices.deadline(), self.peers.deadline()])
    }
}
