//! One HTTP request to the gateway.

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use reqwest::header::{CONTENT_TYPE, DATE, RETRY_AFTER};
use reqwest::{Certificate, Client, Response, StatusCode, Url};
use ruvo_protocol::Now;
use serde::{Deserialize, Serialize};

use crate::config::read_setting_file;
use crate::queue::Entry;
use crate::signature::Signer;
use crate::{Priority, PushConfig, StartError};

/// The size of a response that is parsed, per byte of its request. JSON may escape one byte with six.
const RESPONSE_SIZE_FACTOR: usize = 8;

pub struct Webhook {
    client: Client,
    url: Url,
    signer: Signer,
}

/// What the gateway did with a batch.
pub enum Outcome {
    Accepted {
        invalid_tokens: HashSet<String>,
    },
    /// The same body cannot succeed.
    Rejected(StatusCode),
    Failed {
        reason: String,
        retry_after: Option<Duration>,
    },
}

#[derive(Serialize)]
struct RequestBody<'a> {
    wake_ups: Vec<RequestItem<'a>>,
}

#[derive(Serialize)]
struct RequestItem<'a> {
    token: &'a str,
    priority: Priority,
    collapse_id: Option<String>,
    sequence: u64,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_call: bool,
}

#[derive(Deserialize)]
struct ResponseBody {
    invalid_tokens: HashSet<String>,
}

impl Webhook {
    pub fn new(config: &PushConfig) -> Result<Self, StartError> {
        config.validate_limits()?;
        let url = Url::parse(&config.url).map_err(|error| StartError::build_invalid_setting("url", error))?;
        if !matches!(url.scheme(), "http" | "https") {
            return Err(StartError::build_invalid_setting("url", "expected the scheme https or http"));
        }
        let signer = Signer::parse(&read_setting_file("secret_file", &config.secret_file)?)?;
        // Tokens go only to the configured host.
        let mut builder = Client::builder()
            .redirect(reqwest::redirect::Policy::none())
            .no_proxy()
            .timeout(config.request_timeout)
            .user_agent(concat!("ruvo/", env!("CARGO_PKG_VERSION")));
        if let Some(path) = &config.ca_certificate {
            let text = read_setting_file("ca_certificate", path)?.replace('\u{feff}', "");
            let certificates = Certificate::from_pem_bundle(text.as_bytes());
            let certificates = certificates.ok().filter(|certificates| !certificates.is_empty());
            let build_error = || StartError::build_invalid_setting("ca_certificate", "expected certificates in PEM");
            builder = builder.tls_certs_only(certificates.ok_or_else(build_error)?);
        } else if url.scheme() == "http" {
            // The system may have no certificate store.
            builder = builder.tls_certs_only([]);
        }
        Ok(Self { client: builder.build().map_err(StartError::HttpClient)?, url, signer })
    }

    pub async fn post_batch(&self, batch: &[Entry]) -> Outcome {
        let body = encode_batch(batch);
        let max_response_bytes = body.len() * RESPONSE_SIZE_FACTOR;
        let request_id = format!("msg_{}", hex::encode(rand::random::<[u8; 16]>()));
        let unix_time_s = Now::read_system_clocks().wall_time_ms / 1_000;
        let request = (self.client.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-signature", self.signer.sign_request(&request_id, unix_time_s, &body))
            .header("webhook-id", request_id)
            .header("webhook-timestamp", unix_time_s);
        let response = match request.body(body).send().await {
            Ok(response) => response,
            // The URL may contain a credential.
            Err(error) => {
                let reason = format!("{:#}", anyhow::Error::new(error.without_url()));
                return Outcome::Failed { reason, retry_after: None };
            }
        };
        match response.status() {
            status if status.is_success() => Outcome::Accepted {
                invalid_tokens: read_invalid_tokens(response, max_response_bytes).await.unwrap_or_default(),
            },
            status @ (StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE | StatusCode::UNPROCESSABLE_ENTITY) => {
                Outcome::Rejected(status)
            }
            status => Outcome::Failed { reason: format!("status {status}"), retry_after: parse_retry_after(&response) },
        }
    }
}

fn encode_batch(batch: &[Entry]) -> Vec<u8> {
    let items = batch.iter().map(|Entry { wake_up, call_deadline, .. }| RequestItem {
        token: wake_up.token.as_str(),
        priority: wake_up.priority,
        collapse_id: wake_up.collapse_id.map(|id| format!("{id:016x}")),
        sequence: wake_up.sequence,
        is_call: call_deadline.is_some(),
    });
    serde_json::to_vec(&RequestBody { wake_ups: items.collect() }).expect("the body has only strings and integers")
}

/// Returns `None` for a body that is incomplete, longer than `max_bytes` or of another format.
async fn read_invalid_tokens(mut response: Response, max_bytes: usize) -> Option<HashSet<String>> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.ok()? {
        if body.len() + chunk.len() > max_bytes {
            return None;
        }
        body.extend_from_slice(&chunk);
    }
    Some(serde_json::from_slice::<ResponseBody>(&body).ok()?.invalid_tokens)
}

/// Accepts seconds or a date. A date is compared with the gateway's own, so that the two clocks need not agree.
fn parse_retry_after(response: &Response) -> Option<Duration> {
    let get_header = |name| response.headers().get(name)?.to_str().ok();
    let parse_date = |name| httpdate::parse_http_date(get_header(name)?).ok();
    let delay = get_header(RETRY_AFTER)?.parse().ok().map(Duration::from_secs);
    delay.or_else(|| parse_date(RETRY_AFTER)?.duration_since(parse_date(DATE).unwrap_or_else(SystemTime::now)).ok())
}
