//! Where a store is, and its key.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use zeroize::Zeroizing;

use crate::{Error, Result};

/// A device's directory and how to open it. A path converts to the options of a store that is not encrypted.
///
/// ```
/// # use ruvo_client::{StoreKey, StoreOptions};
/// let key = StoreKey::generate(); // Keep `key.to_bytes()` in the platform's key store.
/// let options = StoreOptions::new("laptop").with_key(key);
/// ```
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct StoreOptions {
    /// The device's directory.
    pub directory: PathBuf,
    /// Encrypts a new store. An existing one must be opened with the key of its creation, or without one if it had none.
    pub key: Option<StoreKey>,
    /// Whether an idle client holds only the locks that iOS allows a suspended app in a shared container, and a new
    /// encrypted store gets the plaintext header by which iOS recognizes them. Any client opens a store of either kind.
    ///
    /// It is true by default only on iOS and its relatives. Elsewhere it gains nothing, and its lock is lost when the
    /// process closes any handle of `lock.sqlite`. See `journal/phones.md`.
    pub is_suspendable: bool,
}

impl StoreOptions {
    /// Returns the options of a store that is not encrypted.
    pub fn new(directory: impl AsRef<Path>) -> Self {
        let is_suspendable = cfg!(all(target_vendor = "apple", not(target_os = "macos")));
        Self { directory: directory.as_ref().to_owned(), key: None, is_suspendable }
    }

    /// Sets the key.
    #[must_use]
    pub fn with_key(self, key: impl Into<Option<StoreKey>>) -> Self {
        Self { key: key.into(), ..self }
    }

    /// Sets [`Self::is_suspendable`].
    #[must_use]
    pub fn with_suspendable(self, is_suspendable: bool) -> Self {
        Self { is_suspendable, ..self }
    }
}

impl<P: AsRef<Path>> From<P> for StoreOptions {
    fn from(directory: P) -> Self {
        Self::new(directory)
    }
}

impl From<&Self> for StoreOptions {
    fn from(options: &Self) -> Self {
        options.clone()
    }
}

/// 32 random bytes that encrypt a store. It parses from 64 hexadecimal digits. A password needs a password hash first.
#[derive(Clone)]
pub struct StoreKey(Zeroizing<[u8; 32]>);

impl StoreKey {
    /// Returns a new random key.
    pub fn generate() -> Self {
        crate::process::reseed_after_fork();
        Self(Zeroizing::new(rand::random()))
    }

    /// Returns the key's bytes.
    pub fn to_bytes(&self) -> [u8; 32] {
        *self.0
    }

    /// Returns the form in which SQLCipher takes a key that needs no derivation.
    pub(super) fn to_blob_literal(&self) -> Zeroizing<[u8; 67]> {
        let mut literal = Zeroizing::new([b'\''; 67]);
        literal[0] = b'x';
        hex::encode_to_slice(&self.0[..], &mut literal[2..66]).expect("32 bytes are 64 digits");
        literal
    }
}

impl TryFrom<&[u8]> for StoreKey {
    type Error = Error;

    fn try_from(bytes: &[u8]) -> Result<Self> {
        bytes.try_into().map(|bytes| Self(Zeroizing::new(bytes))).map_err(|_| Error::InvalidStoreKey)
    }
}

impl FromStr for StoreKey {
    type Err = Error;

    /// Ignores a byte order mark and surrounding white space.
    fn from_str(text: &str) -> Result<Self> {
        let mut key = Self(Zeroizing::default());
        let digits = text.trim_start_matches('\u{feff}').trim();
        hex::decode_to_slice(digits, &mut key.0[..]).map_err(|_| Error::InvalidStoreKey)?;
        Ok(key)
    }
}

impl fmt::Debug for StoreKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StoreKey(..)")
    }
}
