//! Attachment files in OPFS. The worker implements the calls, and runs them in order.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use js_sys::{Promise, Uint8Array};
use send_wrapper::SendWrapper;
use wasm_bindgen::prelude::{JsValue, wasm_bindgen};
use wasm_bindgen_futures::JsFuture;

use crate::store::files::convert_exception;

#[wasm_bindgen]
extern "C" {
    /// The class of that name in `bindings/web`.
    #[wasm_bindgen(typescript_type = "object")]
    pub type AttachmentDirectory;

    #[wasm_bindgen(method, js_name = readRange)]
    fn read_range(this: &AttachmentDirectory, name: &str, offset: f64, length: usize) -> Promise;
    #[wasm_bindgen(method, js_name = writeRange)]
    fn write_range(this: &AttachmentDirectory, name: &str, offset: f64, bytes: Uint8Array) -> Promise;
    #[wasm_bindgen(method, js_name = syncFile)]
    fn sync_file(this: &AttachmentDirectory, name: &str) -> Promise;
    #[wasm_bindgen(method, js_name = retainFiles)]
    fn retain_files(this: &AttachmentDirectory, prefix: &str, retained_names: Vec<String>);
}

thread_local! {
    static DIRECTORY: OnceCell<AttachmentDirectory> = const { OnceCell::new() };
}

/// Sets the directory of the worker's store. Only the first call has an effect.
pub fn set_attachment_directory(directory: AttachmentDirectory) {
    DIRECTORY.with(|slot| drop(slot.set(directory)));
}

pub async fn read_range(path: PathBuf, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
    let bytes = access_file(&path, |directory, name| directory.read_range(name, offset as f64, length)).await?;
    Ok((!bytes.is_undefined()).then(|| Uint8Array::new(&bytes).to_vec()))
}

pub async fn write_range(path: PathBuf, offset: u64, bytes: Bytes) -> io::Result<()> {
    access_file(&path, |directory, name| directory.write_range(name, offset as f64, bytes[..].into())).await.map(drop)
}

pub async fn sync_file(path: PathBuf) -> io::Result<()> {
    access_file(&path, AttachmentDirectory::sync_file).await.map(drop)
}

/// Starts to remove the files whose names start with `prefix`, apart from `retained_names`.
pub fn retain_files(_directory: &Path, prefix: &str, retained_names: BTreeSet<String>) -> io::Result<()> {
    access_directory(|directory| directory.retain_files(prefix, Vec::from_iter(retained_names)))
}

async fn access_file(path: &Path, call: impl FnOnce(&AttachmentDirectory, &str) -> Promise) -> io::Result<JsValue> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let result = access_directory(|directory| SendWrapper::new(JsFuture::from(call(directory, &name))))?;
    result.await.map_err(convert_exception)
}

fn access_directory<T>(call: impl FnOnce(&AttachmentDirectory) -> T) -> io::Result<T> {
    DIRECTORY.with(|directory| directory.get().map(call).ok_or(io::ErrorKind::NotFound.into()))
}
