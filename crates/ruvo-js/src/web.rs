//! The WebAssembly module. One worker serves one directory, with a host for each client of any tab.

use std::rc::Rc;

use ruvo_client::runtime;
use sqlite_wasm_vfs::sahpool::{OpfsSAHPoolCfgBuilder, install};
use wasm_bindgen::prelude::*;
use web_sys::FileSystemSyncAccessHandle;

use crate::host::{Host, Response};

#[wasm_bindgen(start)]
fn initialize_module() {
    console_error_panic_hook::set_once();
}

/// Returns the compiled module, which other workers can instantiate.
#[wasm_bindgen(js_name = getModule, unchecked_return_type = "WebAssembly.Module")]
pub fn get_module() -> JsValue {
    wasm_bindgen::module()
}

/// See [`runtime::set_decryption_pool`].
#[wasm_bindgen(js_name = setDecryptionPool)]
pub fn set_decryption_pool(
    #[wasm_bindgen(unchecked_param_type = "(request: Uint8Array) => Promise<Uint8Array>")] decrypt: js_sys::Function,
) {
    runtime::set_decryption_pool(decrypt);
}

/// See [`runtime::decrypt_request`].
#[wasm_bindgen(js_name = decryptRequest)]
pub fn decrypt_request(request: Vec<u8>) -> Vec<u8> {
    runtime::decrypt_request(request)
}

/// Makes the directory `pool_path` of OPFS hold the database and its log, and the two handles the payload files.
#[wasm_bindgen(js_name = mountStore)]
pub async fn mount_store(
    pool_path: String,
    headers: FileSystemSyncAccessHandle,
    contents: FileSystemSyncAccessHandle,
    attachments: ruvo_client::store::AttachmentDirectory,
) -> Result<(), JsError> {
    ruvo_client::store::set_payload_handles(headers, contents);
    ruvo_client::store::set_attachment_directory(attachments);
    install::<sqlite_wasm_rs::WasmOsCallback>(&OpfsSAHPoolCfgBuilder::new().directory(&pool_path).build(), true)
        .await?;
    Ok(())
}

/// See [`Host`].
#[wasm_bindgen(js_name = Host)]
pub struct WorkerHost(Rc<Host>);

#[wasm_bindgen(js_class = Host)]
impl WorkerHost {
    #[wasm_bindgen(constructor)]
    pub fn new() -> Self {
        Self(Rc::default())
    }

    /// See [`Host::execute_call`].
    #[wasm_bindgen(js_name = executeCall, unchecked_return_type = "Promise<string | Uint8Array<ArrayBuffer>>")]
    pub fn execute_call(&self, call_id: u32, request: String, part: Option<Vec<u8>>) -> js_sys::Promise {
        let call = self.0.execute_call(call_id, request, part.unwrap_or_default().into());
        wasm_bindgen_futures::future_to_promise(async move {
            Ok(match call.await {
                Response::Json(json) => json.into(),
                Response::Part(part) => js_sys::Uint8Array::from(&part[..]).into(),
            })
        })
    }

    /// See [`Host::cancel_call`].
    #[wasm_bindgen(js_name = cancelCall)]
    pub fn cancel_call(&self, call_id: u32) {
        self.0.cancel_call(call_id);
    }
}
