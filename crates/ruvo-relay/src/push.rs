//! Connects the node's wake-ups to the push dispatcher.

use std::num::NonZeroU64;

use ruvo_protocol::wire::PushPriority;
use ruvo_push::{Dispatcher, Priority, PushConfig, StartError};

use crate::event_loop::ControlMessage;
use crate::transport::WakingSender;

pub fn start_dispatcher(
    config: &PushConfig,
    control_sender: WakingSender<ControlMessage>,
) -> Result<Dispatcher, StartError> {
    Dispatcher::start(config, move |device, token| {
        control_sender.send(ControlMessage::InvalidPushToken(device, token.as_str().to_owned()));
    })
}

pub fn submit_wake_up(dispatcher: &Dispatcher, wake_up: &ruvo_node::WakeUp) {
    let Ok(token) = wake_up.token.parse() else { return };
    dispatcher.submit(ruvo_push::WakeUp {
        device: wake_up.device,
        token,
        priority: if wake_up.priority == PushPriority::High { Priority::High } else { Priority::Normal },
        collapse_id: NonZeroU64::new(wake_up.collapse_id),
        epoch: wake_up.epoch,
        sequence: wake_up.sequence,
    });
}
