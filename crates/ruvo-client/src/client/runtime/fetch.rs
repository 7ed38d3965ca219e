//! HTTP in a browser.

use js_sys::{Array, Promise, Uint8Array};
use ruvo_protocol::wire::ObjectMethod;
use send_wrapper::SendWrapper;
use wasm_bindgen::prelude::wasm_bindgen;
use wasm_bindgen_futures::JsFuture;

use super::{HttpRequest, HttpResponse};

#[wasm_bindgen(inline_js = r#"
    export class Exchange {
        #controller = new AbortController();
        async send(method, url, body, maxLength) {
            const { signal } = this.#controller;
            try {
                const options = { cache: "no-store", credentials: "omit", redirect: "error", referrerPolicy: "no-referrer" };
                // Chromium uploads a Blob faster than an array: five times, with its developer tools attached.
                const response = await fetch(url, { method, body: body && new Blob([body]), signal, ...options });
                const [reader, bytes] = [response.body?.getReader(), new Uint8Array(maxLength)];
                let length = 0;
                for (let part; length < maxLength && (part = (await reader?.read())?.value); length += part.length) {
                    part = part.subarray(0, maxLength - length);
                    bytes.set(part, length);
                }
                return [response.status, bytes.subarray(0, length), response.headers.get("etag")];
            } catch (error) {
                const hint = "the store may be unreachable, or CORS or the page's Content-Security-Policy may forbid it";
                throw `${url.split("/", 3).join("/")}: ${error.message}; ${hint}`;
            }
        }
        abort() {
            this.#controller.abort();
        }
    }
"#)]
extern "C" {
    type Exchange;

    #[wasm_bindgen(constructor)]
    fn new() -> Exchange;
    /// Resolves to the status, the body and the `ETag`, or rejects with a text.
    #[wasm_bindgen(method)]
    fn send(this: &Exchange, method: &str, url: &str, body: Option<Uint8Array>, max_length: usize) -> Promise;
    #[wasm_bindgen(method)]
    fn abort(this: &Exchange);
}

struct AbortGuard(Exchange);

impl Drop for AbortGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// The browser has the connections and the certificate authorities.
pub(in crate::client) struct HttpClient;

impl HttpClient {
    pub fn new(_ca_certificate: &str) -> Self {
        Self
    }

    /// Returns the response, or why there is none. Dropping the future ends the request.
    pub async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, String> {
        SendWrapper::new(async move {
            let (method, body) = match request.method {
                ObjectMethod::Get => ("GET", None),
                ObjectMethod::Head => ("HEAD", None),
                ObjectMethod::Put => ("PUT", Some(request.body[..].into())),
                ObjectMethod::Delete => ("DELETE", None),
            };
            let exchange = AbortGuard(Exchange::new());
            let response =
                JsFuture::from(exchange.0.send(method, &request.url, body, request.max_response_bytes)).await;
            let fields = Array::from(&response.map_err(|reason| reason.as_string().unwrap_or_default())?);
            let status = fields.get(0).as_f64().unwrap_or_default() as u16;
            Ok(HttpResponse { status, body: Uint8Array::new(&fields.get(1)).to_vec(), etag: fields.get(2).as_string() })
        })
        .await
    }
}
