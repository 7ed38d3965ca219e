//! The TLS 1.3 record layer (RFC 8446, section 5) of a connection whose handshake rustls has completed.
//!
//! rustls keeps 3.5 KiB per connection in several allocations, mostly expanded keys, which a mostly idle connection
//! never finds in the CPU's caches. Expanding a key for each use is faster than loading it. So, as for kernel TLS, rustls
//! hands over the traffic keys. That saves about 6% of a relay's CPU time
//! (`journal/relay-code-review.md`). `tls_differential.rs` compares this module with rustls's record layer.

use aws_lc_rs::aead::{Aad, LessSafeKey};
use rustls::{AlertDescription, ContentType, ExtractedSecrets};

use super::tls_keys::{TrafficKey, TrafficSecret};

pub const MAX_RECORD_PLAINTEXT_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
/// The header, content type and authentication tag of a record.
pub const RECORD_OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
/// The outer content type and the legacy version of every encrypted record.
const HEADER_PREFIX: [u8; 3] = [23, 3, 3];
/// The type and length of a KeyUpdate message. Its one further byte says whether the receiver must update its key too.
const KEY_UPDATE_PREFIX: [u8; 4] = [24, 0, 0, 1];
/// Each KeyUpdate costs a key derivation.
pub const MAX_KEY_UPDATES_PER_READ: usize = 32;
/// The records that one key encrypts. AES-GCM keeps its safety margin up to 2^24.5. Tests reach their lower limit.
pub const MAX_RECORDS_PER_KEY: u64 = if cfg!(test) { 64 } else { 1 << 24 };
const WARNING_ALERT_LEVEL: u8 = 1;
const FATAL_ALERT_LEVEL: u8 = 2;

/// Encrypts and decrypts the records of one connection. After an error, it must not be used again.
pub struct RecordLayer {
    sending: TrafficKey,
    receiving: TrafficKey,
    /// For the updates of `sending` and `receiving`.
    secrets: Box<[TrafficSecret; 2]>,
    /// How much of [`KEY_UPDATE_PREFIX`] has arrived, since a handshake message may span records.
    key_update_bytes: u8,
    is_key_update_requested: bool,
}

/// Why a [`RecordLayer`] ended.
#[derive(Debug, PartialEq)]
pub enum RecordError {
    /// The other side sent close_notify.
    Closed,
    /// The input violates the protocol. The caller should send this alert.
    Invalid(AlertDescription),
    /// The other side sent an error alert, or has updated its key too often.
    Tls(rustls::Error),
}

impl RecordLayer {
    /// `secrets` are those of the handshake, first for sending and then for receiving.
    pub fn new(keys: ExtractedSecrets, secrets: [TrafficSecret; 2]) -> Self {
        Self {
            sending: keys.tx.into(),
            receiving: keys.rx.into(),
            secrets: Box::new(secrets),
            key_update_bytes: 0,
            is_key_update_requested: false,
        }
    }

    /// Appends the records of `plaintext` to `output`.
    pub fn encrypt(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> Result<(), RecordError> {
        let mut cipher = self.sending.expand();
        for fragment in plaintext.chunks(MAX_RECORD_PLAINTEXT_BYTES) {
            if std::mem::take(&mut self.is_key_update_requested) || self.sending.sequence >= MAX_RECORDS_PER_KEY {
                self.sending.seal(&cipher, ContentType::Handshake, &[&KEY_UPDATE_PREFIX[..], &[0]].concat(), output);
                self.sending.update(&mut self.secrets[0]).map_err(RecordError::Tls)?;
                cipher = self.sending.expand();
            }
            self.sending.seal(&cipher, ContentType::ApplicationData, fragment, output);
        }
        Ok(())
    }

    /// Appends an alert to `output`.
    pub fn encrypt_alert(&mut self, description: AlertDescription, output: &mut Vec<u8>) {
        let level = if description == AlertDescription::CloseNotify { WARNING_ALERT_LEVEL } else { FATAL_ALERT_LEVEL };
        self.sending.seal(&self.sending.expand(), ContentType::Alert, &[level, description.into()], output);
    }

    /// Decrypts the complete records of `input` into `plaintext`, and returns the number of bytes consumed.
    pub fn decrypt(&mut self, input: &mut [u8], plaintext: &mut Vec<u8>) -> Result<usize, RecordError> {
        let mut cipher = self.receiving.expand();
        let (mut consumed_bytes, mut key_update_count) = (0, 0);
        while let Some((&mut header, remainder)) = input[consumed_bytes..].split_first_chunk_mut::<HEADER_BYTES>() {
            let length = usize::from(u16::from_be_bytes([header[3], header[4]]));
            if header[0] != HEADER_PREFIX[0] {
                return Err(RecordError::Invalid(AlertDescription::UnexpectedMessage));
            } else if length > MAX_RECORD_PLAINTEXT_BYTES + RECORD_OVERHEAD_BYTES - HEADER_BYTES {
                return Err(RecordError::Invalid(AlertDescription::RecordOverflow));
            }
            let Some(record) = remainder.get_mut(..length) else { break };
            consumed_bytes += HEADER_BYTES + length;
            match (self.receiving.open(&cipher, header, record)?, self.key_update_bytes) {
                ((ContentType::ApplicationData, content), 0) => plaintext.extend_from_slice(content),
                ((ContentType::Alert, content), 0) => check_alert(content)?,
                ((ContentType::Handshake, content), _) if key_update_count < MAX_KEY_UPDATES_PER_READ => {
                    self.handle_key_update_fragment(content)?;
                    cipher = self.receiving.expand();
                    key_update_count += 1;
                }
                _ => return Err(RecordError::Invalid(AlertDescription::UnexpectedMessage)),
            }
        }
        Ok(consumed_bytes)
    }

    /// No other handshake message can arrive: the peer listener issues no tickets, and requests no certificate after the handshake.
    fn handle_key_update_fragment(&mut self, fragment: &[u8]) -> Result<(), RecordError> {
        let missing_prefix = &KEY_UPDATE_PREFIX[self.key_update_bytes.into()..];
        if !fragment.is_empty() && missing_prefix.starts_with(fragment) {
            self.key_update_bytes += fragment.len() as u8;
            return Ok(());
        }
        // The message must end with its record, because the next record has another key.
        let Some(&[request]) = fragment.strip_prefix(missing_prefix) else {
            return Err(RecordError::Invalid(AlertDescription::UnexpectedMessage));
        };
        if request > 1 {
            return Err(RecordError::Invalid(AlertDescription::IllegalParameter));
        }
        self.key_update_bytes = 0;
        self.is_key_update_requested |= request == 1;
        self.receiving.update(&mut self.secrets[1]).map_err(RecordError::Tls)
    }
}

/// Succeeds only for the warning user_canceled, the one alert after which the connection continues.
fn check_alert(content: &[u8]) -> Result<(), RecordError> {
    match *content {
        [] => Err(RecordError::Invalid(AlertDescription::UnexpectedMessage)),
        [level @ (WARNING_ALERT_LEVEL | FATAL_ALERT_LEVEL), description] => match description.into() {
            AlertDescription::CloseNotify => Err(RecordError::Closed),
            AlertDescription::UserCanceled if level == WARNING_ALERT_LEVEL => Ok(()),
            description => Err(RecordError::Tls(rustls::Error::AlertReceived(description))),
        },
        [_, _] => Err(RecordError::Invalid(AlertDescription::IllegalParameter)),
        _ => Err(RecordError::Invalid(AlertDescription::DecodeError)),
    }
}

impl TrafficKey {
    fn seal(&mut self, cipher: &LessSafeKey, content_type: ContentType, content: &[u8], output: &mut Vec<u8>) {
        output.reserve(content.len() + RECORD_OVERHEAD_BYTES);
        let start = output.len();
        output.extend_from_slice(&HEADER_PREFIX);
        output.extend_from_slice(&((content.len() + 1 + TAG_BYTES) as u16).to_be_bytes());
        output.extend_from_slice(content);
        output.push(content_type.into());
        let (header, inner_plaintext) = output[start..].split_at_mut(HEADER_BYTES);
        let tag = cipher.seal_in_place_separate_tag(self.take_nonce(), Aad::from(header), inner_plaintext);
        output.extend_from_slice(tag.expect("a record is within the cipher's length limit").as_ref());
    }

    /// Returns the record's content type and content, without padding.
    fn open<'a>(
        &mut self,
        cipher: &LessSafeKey,
        header: [u8; HEADER_BYTES],
        record: &'a mut [u8],
    ) -> Result<(ContentType, &'a [u8]), RecordError> {
        let inner_plaintext = cipher
            .open_in_place(self.take_nonce(), Aad::from(header), record)
            .map_err(|_| RecordError::Invalid(AlertDescription::BadRecordMac))?;
        let type_index = inner_plaintext.iter().rposition(|&byte| byte != 0);
        let type_index = type_index.ok_or(RecordError::Invalid(AlertDescription::UnexpectedMessage))?;
        Ok((inner_plaintext[type_index].into(), &inner_plaintext[..type_index]))
    }
}
