//! Threads that write pages of files while their writers prepare the next ones. Direct I/O would leave the disk idle meanwhile.

use std::sync::{Arc, mpsc};

use parking_lot::Mutex;

use crate::aligned_buffer::AlignedBuffer;
use crate::error::{Result, StorageError};
use crate::file_system::File;

/// A checkpoint or several snapshots write beside one merge.
const THREAD_COUNT: usize = 2;

type Task = Box<dyn FnOnce() + Send>;

/// Its threads end when it is dropped.
pub(super) struct WritePool(mpsc::Sender<Task>);

/// Dropping it waits for the write, so that no file changes after the data directory is unlocked.
pub(super) struct PendingWrite(Option<mpsc::Receiver<(AlignedBuffer, Result<()>)>>);

impl WritePool {
    pub fn spawn() -> Result<Self> {
        let (sender, receiver) = mpsc::channel::<Task>();
        let receiver = Arc::new(Mutex::new(receiver));
        for _ in 0..THREAD_COUNT {
            let receiver = Arc::clone(&receiver);
            let run_tasks = move || std::iter::from_fn(|| receiver.lock().recv().ok()).for_each(|task| task());
            let thread = std::thread::Builder::new().name("store-file".to_owned()).spawn(run_tasks);
            thread.map_err(|error| StorageError::io("spawn the thread", "store-file", error))?;
        }
        Ok(Self(sender))
    }

    pub fn start_write(&self, file: Arc<dyn File>, offset: u64, pages: AlignedBuffer) -> PendingWrite {
        let (sender, receiver) = mpsc::channel();
        let write = move || {
            let result = file.write_direct(offset, pages.as_slice());
            drop(file);
            _ = sender.send((pages, result));
        };
        self.0.send(Box::new(write)).expect("the pool's threads outlive it");
        PendingWrite(Some(receiver))
    }
}

impl PendingWrite {
    /// Returns the pages, and the result of their write.
    pub fn wait(mut self) -> (AlignedBuffer, Result<()>) {
        self.0.take().and_then(|receiver| receiver.recv().ok()).expect("the pool runs every write")
    }
}

impl Drop for PendingWrite {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|receiver| _ = receiver.recv());
    }
}
