//! The arguments and results that JSON has no type for. `codec.ts` is the other side.

use std::time::Duration;

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use ruvo_client::{ClientConfig, Deadline};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

use crate::error::{CallError, Result};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// Converts the argument of the parameter `name`. A missing one is null.
pub fn parse_argument<T: DeserializeOwned>(name: &str, argument: Option<Value>) -> Result<T> {
    serde_json::from_value(argument.unwrap_or_default())
        .map_err(|error| CallError::build_invalid_argument(format_args!("{name} is invalid: {error}")))
}

pub fn parse_config(text: &str) -> Result<ClientConfig> {
    // The error's full text quotes the line, which may hold the sign-up token.
    text.parse::<ClientConfig>().map_err(|error| {
        CallError::new("invalid_config", format_args!("config is not the text of a client.toml: {}", error.message()))
    })
}

/// A `Uint8Array`.
#[derive(Deserialize, Serialize)]
#[serde(expecting = "a Uint8Array")]
pub struct Bytes {
    #[serde(rename = "$bytes", serialize_with = "encode_base64", deserialize_with = "decode_base64")]
    pub bytes: Vec<u8>,
}

fn encode_base64<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
}

fn decode_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(Error::custom)
}

/// A `Date`.
#[derive(Deserialize, Serialize)]
#[serde(expecting = "a Date")]
pub struct Date {
    #[serde(rename = "$date")]
    pub unix_ms: u64,
}

/// A `timeoutMs`, which is 30 s if it is absent.
#[derive(Deserialize)]
pub struct Timeout(Option<u64>);

impl From<Timeout> for Deadline {
    fn from(Timeout(timeout_ms): Timeout) -> Self {
        timeout_ms.map_or(DEFAULT_TIMEOUT, Duration::from_millis).into()
    }
}

/// A value that the app only passes back, as a string.
pub struct Opaque<T>(pub T);

impl<T: Serialize> Serialize for Opaque<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let json = serde_json::to_vec(&self.0).map_err(serde::ser::Error::custom)?;
        serializer.serialize_str(&BASE64_URL_SAFE_NO_PAD.encode(json))
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Opaque<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = BASE64_URL_SAFE_NO_PAD.decode(String::deserialize(deserializer)?).ok();
        let value = json.and_then(|json| serde_json::from_slice(&json).ok());
        value.map(Self).ok_or_else(|| Error::custom("it is not a string that the SDK has returned for this purpose"))
    }
}

/// A position in display order, as a string.
#[derive(Clone, Deserialize, Serialize)]
#[serde(into = "String", try_from = "String")]
pub struct Position(pub ruvo_client::Position);

impl From<Position> for String {
    fn from(position: Position) -> Self {
        BASE64_URL_SAFE_NO_PAD.encode(position.0.to_bytes())
    }
}

impl TryFrom<String> for Position {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok();
        let position = bytes.and_then(|bytes| ruvo_client::Position::from_bytes(&bytes));
        position.map(Self).ok_or("it is not the position of a message")
    }
}
