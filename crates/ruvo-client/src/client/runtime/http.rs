//! HTTP on an operating system.

use std::error::Error;
use std::sync::OnceLock;
use std::time::Duration;

use reqwest::header::ETAG;
use reqwest::{Certificate, Method};
use ruvo_protocol::wire::ObjectMethod;

use super::platform::{get_thread_executor, run_on_transfer_thread};
use super::{HttpRequest, HttpResponse};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// A pool of connections that trusts Mozilla's certificate authorities and the cluster's. Like the connection to the relay,
/// it uses no proxy. The system's authorities would need a call through JNI on Android.
pub(in crate::client) struct HttpClient {
    ca_certificate: String,
    /// Most connections never transfer a file.
    client: OnceLock<Result<reqwest::Client, String>>,
}

impl HttpClient {
    pub fn new(ca_certificate: &str) -> Self {
        Self { ca_certificate: ca_certificate.to_owned(), client: OnceLock::new() }
    }

    /// Returns the response, or why there is none. Dropping the future ends the request.
    pub async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, String> {
        if let Some(response) = get_thread_executor().map(|executor| executor.send_http_request(request.clone())) {
            return response.await;
        }
        let client = self.client.get_or_init(|| self.build_client().map_err(describe_error)).clone()?;
        run_on_transfer_thread(exchange(client, request)).await.map_err(describe_error)
    }

    fn build_client(&self) -> reqwest::Result<reqwest::Client> {
        let public_roots = webpki_root_certs::TLS_SERVER_ROOT_CERTS.iter().map(|root| Certificate::from_der(root));
        let mut roots = public_roots.collect::<Result<Vec<_>, _>>()?;
        roots.extend(Certificate::from_pem_bundle(self.ca_certificate.as_bytes())?);
        let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        builder.tls_certs_only(roots).connect_timeout(CONNECT_TIMEOUT).build()
    }
}

async fn exchange(client: reqwest::Client, request: HttpRequest) -> reqwest::Result<HttpResponse> {
    let HttpRequest { method, url, body, max_response_bytes } = request;
    let request = match method {
        ObjectMethod::Get => client.request(Method::GET, url),
        ObjectMethod::Head => client.request(Method::HEAD, url),
        ObjectMethod::Put => client.request(Method::PUT, url).body(body),
        ObjectMethod::Delete => client.request(Method::DELETE, url),
    };
    let mut response = request.send().await?;
    let mut body = Vec::with_capacity(response.content_length().unwrap_or(0).min(max_response_bytes as u64) as usize);
    while body.len() < max_response_bytes
        && let Some(part) = response.chunk().await?
    {
        body.extend_from_slice(&part[..part.len().min(max_response_bytes - body.len())]);
    }
    let etag = response.headers().get(ETAG).and_then(|etag| etag.to_str().ok()).map(str::to_owned);
    Ok(HttpResponse { status: response.status().as_u16(), body, etag })
}

/// Names the store and the innermost cause. The rest of the URL is a credential.
fn describe_error(error: reqwest::Error) -> String {
    let origin = error.url().map(|url| format!("{}: ", url.origin().ascii_serialization())).unwrap_or_default();
    let error = error.without_url();
    let cause = std::iter::successors(Some(&error as &dyn Error), |&error| error.source()).last().unwrap_or(&error);
    format!("{origin}{cause}")
}
