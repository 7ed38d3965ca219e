//! Writes standard output on a thread of its own, so that a reader that waits for the device cannot block its owner.

use std::io::{self, ErrorKind, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Sender, channel};
use std::thread::JoinHandle;

/// The size of the unwritten lines from which the queue counts as full.
const MAX_QUEUED_BYTES: usize = 1 << 20;

pub struct LineWriter {
    sender: Sender<String>,
    queued_bytes: Arc<AtomicUsize>,
    thread: JoinHandle<io::Result<()>>,
}

impl LineWriter {
    pub fn start() -> io::Result<Self> {
        let ((sender, lines), queued_bytes) = (channel::<String>(), Arc::<AtomicUsize>::default());
        let thread_queued_bytes = Arc::clone(&queued_bytes);
        let thread = std::thread::Builder::new().spawn(move || {
            lines.into_iter().try_for_each(|line| {
                writeln!(io::stdout(), "{line}")?;
                thread_queued_bytes.fetch_sub(line.len(), Ordering::Relaxed);
                Ok(())
            })
        })?;
        Ok(Self { sender, queued_bytes, thread })
    }

    /// Never blocks, even if the queue is full.
    pub fn queue_line(&self, line: String) {
        self.queued_bytes.fetch_add(line.len(), Ordering::Relaxed);
        // `finish` reports why the thread has ended.
        let _ = self.sender.send(line);
    }

    pub fn is_full(&self) -> bool {
        !self.has_failed() && self.queued_bytes.load(Ordering::Relaxed) >= MAX_QUEUED_BYTES
    }

    pub fn has_failed(&self) -> bool {
        self.thread.is_finished()
    }

    /// Waits until all lines are written. A reader that needs no more of them, such as `head`, is no error.
    pub fn finish(self) -> io::Result<()> {
        drop(self.sender);
        match self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            result => result,
        }
    }
}
