//! Gives the same records to a [`RecordLayer`] and to a rustls server, and checks that both do the same. The fuzz target
//! `tls_records` includes this file too.

use std::io::{Read, Write};
use std::sync::{Arc, LazyLock};

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, Iv, MessageDecrypter, MessageEncrypter, OutboundPlainMessage,
};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::kernel::KernelConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{
    ClientConfig, ConnectionTrafficSecrets, ContentType, PeerMisbehaved, ProtocolVersion, RootCertStore, ServerConfig,
    ServerConnection, SupportedCipherSuite,
};

use super::tls_keys::SecretRecorder;
use super::tls_records::{MAX_KEY_UPDATES_PER_READ, MAX_RECORDS_PER_KEY, RecordError, RecordLayer};

const SERVER_NAME: &str = "relay.test";
const HEADER_BYTES: usize = 5;

/// One step of a comparison. The client's bytes accumulate until a `Deliver`.
#[derive(Clone, Debug)]
pub enum Action {
    /// The client encrypts a record. The last nonzero byte of `inner_plaintext` is its content type.
    Record {
        inner_plaintext: Vec<u8>,
        padding_bytes: usize,
    },
    /// The client sends a KeyUpdate message and switches its key.
    KeyUpdate {
        request: u8,
    },
    /// The client switches its key without a message.
    SwitchKey,
    RawBytes(Vec<u8>),
    /// Damages the encrypted part of the client's last record. The index wraps around.
    FlipBit {
        bit_index: usize,
    },
    Deliver {
        chunk_bytes: usize,
    },
    /// The server sends application data.
    Answer {
        plaintext_bytes: usize,
    },
}

impl Action {
    fn is_empty_handshake_record(&self) -> bool {
        let Self::Record { inner_plaintext, .. } = self else { return false };
        inner_plaintext.split_first().is_some_and(|(&content_type, padding)| {
            content_type == u8::from(ContentType::Handshake) && padding.iter().all(|&byte| byte == 0)
        })
    }
}

/// What a server has made of its input.
#[derive(Debug, Default, PartialEq)]
struct Outcome {
    plaintext: Vec<u8>,
    has_close_notify: bool,
}

/// Runs `actions` with the cipher suite at `suite_index`, which wraps around. Panics if the two servers differ.
pub fn compare_record_layers(suite_index: usize, actions: impl IntoIterator<Item = Action>) {
    let configs = &CONFIGS[suite_index % CONFIGS.len()];
    let (mut client, mut server) = OwnServer::connect(configs);
    let (mut reference_client, mut reference_server) = ReferenceServer::connect(configs);
    let final_actions = [Action::Deliver { chunk_bytes: usize::MAX }, Action::Answer { plaintext_bytes: 1 }];
    // rustls accepts such a record, which section 5.4 of RFC 8446 forbids.
    let actions = actions.into_iter().filter(|action| !action.is_empty_handshake_record());
    for (index, action) in actions.chain(final_actions).enumerate() {
        client.apply_action(&action);
        reference_client.apply_action(&action);
        let chunk_bytes = match action {
            Action::Deliver { chunk_bytes } => chunk_bytes,
            // The two layers limit key updates differently.
            _ if (index + 1).is_multiple_of(MAX_KEY_UPDATES_PER_READ) => usize::MAX,
            Action::Answer { plaintext_bytes } if server.error.is_none() && reference_server.error.is_none() => {
                let plaintext: Vec<u8> = (0..plaintext_bytes).map(|offset| offset as u8).collect();
                let (answer, has_key_update) = client.decrypt_answer(server.encrypt(&plaintext), MAX_RECORDS_PER_KEY);
                let (_, needs_key_update) =
                    reference_client.decrypt_answer(reference_server.encrypt(&plaintext), u64::MAX);
                assert_eq!(answer, plaintext);
                assert!(has_key_update || !needs_key_update, "a requested KeyUpdate must precede the next data");
                continue;
            }
            _ => continue,
        };
        client.take_output().chunks(chunk_bytes).for_each(|chunk| server.receive(chunk));
        reference_server.receive(&reference_client.take_output());
        if reference_server.has_reached_own_limit() {
            return assert!(server.outcome.plaintext.starts_with(&reference_server.outcome.plaintext));
        }
        // rustls rejects an invalid handshake message only at its end, but delivers nothing more in the meantime.
        assert_eq!(server.outcome, reference_server.outcome);
        // rustls rejects an invalid header before the end of its record.
        let is_record_incomplete = !server.input.is_empty();
        assert!(server.error.is_some() || is_record_incomplete || reference_server.error.is_none());
    }
    if let Some(RecordError::Invalid(description)) = server.error {
        let mut output = Vec::new();
        server.records.encrypt_alert(description, &mut output);
        assert_eq!(client.decrypt_record(&mut output), (ContentType::Alert, vec![2, description.into()]));
    }
}

type Configs = (Arc<ClientConfig>, Arc<ServerConfig>);

/// One pair for each cipher suite.
static CONFIGS: LazyLock<Vec<Configs>> = LazyLock::new(|| {
    let credential = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()]).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(credential.cert.der().clone()).unwrap();
    let build_configs = |&suite| {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![suite],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });
        let versions = [&rustls::version::TLS13];
        let builder = ClientConfig::builder_with_provider(provider.clone()).with_protocol_versions(&versions).unwrap();
        let mut client = builder.with_root_certificates(roots.clone()).with_no_client_auth();
        let builder = ServerConfig::builder_with_provider(provider).with_protocol_versions(&versions).unwrap();
        let (chain, key) = (vec![credential.cert.der().clone()], credential.signing_key.serialize_der());
        let mut server = builder.with_no_client_auth().with_single_cert(chain, key.try_into().unwrap()).unwrap();
        (client.enable_secret_extraction, server.enable_secret_extraction, server.send_tls13_tickets) = (true, true, 0);
        (Arc::new(client), Arc::new(server))
    };
    aws_lc_rs::ALL_CIPHER_SUITES.iter().filter(|suite| suite.tls13().is_some()).map(build_configs).collect()
});

struct OwnServer {
    records: RecordLayer,
    input: Vec<u8>,
    outcome: Outcome,
    error: Option<RecordError>,
}

impl OwnServer {
    fn connect((client_config, server_config): &Configs) -> (RecordClient, Self) {
        let (mut server_config, recorder) = (ServerConfig::clone(server_config), Arc::<SecretRecorder>::default());
        server_config.key_log = recorder.clone();
        let mut connection = UnbufferedServerConnection::new(server_config.into()).unwrap();
        let client = RecordClient::connect(client_config, |input| {
            exchange_flight(input, |input, output| handle_status(connection.process_tls_records(input), output))
        });
        let [client_secret, server_secret] = recorder.take_secrets().unwrap();
        let keys = connection.dangerous_into_kernel_connection().unwrap().0;
        let records = RecordLayer::new(keys, [server_secret, client_secret]);
        (client, Self { records, input: Vec::new(), outcome: Outcome::default(), error: None })
    }

    fn receive(&mut self, bytes: &[u8]) {
        if self.error.is_none() {
            self.input.extend_from_slice(bytes);
            match self.records.decrypt(&mut self.input, &mut self.outcome.plaintext) {
                Ok(consumed_bytes) => drop(self.input.drain(..consumed_bytes)),
                Err(error) => self.error = Some(error),
            }
            self.outcome.has_close_notify = self.error == Some(RecordError::Closed);
        }
    }

    fn encrypt(&mut self, plaintext: &[u8]) -> Vec<u8> {
        let mut output = Vec::new();
        self.records.encrypt(plaintext, &mut output).unwrap();
        output
    }
}

struct ReferenceServer {
    connection: ServerConnection,
    outcome: Outcome,
    error: Option<rustls::Error>,
}

impl ReferenceServer {
    fn connect((client_config, server_config): &Configs) -> (RecordClient, Self) {
        let mut connection = ServerConnection::new(server_config.clone()).unwrap();
        connection.set_buffer_limit(None);
        let mut server = Self { connection, outcome: Outcome::default(), error: None };
        let client = RecordClient::connect(client_config, |input| {
            server.receive(&input);
            server.encrypt(&[])
        });
        (client, server)
    }

    fn receive(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() && self.error.is_none() && !self.outcome.has_close_notify {
            let result =
                self.connection.read_tls(&mut bytes).map_err(|error| rustls::Error::General(error.to_string()));
            match result.and_then(|_| self.connection.process_new_packets()) {
                Ok(state) => self.outcome.has_close_notify = state.peer_has_closed(),
                Err(error) => self.error = Some(error),
            }
            let _would_block = self.connection.reader().read_to_end(&mut self.outcome.plaintext);
        }
    }

    /// Whether rustls ended the connection for a number of valid records, which RFC 8446 does not require.
    fn has_reached_own_limit(&self) -> bool {
        use PeerMisbehaved::{TooManyEmptyFragments, TooManyKeyUpdateRequests, TooManyWarningAlertsReceived};
        matches!(
            self.error,
            Some(rustls::Error::PeerMisbehaved(
                TooManyEmptyFragments | TooManyKeyUpdateRequests | TooManyWarningAlertsReceived
            ))
        )
    }

    fn encrypt(&mut self, plaintext: &[u8]) -> Vec<u8> {
        self.connection.writer().write_all(plaintext).unwrap();
        let mut output = Vec::new();
        while self.connection.write_tls(&mut output).unwrap() > 0 {}
        output
    }
}

/// A client that builds and reads single records with rustls's ciphers.
struct RecordClient {
    schedule: KernelConnection<ClientConnectionData>,
    /// Each with the sequence number of its next record.
    sending: (u64, Box<dyn MessageEncrypter>),
    receiving: (u64, Box<dyn MessageDecrypter>),
    output: Vec<u8>,
    /// The length of the encrypted part of the record with which `output` ends, or 0.
    last_payload_bytes: usize,
}

impl RecordClient {
    /// `answer_flight` returns the server's answer to the client's bytes.
    fn connect(config: &Arc<ClientConfig>, mut answer_flight: impl FnMut(Vec<u8>) -> Vec<u8>) -> Self {
        let mut connection = UnbufferedClientConnection::new(config.clone(), SERVER_NAME.try_into().unwrap()).unwrap();
        let mut input = Vec::new();
        while connection.is_handshaking() {
            let flight =
                exchange_flight(input, |input, output| handle_status(connection.process_tls_records(input), output));
            input = answer_flight(flight);
        }
        let (secrets, schedule) = connection.dangerous_into_kernel_connection().unwrap();
        let suite = schedule.negotiated_cipher_suite();
        let (sending, receiving) = (build_encrypter(suite, secrets.tx), build_decrypter(suite, secrets.rx));
        Self { schedule, sending, receiving, output: Vec::new(), last_payload_bytes: 0 }
    }

    fn apply_action(&mut self, action: &Action) {
        match *action {
            Action::Record { ref inner_plaintext, padding_bytes } => {
                self.encrypt_record([inner_plaintext, &vec![0; padding_bytes][..]].concat());
            }
            Action::KeyUpdate { request } => {
                self.encrypt_record(vec![24, 0, 0, 1, request, ContentType::Handshake.into()]);
                self.apply_action(&Action::SwitchKey);
            }
            Action::SwitchKey => {
                self.sending =
                    build_encrypter(self.schedule.negotiated_cipher_suite(), self.schedule.update_tx_secret().unwrap())
            }
            Action::RawBytes(ref bytes) => {
                self.output.extend_from_slice(bytes);
                self.last_payload_bytes = 0;
            }
            Action::FlipBit { bit_index } if self.last_payload_bytes > 0 => {
                let index = self.output.len() - 1 - bit_index / 8 % self.last_payload_bytes;
                self.output[index] ^= 1 << (bit_index % 8);
            }
            Action::FlipBit { .. } | Action::Deliver { .. } | Action::Answer { .. } => {}
        }
    }

    fn take_output(&mut self) -> Vec<u8> {
        self.last_payload_bytes = 0;
        std::mem::take(&mut self.output)
    }

    fn encrypt_record(&mut self, mut inner_plaintext: Vec<u8>) {
        // The encrypter appends this byte again.
        let typ = inner_plaintext.pop().unwrap_or(0).into();
        let message =
            OutboundPlainMessage { typ, version: ProtocolVersion::TLSv1_2, payload: inner_plaintext[..].into() };
        let record = self.sending.1.encrypt(message, self.sending.0).unwrap().encode();
        self.sending.0 += 1;
        self.last_payload_bytes = record.len() - HEADER_BYTES;
        self.output.extend(record);
    }

    /// Returns the application data of `records`, and whether a KeyUpdate preceded it.
    fn decrypt_answer(&mut self, mut records: Vec<u8>, max_records_per_key: u64) -> (Vec<u8>, bool) {
        let (mut plaintext, mut has_key_update) = (Vec::new(), false);
        while !records.is_empty() {
            match self.decrypt_record(&mut records) {
                (ContentType::ApplicationData, content) => {
                    assert!(self.receiving.0 <= max_records_per_key, "the key has encrypted too many records");
                    plaintext.extend(content);
                }
                record => {
                    assert_eq!(record, (ContentType::Handshake, vec![24, 0, 0, 1, 0]));
                    self.receiving = build_decrypter(
                        self.schedule.negotiated_cipher_suite(),
                        self.schedule.update_rx_secret().unwrap(),
                    );
                    has_key_update |= plaintext.is_empty();
                }
            }
        }
        (plaintext, has_key_update)
    }

    /// Removes the first of `records`, and returns its content.
    fn decrypt_record(&mut self, records: &mut Vec<u8>) -> (ContentType, Vec<u8>) {
        assert_eq!(records[..3], [23, 3, 3]);
        let record_bytes = HEADER_BYTES + usize::from(u16::from_be_bytes([records[3], records[4]]));
        let mut payload: Vec<u8> = records.drain(..record_bytes).skip(HEADER_BYTES).collect();
        let message = InboundOpaqueMessage::new(ContentType::ApplicationData, ProtocolVersion::TLSv1_2, &mut payload);
        let message = self.receiving.1.decrypt(message, self.receiving.0).unwrap();
        self.receiving.0 += 1;
        (message.typ, message.payload.to_vec())
    }
}

type SequencedSecrets = (u64, ConnectionTrafficSecrets);

fn build_encrypter(
    suite: SupportedCipherSuite,
    (sequence, secrets): SequencedSecrets,
) -> (u64, Box<dyn MessageEncrypter>) {
    let (key, iv) = split_secrets(secrets);
    (sequence, suite.tls13().unwrap().aead_alg.encrypter(key, iv))
}

fn build_decrypter(
    suite: SupportedCipherSuite,
    (sequence, secrets): SequencedSecrets,
) -> (u64, Box<dyn MessageDecrypter>) {
    let (key, iv) = split_secrets(secrets);
    (sequence, suite.tls13().unwrap().aead_alg.decrypter(key, iv))
}

fn split_secrets(secrets: ConnectionTrafficSecrets) -> (AeadKey, Iv) {
    use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
    let (Aes128Gcm { key, iv } | Aes256Gcm { key, iv } | Chacha20Poly1305 { key, iv }) = secrets else {
        panic!("the record layer lacks a cipher of the provider")
    };
    (key, iv)
}

/// Repeats `step` on the rest of `input` until it returns `None`, and returns its output.
fn exchange_flight(mut input: Vec<u8>, mut step: impl FnMut(&mut [u8], &mut Vec<u8>) -> Option<usize>) -> Vec<u8> {
    let mut output = Vec::new();
    while let Some(consumed_bytes) = step(&mut input, &mut output) {
        input.drain(..consumed_bytes);
    }
    output
}

/// Returns the consumed input, or `None` if the handshake waits for the other side or is complete.
fn handle_status<Data>(status: UnbufferedStatus<'_, '_, Data>, output: &mut Vec<u8>) -> Option<usize> {
    match status.state.unwrap() {
        ConnectionState::EncodeTlsData(mut record) => {
            let mut buffer = [0; 4 << 10];
            let length = record.encode(&mut buffer).unwrap();
            output.extend_from_slice(&buffer[..length]);
        }
        ConnectionState::TransmitTlsData(transmission) => transmission.done(),
        _ => return None,
    }
    Some(status.discard)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::build_proptest_config;

    fn build_record(content: &[u8], content_type: ContentType, padding_bytes: usize) -> Action {
        Action::Record { inner_plaintext: [content, &[content_type.into()]].concat(), padding_bytes }
    }

    /// Most actions are valid, so that a run gets past its first few.
    fn generate_actions() -> impl Strategy<Value = Vec<Action>> {
        let length = || prop_oneof![8 => 0..40usize, 1 => 16_380..16_388usize];
        let protocol_byte = || prop::sample::select(&[0, 1, 2, 20, 21, 22, 23, 24, 90][..]);
        let split_key_update = (0..=5usize, 0..2u8).prop_map(|(index, request)| {
            let message = [24, 0, 0, 1, request];
            let records =
                [&message[..index], &message[index..]].map(|part| build_record(part, ContentType::Handshake, 0));
            records.into_iter().chain([Action::SwitchKey]).collect()
        });
        let action = prop_oneof![
            20 => (length(), 0..3usize)
                .prop_map(|(length, padding)| build_record(&vec![7; length], ContentType::ApplicationData, padding)),
            6 => prop_oneof![20 => 0..2u8, 1 => any::<u8>()].prop_map(|request| Action::KeyUpdate { request }),
            10 => prop_oneof![1..30usize, Just(usize::MAX)].prop_map(|chunk_bytes| Action::Deliver { chunk_bytes }),
            10 => length().prop_map(|plaintext_bytes| Action::Answer { plaintext_bytes }),
            2 => (0..4u8, protocol_byte()).prop_map(|(level, code)| build_record(&[level, code], ContentType::Alert, 0)),
            1 => (prop::collection::vec(protocol_byte(), 0..7), length())
                .prop_map(|(inner_plaintext, padding_bytes)| Action::Record { inner_plaintext, padding_bytes }),
            1 => prop_oneof![
                Just(Action::SwitchKey),
                prop::collection::vec(protocol_byte(), 1..8).prop_map(Action::RawBytes),
                any::<usize>().prop_map(|bit_index| Action::FlipBit { bit_index }),
            ],
        ];
        let group = prop_oneof![20 => action.prop_map(|action| vec![action]), 1 => split_key_update];
        prop::collection::vec(group, 0..40).prop_map(|groups| groups.concat())
    }

    proptest! {
        #![proptest_config(build_proptest_config(1_500))]

        #[test]
        fn record_layer_agrees_with_rustls(suite_index in 0..3usize, actions in generate_actions()) {
            compare_record_layers(suite_index, actions);
        }
    }

    #[test]
    fn sending_key_is_updated_at_its_limit() {
        for suite_index in 0..CONFIGS.len() {
            let answers = [1, 40 << 14, 1].map(|plaintext_bytes| Action::Answer { plaintext_bytes });
            compare_record_layers(suite_index, answers.into_iter().cycle().take(15));
        }
    }

    #[test]
    fn every_suite_permits_the_records_of_one_key() {
        for suite in aws_lc_rs::ALL_CIPHER_SUITES.iter().filter_map(|suite| suite.tls13()) {
            assert!(suite.common.confidentiality_limit >= 1 << 24, "{suite:?}");
        }
    }
}
