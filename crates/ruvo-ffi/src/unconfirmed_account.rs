//! Tracks the clients of `create_account` that the app has not used yet. Kotlin's `withTimeout` can discard one after the
//! call has returned, and it then locks its directory until the garbage collector drops it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::client::Client;

static NEW_CLIENTS: Mutex<Vec<(PathBuf, Weak<Client>)>> = Mutex::new(Vec::new());

pub fn register_new_client(directory: &Path, client: &Arc<Client>) {
    let Ok(directory) = directory.canonicalize() else { return };
    let mut clients = NEW_CLIENTS.lock();
    clients.retain(|(_, client)| client.strong_count() > 0);
    clients.push((directory, Arc::downgrade(client)));
}

/// Closes the new client of `directory` if it was never used, and leaves its recovery key in the store.
pub fn close_unused_client(directory: &Path) {
    let Ok(directory) = directory.canonicalize() else { return };
    let clients: Vec<_> = NEW_CLIENTS.lock().extract_if(.., |(path, _)| *path == directory).collect();
    clients.iter().filter_map(|(_, client)| client.upgrade()).for_each(|client| client.close_if_unconfirmed());
}
