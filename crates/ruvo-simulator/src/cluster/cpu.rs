//! Charges a round virtual time for its work, during which its node handles no input.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ruvo_node::Effect;

use super::Input;
use crate::scheduler::Time;

/// What the relay's work takes on one core, from a profile of the reference workload. A byte from a peer includes
/// storing and applying it.
const ROUND_NS: f64 = 15_000.0;
const SOCKET_READ_NS: f64 = 4_000.0;
const SOCKET_WRITE_NS: f64 = 13_000.0;
const JOB_NS: f64 = 20_000.0;
const PEER_BYTE_NS: f64 = 5.0;
const DEVICE_BYTE_NS: f64 = 2.0;
const HANDSHAKE_NS: f64 = 300_000.0;
const LOGIN_NS: f64 = 100_000.0;

/// What the relay's transport passes on in one round, besides frames from peers.
const MAX_ROUND_READ_COUNT: f64 = 1_024.0;
const MAX_ROUND_HANDSHAKE_NS: f64 = 2_000_000.0;

/// The core of one machine.
#[derive(Clone, Copy, Debug)]
pub struct Cpu {
    /// 1 for a whole core.
    pub speed: f64,
    /// The real operations and devices that a simulated one stands for. It multiplies the work that grows with them, and
    /// not that of rounds, syncs and peer frames, which carry batches.
    pub operation_weight: f64,
    /// The end of the last round.
    pub busy_until: Time,
    /// The sum of the rounds since it was last taken.
    pub busy_time: Duration,
}

impl Cpu {
    pub fn new(speed: f64, operation_weight: f64) -> Self {
        Self { speed, operation_weight, busy_until: Time::ZERO, busy_time: Duration::ZERO }
    }

    /// Removes and returns the inputs of devices for which a round has no time. Each connection keeps its order.
    pub fn take_excess_inputs(&self, inputs: &mut VecDeque<Input>) -> VecDeque<Input> {
        let (mut read_count, mut handshake_ns, mut deferred_ids) = (0.0, 0.0, BTreeSet::new());
        let is_excess = |input: &Input| {
            let (connection_id, is_over_limit) = match *input {
                Input::DeviceConnected(id) => {
                    let is_over_limit = handshake_ns >= MAX_ROUND_HANDSHAKE_NS;
                    handshake_ns += self.operation_weight * HANDSHAKE_NS / self.speed;
                    (id, is_over_limit)
                }
                Input::DeviceFrame(id, _) => {
                    let is_over_limit = read_count >= MAX_ROUND_READ_COUNT;
                    read_count += self.operation_weight;
                    (id, is_over_limit)
                }
                Input::DeviceBlocked(id) | Input::DeviceDrained(id) | Input::DeviceClosed(id) => (id, false),
                _ => return false,
            };
            deferred_ids.extend(is_over_limit.then_some(connection_id));
            deferred_ids.contains(&connection_id)
        };
        let excess_inputs;
        (excess_inputs, *inputs) = std::mem::take(inputs).into_iter().partition(is_excess);
        excess_inputs
    }

    /// Returns how long a round with `inputs` takes before its effects.
    pub fn compute_input_time<'a>(&self, inputs: impl Iterator<Item = &'a Input>) -> Duration {
        let compute_ns = |input: &Input| match input {
            Input::DeviceConnected(_) => self.operation_weight * HANDSHAKE_NS,
            Input::DeviceFrame(_, frame) => {
                self.operation_weight * (SOCKET_READ_NS + DEVICE_BYTE_NS * frame.len() as f64)
            }
            Input::PeerFrame(_, frame) => SOCKET_READ_NS + self.operation_weight * PEER_BYTE_NS * frame.len() as f64,
            _ => 0.0,
        };
        self.convert_ns(ROUND_NS + inputs.map(compute_ns).sum::<f64>())
    }

    /// Returns how long the execution of `effects` takes.
    pub fn compute_effect_time(&self, effects: &[Effect]) -> Duration {
        let compute_ns = |effect: &Effect| match effect {
            Effect::SendToDevice { frame, .. } => {
                self.operation_weight * (SOCKET_WRITE_NS + DEVICE_BYTE_NS * frame.len() as f64)
            }
            Effect::DeviceLoggedIn { .. } => self.operation_weight * LOGIN_NS,
            Effect::SendToPeer { frame, .. } => {
                SOCKET_WRITE_NS + self.operation_weight * PEER_BYTE_NS * frame.len() as f64
            }
            Effect::RunJob(_) => JOB_NS,
            _ => 0.0,
        };
        self.convert_ns(effects.iter().map(compute_ns).sum())
    }

    fn convert_ns(&self, whole_core_ns: f64) -> Duration {
        Duration::from_nanos((whole_core_ns / self.speed) as u64)
    }
}

/// Whether `effect` belongs to the end of a round. The relay starts jobs and writes to peers before it writes to devices.
pub fn is_device_effect(effect: &Effect) -> bool {
    matches!(effect, Effect::SendToDevice { .. } | Effect::DeviceLoggedIn { .. } | Effect::CloseDevice { .. })
}
