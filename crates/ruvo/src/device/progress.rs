//! A progress bar on standard error. It appears only in a terminal, and only for work that takes a while.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};
use ruvo_client::{Client, Identity, SyncProgress};

const UPDATE_INTERVAL: Duration = Duration::from_millis(200);
const BAR_TEMPLATE: &str = "{msg} {wide_bar} {human_pos}/{human_len} ({elapsed})";
const TRANSFER_TEMPLATE: &str = "{msg} {wide_bar} {bytes}/{total_bytes} ({elapsed})";
const SPINNER_TEMPLATE: &str = "{msg} {spinner} {human_pos} operations applied ({elapsed})";

static DISPLAY: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);

/// Runs `call`, and shows what the connection of `client` is doing meanwhile.
pub fn show_progress<T>(client: &Client, call: impl FnOnce() -> T) -> T {
    let (sender, completion) = channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let (bar, mut max_pending_count) = (DISPLAY.add(ProgressBar::no_length()), 0);
            while completion.recv_timeout(UPDATE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let progress = client.get_sync_progress();
                max_pending_count = progress.pending_count.max(max_pending_count);
                update_bar(&bar, progress, max_pending_count);
            }
            bar.finish_and_clear();
        });
        let _sender = sender;
        call()
    })
}

/// The bar of the file that is being transferred.
pub struct TransferBar {
    bar: ProgressBar,
    /// A resumed download reports its first chunks again.
    max_transferred_bytes: HashMap<Identity, u64>,
}

impl TransferBar {
    pub fn new(label: &'static str) -> Self {
        let style = ProgressStyle::with_template(TRANSFER_TEMPLATE).expect("the template is valid");
        let bar = ProgressBar::no_length().with_style(style).with_message(label).with_finish(ProgressFinish::AndClear);
        Self { bar: DISPLAY.add(bar), max_transferred_bytes: HashMap::new() }
    }

    /// Returns whether the file of `message` has got further than before.
    pub fn advance(&mut self, message: Identity, transferred_bytes: u64, size_bytes: u64) -> bool {
        let max_bytes = self.max_transferred_bytes.entry(message).or_default();
        let has_advanced = transferred_bytes > *max_bytes;
        if has_advanced {
            *max_bytes = transferred_bytes;
            self.bar.set_length(size_bytes);
            self.bar.set_position(transferred_bytes);
        }
        has_advanced
    }
}

/// Prints a line on standard error, above the bar if there is one.
pub fn print_notice(text: &str) {
    DISPLAY.suspend(|| eprintln!("{text}"));
}

fn update_bar(bar: &ProgressBar, progress: SyncProgress, max_pending_count: u64) {
    let (template, message, position, length) = if progress.downloaded_count < progress.backlog_count {
        (BAR_TEMPLATE, "Downloading", progress.downloaded_count, progress.backlog_count)
    } else if progress.copied_count < progress.history_count {
        (BAR_TEMPLATE, "Copying the history", progress.copied_count, progress.history_count)
    } else if progress.pending_count > 0 {
        (BAR_TEMPLATE, "Uploading", max_pending_count - progress.pending_count, max_pending_count)
    } else {
        (SPINNER_TEMPLATE, "Syncing", progress.applied_count, 0)
    };
    bar.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
    bar.update(|state| {
        state.set_len(length);
        state.set_pos(position);
    });
    bar.set_message(message);
}
