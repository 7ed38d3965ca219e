//! Chunks as the objects of an S3 bucket. `rusty-s3` only signs and parses, so it contacts no host of its own accord.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use reqwest::header::DATE;
use reqwest::{Client, RequestBuilder, Url};
use rusty_s3::actions::{DeleteObjectsResponse, ListObjectsV2, ObjectIdentifier};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use ruvo_node::{ChunkGrant, UrlSigner};
use ruvo_protocol::wire::{ObjectKind, ObjectMethod};
use ruvo_protocol::{ChunkName, ClusterId, HashRange};
use serde::Deserialize;

use super::sweep::{ChunkPage, PAGE_LENGTH, SweptStore};
use super::{ObjectStoreError, S3Config};
use crate::ConfigError;
use crate::config::{build_value_error, has_loopback_host};
use crate::reloadable::Reloadable;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Another program may replace temporary credentials in the file.
const CREDENTIALS_INTERVAL: Duration = Duration::from_secs(10);
/// A URL is dated this much earlier, since a store whose clock is behind may refuse one from its future.
const CLOCK_MARGIN: Duration = Duration::from_secs(60);
const MAX_ERROR_CHARACTER_COUNT: usize = 500;

#[derive(Clone)]
pub struct S3Store {
    bucket: Bucket,
    /// Of every key, so that clusters can share a bucket.
    prefix: String,
    credentials: Reloadable<Credentials>,
    credentials_path: PathBuf,
    client: Client,
}

pub struct S3Listing {
    prefix: String,
    range: HashRange,
    /// The key after which the next page starts, or `None` at the end.
    last_key: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CredentialsFile {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

impl S3Config {
    pub(super) fn build_bucket(&self) -> Result<Bucket, ConfigError> {
        let is_protected = |url: &Url| match url.scheme() {
            "http" => url.host_str().is_some_and(|host| has_loopback_host(&format!("{host}:0"))),
            scheme => scheme == "https",
        };
        let Some(endpoint) = Url::parse(&self.endpoint).ok().filter(is_protected) else {
            let expectation = "an https URL, or an http URL with a loopback address";
            return Err(build_value_error("object_store.s3.endpoint", &self.endpoint, expectation));
        };
        let style = if self.uses_path_style { UrlStyle::Path } else { UrlStyle::VirtualHost };
        Bucket::new(endpoint, style, self.bucket.clone(), self.region.clone()).map_err(|error| {
            let expectation = format!("a name that forms a URL with the endpoint ({error}); see uses_path_style");
            build_value_error("object_store.s3.bucket", &self.bucket, &expectation)
        })
    }
}

impl S3Store {
    /// Reads the credentials, and uses no network.
    pub fn new(config: &S3Config, cluster_id: ClusterId) -> Result<Self, ObjectStoreError> {
        let bucket = config.build_bucket()?;
        // Signed URLs go only to the configured host.
        let mut builder =
            Client::builder().redirect(reqwest::redirect::Policy::none()).no_proxy().timeout(REQUEST_TIMEOUT);
        if bucket.base_url().scheme() == "http" {
            // The system may have no certificate store.
            builder = builder.tls_certs_only([]);
        }
        Ok(Self {
            bucket,
            prefix: format!("{cluster_id}/"),
            credentials: Arc::new(read_credentials(&config.credentials_file)?).into(),
            credentials_path: config.credentials_file.clone(),
            client: builder.build().map_err(ObjectStoreError::HttpClient)?,
        })
    }

    pub(super) async fn reload_credentials_forever(self) {
        loop {
            tokio::time::sleep(CREDENTIALS_INTERVAL).await;
            match read_credentials(&self.credentials_path) {
                Ok(credentials) => self.credentials.store(Arc::new(credentials)),
                Err(error) => {
                    tracing::warn!(error = crate::format_error_chain(&error), "the previous S3 credentials stay in use")
                }
            }
        }
    }

    fn build_key(&self, chunk: ChunkName) -> String {
        format!("{}{chunk}", self.prefix)
    }
}

impl UrlSigner for S3Store {
    fn sign_url(&self, grant: &ChunkGrant) -> String {
        let (key, credentials) = (self.build_key(grant.chunk), self.credentials.load());
        let time_ms = grant.signed_at_ms.saturating_sub(CLOCK_MARGIN.as_millis() as u64);
        let (time, lifetime) =
            (Timestamp::from_millisecond(time_ms as i64).unwrap_or_default(), grant.lifetime + CLOCK_MARGIN);
        let url = match grant.method {
            ObjectMethod::Get => self.bucket.get_object(Some(&credentials), &key).sign_with_time(lifetime, &time),
            ObjectMethod::Head => self.bucket.head_object(Some(&credentials), &key).sign_with_time(lifetime, &time),
            ObjectMethod::Delete => self.bucket.delete_object(Some(&credentials), &key).sign_with_time(lifetime, &time),
            ObjectMethod::Put => {
                let mut action = self.bucket.put_object(Some(&credentials), &key);
                action.headers_mut().insert("content-length", grant.size_bytes.to_string());
                action.sign_with_time(lifetime, &time)
            }
        };
        url.into()
    }
}

impl SweptStore for S3Store {
    type Listing = S3Listing;

    fn start_listing(&self, kind: ObjectKind, range: HashRange) -> S3Listing {
        let prefix = format!("{}{}/", self.prefix, ChunkName::get_directory(kind));
        S3Listing { last_key: Some(format!("{prefix}{:016x}", range.first)), prefix, range }
    }

    async fn list_page(&self, listing: &mut S3Listing) -> io::Result<Option<ChunkPage>> {
        let Some(last_key) = listing.last_key.take() else { return Ok(None) };
        let credentials = self.credentials.load();
        let mut action = self.bucket.list_objects_v2(Some(&credentials));
        action.with_prefix(&listing.prefix);
        action.with_start_after(&last_key);
        action.with_max_keys(PAGE_LENGTH);
        let (text, store_time_ms) = send_request(self.client.get(sign_own_request(&action))).await?;
        let page = ListObjectsV2::parse_response(&text).map_err(io::Error::other)?;
        let mut chunks = Vec::from_iter(page.contents.iter().filter_map(|object| {
            let chunk = ChunkName::parse(object.key.strip_prefix(&self.prefix)?)?;
            Some((chunk, u64::try_from(object.last_modified?.as_millisecond()).ok()?))
        }));
        let listed_count = chunks.len();
        chunks.retain(|(chunk, _)| listing.range.contains(chunk.owner_id.shard_hash()));
        if page.next_continuation_token.is_some() && chunks.len() == listed_count {
            listing.last_key = page.contents.last().map(|object| object.key.clone());
        }
        Ok(Some(ChunkPage { chunks, store_time_ms }))
    }

    async fn delete_chunks(&self, chunks: Vec<ChunkName>) -> io::Result<()> {
        let objects = Vec::from_iter(chunks.into_iter().map(|chunk| ObjectIdentifier::new(self.build_key(chunk))));
        let credentials = self.credentials.load();
        let action = self.bucket.delete_objects(Some(&credentials), objects.iter());
        let url = sign_own_request(&action);
        let (body, checksum) = action.body_with_md5().map_err(io::Error::other)?;
        let (text, _) = send_request(self.client.post(url).header("content-md5", checksum).body(body)).await?;
        let errors = DeleteObjectsResponse::parse(&text).map_err(io::Error::other)?.errors;
        match errors.iter().find(|error| error.code != "NoSuchKey") {
            Some(error) => Err(io::Error::other(format!("cannot delete {:?}: {:?}", error.key, error.message))),
            None => Ok(()),
        }
    }
}

fn sign_own_request<'a>(action: &impl S3Action<'a>) -> Url {
    action.sign_with_time(REQUEST_TIMEOUT + 2 * CLOCK_MARGIN, &(Timestamp::now() - CLOCK_MARGIN))
}

/// Returns the body of a successful response, and the store's Unix time in milliseconds.
async fn send_request(request: RequestBuilder) -> io::Result<(String, Option<u64>)> {
    // The URL has a signature.
    let convert_error = |error: reqwest::Error| io::Error::other(error.without_url());
    let response = request.send().await.map_err(convert_error)?;
    let date = response.headers().get(DATE).and_then(|value| httpdate::parse_http_date(value.to_str().ok()?).ok());
    let time_ms = date.and_then(|date| date.duration_since(std::time::UNIX_EPOCH).ok()).map(|it| it.as_millis() as u64);
    let (status, text) = (response.status(), response.text().await.map_err(convert_error)?);
    if !status.is_success() {
        let text = String::from_iter(text.chars().take(MAX_ERROR_CHARACTER_COUNT));
        return Err(io::Error::other(format!("the store answered {status}: {text:?}")));
    }
    Ok((text, time_ms))
}

fn read_credentials(path: &Path) -> Result<Credentials, ObjectStoreError> {
    let CredentialsFile { access_key_id, secret_access_key, session_token } =
        crate::read_toml_file(path).map_err(|error| match error {
            // It would quote the secret.
            ConfigError::Parse { path, .. } => ObjectStoreError::Credentials { path },
            error => error.into(),
        })?;
    Ok(match session_token {
        Some(token) => Credentials::new_with_token(access_key_id, secret_access_key, token),
        None => Credentials::new(access_key_id, secret_access_key),
    })
}
