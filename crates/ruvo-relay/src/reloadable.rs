//! A shared value that can be replaced while the node runs.

use std::sync::Arc;

use parking_lot::RwLock;

/// Clones share one value. A reader keeps the version that it loaded.
pub struct Reloadable<T: ?Sized>(Arc<RwLock<Arc<T>>>);

impl<T: ?Sized> Reloadable<T> {
    pub fn load(&self) -> Arc<T> {
        self.0.read().clone()
    }

    pub fn store(&self, value: Arc<T>) {
        *self.0.write() = value;
    }
}

impl<T: ?Sized> From<Arc<T>> for Reloadable<T> {
    fn from(value: Arc<T>) -> Self {
        Self(Arc::new(RwLock::new(value)))
    }
}

impl<T: ?Sized> Clone for Reloadable<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}
