//! Turns a panic into the failure of its seed. A release build cannot unwind, and would otherwise lose the whole scan.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::mpsc::{Sender, channel};

use ruvo_simulator::Outcome;

thread_local! {
    /// `None` on a thread that runs no seed.
    static OUTCOME_SENDER: Cell<Option<Sender<Outcome>>> = const { Cell::new(None) };
}

/// Makes the thread of a seed report its panic and then block until the process ends.
pub fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        print_panic(info);
        if let Some(sender) = OUTCOME_SENDER.take() {
            let message = format!("panic: {}", info.payload_as_str().unwrap_or_default());
            let _ = sender.send((Err(message), 0, BTreeMap::from([("violations.panic".to_owned(), 1)])));
            loop {
                std::thread::park();
            }
        }
    }));
}

/// Returns the outcome of `simulate`, which runs on a new thread.
pub fn run_on_new_thread(seed: u64, simulate: impl FnOnce() -> Outcome + Send + 'static) -> Outcome {
    let (sender, receiver) = channel();
    let thread = std::thread::Builder::new().name(format!("seed {seed}")).spawn(move || {
        OUTCOME_SENDER.set(Some(sender.clone()));
        let _ = sender.send(simulate());
    });
    thread.expect("a thread can be started");
    receiver.recv().expect("the thread sends an outcome")
}
