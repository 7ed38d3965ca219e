//! The devices' side of the mock push service: priorities, tokens and delayed wake-ups.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{BufReader, Read};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use ruvo_protocol::wire::{PushPriority, SetPushToken, request};

use super::event_loop::Worker;
use crate::schedule::{Audience, Operation};
use crate::workload::PushSpec;

/// A generator's connection to the service.
pub struct PushReceiver {
    local_port: u16,
    /// Each wake-up's time of arrival and the index of its device.
    arrivals: Receiver<(Instant, usize)>,
    /// The same with the time at which the device gets it.
    delayed_wake_ups: BinaryHeap<Reverse<(Instant, usize)>>,
}

impl PushReceiver {
    pub fn connect(address: SocketAddr) -> std::io::Result<Self> {
        let socket = TcpStream::connect(address)?;
        let (local_port, (sender, arrivals)) = (socket.local_addr()?.port(), mpsc::channel());
        std::thread::Builder::new().name("push-receiver".to_owned()).spawn(move || {
            let (mut reader, mut index) = (BufReader::new(socket), [0; 4]);
            while reader.read_exact(&mut index).is_ok()
                && sender.send((Instant::now(), u32::from_be_bytes(index) as usize)).is_ok()
            {}
        })?;
        Ok(Self { local_port, arrivals, delayed_wake_ups: BinaryHeap::new() })
    }
}

/// Returns the priority that the SDK would give `operation` for one recipient account.
pub fn select_push_priority(spec: Option<&PushSpec>, operation: Operation, is_own_account: bool) -> PushPriority {
    match spec {
        None => PushPriority::None,
        Some(_) if matches!(operation.audience, Audience::Device(_)) => PushPriority::None,
        Some(spec) if operation.audience == Audience::OwnAccount && !spec.wakes_for_read_markers => PushPriority::None,
        Some(_) if is_own_account || operation.kind.is_revision() => PushPriority::Normal,
        Some(_) => PushPriority::High,
    }
}

impl Worker<'_> {
    /// Registers a token for the device at `index`, if it is an online phone and has not done so.
    pub fn register_push_token(&mut self, index: usize) {
        let device = &mut self.devices[index];
        if let Some(receiver) = &self.push_receiver
            && self.workload.is_phone(device.number)
            && device.online_from_us.is_some()
            && device.push_token_request_id.is_none()
        {
            let token = format!("{}:{index}", receiver.local_port);
            let request_id = device.session.send_request(request::Kind::SetPushToken(SetPushToken { token }));
            device.push_token_request_id = Some(request_id);
        }
    }

    /// Makes the devices whose wake-ups are due at `now` probe their connections. Offline devices stay offline.
    pub fn deliver_wake_ups(&mut self, now: Instant) -> anyhow::Result<()> {
        let (Some(receiver), Some(spec)) = (&mut self.push_receiver, &self.workload.push) else { return Ok(()) };
        for (arrived_at, index) in receiver.arrivals.try_iter() {
            let delay = Duration::from_millis(spec.delay_ms.sample_value(&mut rand::rng()).into());
            receiver.delayed_wake_ups.push(Reverse((arrived_at + delay, index)));
        }
        while let Some(PushReceiver { delayed_wake_ups, .. }) = &mut self.push_receiver
            && let Some(&Reverse((_, index))) = delayed_wake_ups.peek().filter(|wake_up| wake_up.0.0 <= now)
        {
            delayed_wake_ups.pop();
            self.devices[index].session.probe_connection(now);
            self.drive_session(index, Instant::now())?;
        }
        Ok(())
    }
}
