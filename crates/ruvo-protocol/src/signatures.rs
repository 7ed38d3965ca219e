//! The signatures of logins and sign-up tokens.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use prost::Message;

use crate::wire::{SignUpClaims, SignUpToken};
use crate::{AccountId, ClusterId};

const LOGIN_CONTEXT: &[u8] = b"ruvo login v1";
const TOKEN_CONTEXT: &[u8] = b"ruvo sign-up token v1";

/// Whether `signature` is the Ed25519 signature of `text` by `public_key`.
pub fn verify_signature(public_key: &[u8; 32], text: &[u8], signature: &[u8]) -> bool {
    match (VerifyingKey::from_bytes(public_key), Signature::from_slice(signature)) {
        (Ok(public_key), Ok(signature)) => public_key.verify_strict(text, &signature).is_ok(),
        _ => false,
    }
}

/// Returns the text that a device signs to log in. `device_index` is 0 for the recovery key.
pub fn build_login_text(cluster_id: ClusterId, nonce: &[u8], account_id: AccountId, device_index: u32) -> Vec<u8> {
    [LOGIN_CONTEXT, &cluster_id.0, nonce, &account_id.0, &device_index.to_be_bytes()].concat()
}

/// Why a sign-up token is invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// The token cannot be decoded.
    #[error("the sign-up token is malformed")]
    Malformed,
    /// The operator of this cluster did not issue the token.
    #[error("the sign-up token was not issued for this cluster")]
    WrongIssuer,
    /// The token has expired.
    #[error("the sign-up token expired at {}", format_time(*expires_at_ms))]
    Expired {
        /// The token's expiry time.
        expires_at_ms: u64,
    },
}

impl SignUpToken {
    /// Signs `claims` with the operator's key.
    pub fn issue(claims: &SignUpClaims, operator_key: &SigningKey) -> Self {
        let claims = claims.encode_to_vec();
        let signature = operator_key.sign(&[TOKEN_CONTEXT, &claims].concat());
        Self { claims: claims.into(), signature: signature.to_bytes().to_vec().into() }
    }

    /// Returns the claims if the operator issued the token for `cluster_id` and it is valid at `wall_time_ms`.
    pub fn verify(
        &self,
        operator_public_key: &[u8; 32],
        cluster_id: ClusterId,
        wall_time_ms: u64,
    ) -> Result<SignUpClaims, TokenError> {
        if !verify_signature(operator_public_key, &[TOKEN_CONTEXT, &self.claims].concat(), &self.signature) {
            return Err(TokenError::WrongIssuer);
        }
        let claims = SignUpClaims::decode(self.claims.clone()).map_err(|_| TokenError::Malformed)?;
        if claims.token_id.len() != 16 {
            Err(TokenError::Malformed)
        } else if claims.cluster_id != cluster_id.0[..] {
            Err(TokenError::WrongIssuer)
        } else if claims.expires_at_ms <= wall_time_ms {
            Err(TokenError::Expired { expires_at_ms: claims.expires_at_ms })
        } else {
            Ok(claims)
        }
    }

    /// Returns the text form, which [`str::parse`] reads.
    pub fn to_text(&self) -> String {
        URL_SAFE_NO_PAD.encode(self.encode_to_vec())
    }
}

impl std::str::FromStr for SignUpToken {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = URL_SAFE_NO_PAD.decode(text.trim()).map_err(|_| TokenError::Malformed)?;
        Self::decode(&bytes[..]).map_err(|_| TokenError::Malformed)
    }
}

/// Formats Unix milliseconds in RFC 3339, whose last year is 9999.
pub fn format_time(time_ms: u64) -> String {
    const MAX_TIMESTAMP_MS: u64 = 253_402_300_799_000;
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(time_ms.min(MAX_TIMESTAMP_MS));
    humantime::format_rfc3339_seconds(time).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_is_valid_only_for_its_cluster_key_and_lifetime() {
        let operator_key = SigningKey::from_bytes(&[1; 32]);
        let public_key = operator_key.verifying_key().to_bytes();
        let other_public_key = SigningKey::from_bytes(&[2; 32]).verifying_key().to_bytes();
        let cluster_id = ClusterId([3; 16]);
        let claims = SignUpClaims {
            token_id: vec![4; 16].into(),
            cluster_id: cluster_id.to_bytes(),
            expires_at_ms: 100,
            reusable: false,
        };
        let token: SignUpToken = SignUpToken::issue(&claims, &operator_key).to_text().parse().unwrap();

        assert_eq!(token.verify(&public_key, cluster_id, 99), Ok(claims));
        assert_eq!(token.verify(&public_key, cluster_id, 100), Err(TokenError::Expired { expires_at_ms: 100 }));
        assert_eq!(token.verify(&public_key, ClusterId([5; 16]), 99), Err(TokenError::WrongIssuer));
        assert_eq!(token.verify(&other_public_key, cluster_id, 99), Err(TokenError::WrongIssuer));
    }
}
