//! Request signatures in the symmetric scheme of the Standard Webhooks specification.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use crate::StartError;

const SECRET_PREFIX: &str = "whsec_";
const MIN_SECRET_BYTES: usize = 24;

/// Signs with every configured secret.
pub struct Signer {
    keys: Vec<Hmac<Sha256>>,
}

impl Signer {
    /// Parses one secret per line. An error does not quote them.
    pub fn parse(text: &str) -> Result<Self, StartError> {
        let parse_secret = |secret: &str| {
            let key = BASE64_STANDARD.decode(secret.strip_prefix(SECRET_PREFIX).unwrap_or(secret)).ok()?;
            Hmac::new_from_slice(&key).ok().filter(|_| key.len() >= MIN_SECRET_BYTES)
        };
        let keys: Option<Vec<_>> = text.trim_start_matches('\u{feff}').split_whitespace().map(parse_secret).collect();
        keys.filter(|keys| !keys.is_empty()).map(|keys| Self { keys }).ok_or_else(|| {
            let reason = format!("expected lines of at least {MIN_SECRET_BYTES} random bytes in Base64");
            StartError::build_invalid_setting("secret_file", reason)
        })
    }

    /// Returns the value of the `webhook-signature` header.
    pub fn sign_request(&self, request_id: &str, unix_time_s: u64, body: &[u8]) -> String {
        let prefix = format!("{request_id}.{unix_time_s}.");
        let compute_signature = |key: &Hmac<Sha256>| {
            let tag = key.clone().chain_update(&prefix).chain_update(body).finalize();
            format!("v1,{}", BASE64_STANDARD.encode(tag.into_bytes()))
        };
        self.keys.iter().map(compute_signature).collect::<Vec<_>>().join(" ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_matches_the_standard_webhooks_test_vector() {
        let secret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";
        let expected = "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=";
        let sign = |text: &str| {
            let signer = Signer::parse(text).unwrap();
            signer.sign_request("msg_p5jXN8AQM9LWM0D4loKWxJek", 1_614_265_330, br#"{"test": 2432232314}"#)
        };
        assert_eq!(sign(secret), expected);
        assert_eq!(sign(&format!("\u{feff}{secret}\r\n\r\n{}\r\n", &secret[6..])), format!("{expected} {expected}"));
    }

    #[test]
    fn invalid_secrets_are_refused_without_being_quoted() {
        for text in ["", "whsec_c2hvcnQ=", "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\n*"] {
            let message = Signer::parse(text).err().unwrap().to_string();
            assert!(message.starts_with("push.secret_file is invalid") && !message.contains("whsec_"), "{message}");
        }
    }
}
