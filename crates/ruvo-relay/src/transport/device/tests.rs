//! Device sockets against an echo server, both on the caller's thread and on I/O threads.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message as _;
use rustls::crypto::cipher::{InboundOpaqueMessage, MessageDecrypter, MessageEncrypter, OutboundPlainMessage};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{
    AlertDescription, ClientConfig, ClientConnection, ConnectionTrafficSecrets, ContentType, ProtocolVersion,
    RootCertStore,
};
use ruvo_protocol::limits::{MAX_FRAME_BYTES, MAX_LOGIN_FRAME_BYTES};
use ruvo_protocol::wire::{self, ErrorCode};
use ruvo_protocol::{FRAGMENT_SUBPROTOCOL, FragmentAssembler, MAX_FRAGMENT_BYTES};
use tungstenite::protocol::frame::coding::CloseCode;
use tungstenite::{ClientRequestBuilder, Message, WebSocket};

use super::{DeviceCommand, DeviceEvent, DeviceSettings, MIN_BUFFERED_BYTES};
use crate::TlsFiles;
use crate::testing::{ClientStream, TEST_TIMEOUT, TestCluster, UPGRADE_REQUEST, connect_tls, encode_client_frame};
use crate::transport::{SharedCounters, TransportEvents};

/// Greets each connection and echoes its messages. "login" also lifts the size limit, "close" closes the connection,
/// and "triple" is echoed three times.
struct EchoServer {
    address: SocketAddr,
    client_files: TlsFiles,
    counters: SharedCounters,
    /// The events other than `Connected` and `Frame`.
    event_receiver: mpsc::Receiver<DeviceEvent>,
    _stop_sender: mpsc::Sender<()>,
    _cluster: TestCluster,
}

impl EchoServer {
    fn start(io_thread_count: usize, configure: impl Fn(&mut DeviceSettings)) -> Self {
        let cluster = TestCluster::new(1);
        let mut settings = cluster.build_settings(0);
        settings.devices.io_thread_count = io_thread_count;
        configure(&mut settings.devices);
        let counters = settings.peers.counters.clone();
        let (mut transport, address) = cluster.start_transport(settings);
        let (event_sender, event_receiver) = mpsc::channel();
        let (_stop_sender, stop_receiver) = mpsc::channel();
        std::thread::spawn(move || {
            let mut events = TransportEvents::default();
            // The deadline is too late to hide a missed wake-up.
            while stop_receiver.try_recv() == Err(mpsc::TryRecvError::Empty) {
                transport.receive(Some(Instant::now() + 2 * TEST_TIMEOUT), &mut events).unwrap();
                for (connection_id, event) in events.devices.drain(..) {
                    let send = |frame: &Bytes| DeviceCommand::Send(frame.clone());
                    let commands = match &event {
                        DeviceEvent::Connected => vec![send(&"greeting".into())],
                        DeviceEvent::Frame(frame) => match &frame[..] {
                            b"login" => vec![DeviceCommand::LiftLoginLimit, send(frame)],
                            b"close" => vec![send(frame), DeviceCommand::Close, send(frame)],
                            b"triple" => vec![send(frame), send(frame), send(frame)],
                            _ => vec![send(frame)],
                        },
                        _ => event_sender.send(event).map_or(Vec::new(), |()| Vec::new()),
                    };
                    commands.into_iter().for_each(|command| transport.devices.apply_command(connection_id, command));
                }
                transport.flush();
            }
        });
        Self {
            address,
            client_files: cluster.issue_node_files(0),
            counters,
            event_receiver,
            _stop_sender,
            _cluster: cluster,
        }
    }

    fn connect_tls(&self) -> ClientStream {
        connect_tls(self.address, &self.client_files)
    }

    fn connect(&self) -> WebSocket<ClientStream> {
        let (mut client, _) = tungstenite::client("wss://relay.test/v1", self.connect_tls()).unwrap();
        assert_eq!(client.read().unwrap().into_data(), "greeting");
        client
    }

    fn log_in(&self) -> WebSocket<ClientStream> {
        let mut client = self.connect();
        assert_echo(&mut client, "login".into());
        client
    }

    fn receive_event(&self) -> DeviceEvent {
        self.event_receiver.recv_timeout(TEST_TIMEOUT).unwrap()
    }
}

/// Runs `test` in both threading modes, and checks that it leaves an earlier connection unaffected.
fn run_with_settings(configure: impl Fn(&mut DeviceSettings), test: impl Fn(&EchoServer)) {
    for io_thread_count in [0, 2] {
        let server = EchoServer::start(io_thread_count, &configure);
        let mut other_client = server.log_in();
        test(&server);
        assert_echo(&mut other_client, "unaffected".into());
    }
}

fn run_test(test: impl Fn(&EchoServer)) {
    run_with_settings(|_| {}, test);
}

fn assert_echo(client: &mut WebSocket<ClientStream>, payload: Bytes) {
    client.send(Message::Binary(payload.clone())).unwrap();
    assert!(read_message(client) == Message::Binary(payload));
}

/// Skips heartbeats, which a large upload causes on a busy machine.
fn read_message(client: &mut WebSocket<ClientStream>) -> Message {
    std::iter::repeat_with(|| client.read().unwrap()).find(|it| *it != Message::Pong(Bytes::new())).unwrap()
}

#[test]
fn queued_handshake_gets_one_byte_and_completes_later() {
    let cluster = TestCluster::new(1);
    let mut settings = cluster.build_settings(0);
    settings.devices.io_thread_count = 0;
    let ((mut transport, address), mut events) = (cluster.start_transport(settings), TransportEvents::default());
    let mut client = connect_tls(address, &cluster.issue_node_files(0));
    client.conn.write_tls(&mut client.sock).unwrap();
    client.sock.set_nonblocking(true).unwrap();
    let deadline = Instant::now() + TEST_TIMEOUT;
    let mut receive_events = |transport: &mut crate::transport::Transport| {
        assert!(Instant::now() < deadline);
        transport.receive(Some(Instant::now() + Duration::from_millis(5)), &mut events).unwrap();
        events.devices.iter().any(|(_, event)| *event == DeviceEvent::Connected)
    };
    // Without a flush, no round has time for a key exchange.
    while client.sock.peek(&mut [0]).is_err() {
        receive_events(&mut transport);
    }
    assert_eq!(client.sock.peek(&mut [0; 16]).unwrap(), 1);

    client.sock.set_nonblocking(false).unwrap();
    let upgrade = std::thread::spawn(move || {
        client.write_all(UPGRADE_REQUEST.as_ref()).and_then(|()| client.flush()).map(|()| client)
    });
    while !receive_events(&mut transport) {
        transport.flush();
    }
    upgrade.join().unwrap().unwrap();
}

#[test]
fn slow_upload_gets_heartbeats() {
    run_test(|server| {
        let (mut client, payload) = (server.log_in(), generate_payload(1_000));
        let frame = encode_client_frame(0x82, &payload);
        for part in frame.chunks(100) {
            client.get_mut().write_all(part).unwrap();
            client.get_mut().flush().unwrap();
            std::thread::sleep(Duration::from_millis(150));
        }
        assert_eq!(client.read().unwrap(), Message::Pong(Bytes::new()));
        assert_eq!(read_message(&mut client), Message::Binary(payload));
    });
}

fn assert_rejection(client: &mut WebSocket<ClientStream>, expected_code: ErrorCode, expected_close_code: CloseCode) {
    let frame = wire::ServerFrame::decode(read_message(client).into_data()).unwrap();
    let Some(wire::server_message::Kind::Error(error)) = &frame.messages[0].kind else { panic!("{frame:?}") };
    assert_eq!(error.code(), expected_code);
    let Message::Close(Some(close_frame)) = client.read().unwrap() else { panic!("expected a close frame") };
    assert_eq!((close_frame.code, close_frame.reason.as_str()), (expected_close_code, error.message.as_str()));
}

fn generate_payload(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

#[test]
fn messages_of_every_length_format_round_trip() {
    run_test(|server| {
        let mut client = server.log_in();
        for length in [0, 1, 125, 126, 16_384, 65_535, 65_536, MAX_FRAME_BYTES] {
            assert_echo(&mut client, generate_payload(length));
        }
    });
}

#[test]
fn input_may_arrive_one_byte_at_a_time() {
    run_test(|server| {
        let ClientStream { conn: mut connection, sock: mut socket } = server.connect_tls();
        let frames = [(0x02, "frag"), (0x89, "ping"), (0x80, "ment")]
            .map(|(byte, text)| encode_client_frame(byte, text.as_bytes()));
        connection.writer().write_all(&[UPGRADE_REQUEST.as_bytes(), &frames.concat()].concat()).unwrap();
        let mut output = Vec::new();
        while !output.ends_with(b"fragment") {
            let mut records = Vec::new();
            connection.write_tls(&mut records).unwrap();
            for byte in records.chunks(1) {
                socket.write_all(byte).unwrap();
                std::thread::yield_now();
            }
            assert_ne!(connection.read_tls(&mut socket).unwrap(), 0);
            connection.process_new_packets().unwrap();
            let _would_block = connection.reader().read_to_end(&mut output);
        }
        assert!(output.windows(6).any(|window| window == b"\x8a\x04ping"));
    });
}

#[test]
fn one_round_costs_one_read_and_one_write() {
    let server = EchoServer::start(0, |_| {});
    let mut client = server.log_in();
    let initial_counters = server.counters.load();
    for _ in 0..100 {
        client.send(Message::binary("triple")).unwrap();
        (0..3).for_each(|_| drop(client.read().unwrap()));
    }
    // Either reading may precede the count of the last write.
    let counters = server.counters.load();
    assert!((99..=101).contains(&(counters.device_write_count - initial_counters.device_write_count)));
    assert_eq!(counters.device_read_count - initial_counters.device_read_count, 100);
}

#[test]
fn tls_key_update_keeps_the_connection_working() {
    run_test(|server| {
        let mut client = server.log_in();
        for _ in 0..3 {
            client.get_mut().conn.refresh_traffic_keys().unwrap();
            assert_echo(&mut client, "rekeyed".into());
        }
    });
}

#[test]
fn tls_key_update_before_the_first_response_is_answered() {
    run_test(|server| {
        let mut stream = server.connect_tls();
        stream.conn.complete_io(&mut stream.sock).unwrap();
        stream.conn.refresh_traffic_keys().unwrap();
        let (mut client, _) = tungstenite::client("wss://relay.test/v1", stream).unwrap();
        assert_eq!(client.read().unwrap().into_data(), "greeting");
        assert_echo(&mut client, "rekeyed".into());
    });
}

#[test]
fn every_cipher_suite_works() {
    run_test(|server| {
        for suite in aws_lc_rs::ALL_CIPHER_SUITES.iter().filter(|suite| suite.tls13().is_some()) {
            let provider = CryptoProvider { cipher_suites: vec![*suite], ..aws_lc_rs::default_provider() };
            let mut roots = RootCertStore::empty();
            roots.add(CertificateDer::from_pem_file(&server.client_files.ca_certificate).unwrap()).unwrap();
            let builder = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
            let config = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
            let mut stream = server.connect_tls();
            stream.conn = ClientConnection::new(config.into(), "relay.test".try_into().unwrap()).unwrap();
            let (mut client, _) = tungstenite::client("wss://relay.test/v1", stream).unwrap();
            assert_eq!(client.read().unwrap().into_data(), "greeting");
            assert_echo(&mut client, generate_payload(1_000));
            assert_eq!(client.get_ref().conn.negotiated_cipher_suite(), Some(*suite));
        }
    });
}

/// A logged-in client that encrypts and decrypts single TLS records.
struct RecordClient {
    socket: TcpStream,
    encrypter: (u64, Box<dyn MessageEncrypter>),
    decrypter: (u64, Box<dyn MessageDecrypter>),
}

impl RecordClient {
    fn new(server: &EchoServer) -> Self {
        let ClientStream { conn: connection, sock: socket } = server.log_in().into_inner();
        let algorithm = connection.negotiated_cipher_suite().unwrap().tls13().unwrap().aead_alg;
        let secrets = connection.dangerous_extract_secrets().unwrap();
        let [sending, receiving] = [secrets.tx, secrets.rx].map(|secrets| match secrets {
            (sequence, ConnectionTrafficSecrets::Aes128Gcm { key, iv }) => (sequence, key, iv),
            _ => panic!("expected AES-128-GCM"),
        });
        let encrypter = (sending.0, algorithm.encrypter(sending.1, sending.2));
        Self { socket, encrypter, decrypter: (receiving.0, algorithm.decrypter(receiving.1, receiving.2)) }
    }

    fn encrypt_record(&mut self, typ: ContentType, payload: &[u8]) -> Vec<u8> {
        let message = OutboundPlainMessage { typ, version: ProtocolVersion::TLSv1_2, payload: payload.into() };
        self.encrypter.0 += 1;
        self.encrypter.1.encrypt(message, self.encrypter.0 - 1).unwrap().encode()
    }

    fn read_record(&mut self) -> (ContentType, Vec<u8>) {
        let mut header = [0; 5];
        self.socket.read_exact(&mut header).unwrap();
        let mut payload = vec![0; u16::from_be_bytes([header[3], header[4]]).into()];
        self.socket.read_exact(&mut payload).unwrap();
        let message = InboundOpaqueMessage::new(header[0].into(), ProtocolVersion::TLSv1_2, &mut payload);
        self.decrypter.0 += 1;
        let message = self.decrypter.1.decrypt(message, self.decrypter.0 - 1).unwrap();
        (message.typ, message.payload.to_vec())
    }
}

#[test]
fn server_can_write_while_a_tls_handshake_message_is_incomplete() {
    run_test(|server| {
        let mut client = RecordClient::new(server);
        let frame_record = client.encrypt_record(ContentType::ApplicationData, &encode_client_frame(0x82, b"echo"));
        let partial_key_update = client.encrypt_record(ContentType::Handshake, &[24, 0]);
        client.socket.write_all(&[frame_record, partial_key_update].concat()).unwrap();
        assert_eq!(client.read_record(), (ContentType::ApplicationData, b"\x82\x04echo".to_vec()));
    });
}

#[test]
fn padded_tls_record_is_accepted_in_single_bytes() {
    run_test(|server| {
        let mut client = RecordClient::new(server);
        // The content type 0 is the last byte of the padding.
        let inner_plaintext = [encode_client_frame(0x82, b"echo"), vec![23, 0, 0]].concat();
        for byte in client.encrypt_record(ContentType::Unknown(0), &inner_plaintext) {
            client.socket.write_all(&[byte]).unwrap();
        }
        assert_eq!(client.read_record(), (ContentType::ApplicationData, b"\x82\x04echo".to_vec()));
    });
}

#[test]
fn invalid_tls_records_get_a_fatal_alert() {
    use AlertDescription::{BadRecordMac, DecodeError, IllegalParameter, RecordOverflow, UnexpectedMessage};
    use ContentType::{Alert, ApplicationData, Handshake};
    type BuildInput = fn(&mut RecordClient) -> Vec<u8>;
    let cases: [(BuildInput, AlertDescription); 14] = [
        (
            |client| {
                let mut record = client.encrypt_record(ApplicationData, b"modified");
                record[7] ^= 1;
                record
            },
            BadRecordMac,
        ),
        (|client| client.encrypt_record(ApplicationData, b"").repeat(2), BadRecordMac),
        (|_| vec![23, 3, 3, 0, 0], BadRecordMac),
        (|client| client.encrypt_record(ApplicationData, &[0; 16_385]), RecordOverflow),
        (|_| vec![21, 3, 3, 0, 2, 1, 0], UnexpectedMessage),
        (|client| client.encrypt_record(ContentType::Unknown(0), &[0]), UnexpectedMessage),
        (|client| client.encrypt_record(Handshake, b""), UnexpectedMessage),
        (|client| client.encrypt_record(Handshake, &[24, 0, 0, 1, 2]), IllegalParameter),
        (|client| client.encrypt_record(Alert, b""), UnexpectedMessage),
        (|client| client.encrypt_record(Alert, &[1, 0, 0]), DecodeError),
        (|client| client.encrypt_record(Alert, &[3, 90]), IllegalParameter),
        // The legacy version is authenticated.
        (|client| [&[23, 3, 1], &client.encrypt_record(ApplicationData, b"x")[3..]].concat(), BadRecordMac),
        (|client| client.encrypt_record(Handshake, &[24, 0, 0, 1, 0, 24]), UnexpectedMessage),
        (
            |client| [client.encrypt_record(Handshake, &[24]), client.encrypt_record(ApplicationData, b"x")].concat(),
            UnexpectedMessage,
        ),
    ];
    run_test(|server| {
        for (build_input, expected_alert) in cases {
            let mut client = RecordClient::new(server);
            let input = build_input(&mut client);
            client.socket.write_all(&input).unwrap();
            assert_eq!(client.read_record(), (ContentType::Alert, vec![2, expected_alert.into()]));
            assert_eq!(server.receive_event(), DeviceEvent::Closed);
        }
    });
}

#[test]
fn close_follows_the_earlier_frames_and_ends_the_connection() {
    run_test(|server| {
        let mut client = server.connect();
        assert_echo(&mut client, "close".into());
        assert!(client.read().unwrap().is_close());
        assert_eq!(client.get_mut().read(&mut [0]).unwrap(), 0, "expected close_notify");
        assert_eq!(server.receive_event(), DeviceEvent::Closed);

        let mut client = server.connect();
        client.close(None).unwrap();
        assert!(client.read().unwrap().is_close());
        assert_eq!(server.receive_event(), DeviceEvent::Closed);

        drop(server.connect());
        assert_eq!(server.receive_event(), DeviceEvent::Closed);
    });
}

#[test]
fn oversized_and_malformed_frames_get_an_error() {
    run_test(|server| {
        let mut client = server.connect();
        assert_echo(&mut client, generate_payload(MAX_LOGIN_FRAME_BYTES));
        client.send(Message::Binary(generate_payload(MAX_LOGIN_FRAME_BYTES + 1))).unwrap();
        assert_rejection(&mut client, ErrorCode::LimitExceeded, CloseCode::Size);

        // The client reads the error only after it has written everything.
        let mut client = server.log_in();
        client.send(Message::Binary(generate_payload(2 * MAX_FRAME_BYTES))).unwrap();
        assert_rejection(&mut client, ErrorCode::LimitExceeded, CloseCode::Size);

        let mut client = server.log_in();
        client.send(Message::text("text")).unwrap();
        assert_rejection(&mut client, ErrorCode::Malformed, CloseCode::Unsupported);

        let mut client = server.log_in();
        client.get_mut().write_all(&[0x82, 0x00]).unwrap();
        assert_rejection(&mut client, ErrorCode::Malformed, CloseCode::Protocol);
    });
}

#[test]
fn invalid_upgrade_requests_get_an_http_error() {
    run_test(|server| {
        let cases = [
            (UPGRADE_REQUEST.replace("/v1", "/v2"), "404", "endpoint is /v1"),
            (UPGRADE_REQUEST.replace("GET", "POST"), "400", "only GET"),
            ("GET /v1 HTTP/1.1\r\n\r\n".to_owned(), "400", "Connection: upgrade"),
            (format!("GET /v1 HTTP/1.1\r\nCookie: {}", "x".repeat(100_000)), "431", "exceeds 8192 bytes"),
        ];
        for (request, expected_status, expected_text) in cases {
            let mut stream = server.connect_tls();
            stream.write_all(request.as_bytes()).unwrap();
            let response = std::io::read_to_string(stream).unwrap();
            assert!(
                response.starts_with(&format!("HTTP/1.1 {expected_status}")) && response.contains(expected_text),
                "{response}"
            );
        }
    });
}

#[test]
fn invalid_tls_gets_an_alert() {
    run_test(|server| {
        let mut socket = TcpStream::connect(server.address).unwrap();
        socket.write_all(UPGRADE_REQUEST.as_bytes()).unwrap();
        let mut response = Vec::new();
        socket.read_to_end(&mut response).unwrap();
        assert_eq!(response.first(), Some(&u8::from(ContentType::Alert)));

        let mut client = server.log_in();
        client.get_mut().sock.write_all(&[[0x17, 3, 3, 0, 32].as_slice(), &[0; 32]].concat()).unwrap();
        assert!(client.read().unwrap_err().to_string().contains("BadRecordMac"));
        assert_eq!(server.receive_event(), DeviceEvent::Closed);
    });
}

#[test]
fn endless_handshake_message_is_cut_off() {
    run_test(|server| {
        // A ClientHello of 65,535 bytes, in records of one byte each.
        let message = [1, 0, 0xff, 0xff].into_iter().chain([0; 20_000]);
        let records: Vec<u8> = message.flat_map(|byte| [0x16, 3, 1, 0, 1, byte]).collect();
        let mut socket = TcpStream::connect(server.address).unwrap();
        socket.set_read_timeout(Some(TEST_TIMEOUT / 2)).unwrap();
        socket.write_all(&records).unwrap();
        socket.read_to_end(&mut Vec::new()).unwrap();
    });
}

#[test]
fn endless_input_before_the_login_is_cut_off() {
    run_test(|server| {
        let pongs = encode_client_frame(0x8a, b"").repeat(100_000);
        let mut client = server.log_in();
        client.get_mut().write_all(&pongs).unwrap();
        assert_echo(&mut client, "logged in".into());

        let mut unauthenticated_client = server.connect();
        let _may_be_evicted = unauthenticated_client.get_mut().write_all(&pongs);
        assert_eq!(server.receive_event(), DeviceEvent::Closed);
    });
}

#[test]
fn unfinished_handshakes_time_out_and_free_their_sockets() {
    let configure = |settings: &mut DeviceSettings| {
        settings.server.handshake_timeout = Duration::from_secs(2);
        settings.max_socket_count = 3;
    };
    run_with_settings(configure, |server| {
        let mut silent_socket = TcpStream::connect(server.address).unwrap();
        let mut partial_stream = server.connect_tls();
        partial_stream.write_all(b"GET /v1 HT").unwrap();
        // This connection waits in the backlog until one of the others has timed out.
        server.log_in();
        assert!(server.counters.load().device_rejection_count > 0);
        assert_eq!(silent_socket.read(&mut [0]).unwrap(), 0);
        assert_eq!(partial_stream.sock.read(&mut [0]).unwrap(), 0);
    });
}

#[test]
fn silent_socket_is_evicted_at_the_limit() {
    let configure = |settings: &mut DeviceSettings| {
        settings.server.handshake_timeout = Duration::from_secs(600);
        settings.max_socket_count = 2;
    };
    run_with_settings(configure, |server| {
        let mut silent_socket = TcpStream::connect(server.address).unwrap();
        server.log_in();
        assert_eq!(silent_socket.read(&mut [0]).unwrap(), 0);
    });
}

#[test]
fn slow_reader_is_blocked_and_then_drained() {
    run_test(|server| {
        let mut client = server.log_in();
        let payload = generate_payload(MAX_FRAME_BYTES);
        client.send(Message::Binary(payload.clone())).unwrap();
        assert_eq!(server.receive_event(), DeviceEvent::Blocked);
        assert!(read_message(&mut client).into_data() == payload);
        assert_eq!(server.receive_event(), DeviceEvent::Drained);
    });
}

#[test]
fn device_that_never_reads_is_closed() {
    run_test(|server| {
        let mut client = server.log_in();
        let payload = generate_payload(1 << 20);
        assert!((0..200).any(|_| client.send(Message::Binary(payload.clone())).is_err()));
        while server.receive_event() != DeviceEvent::Closed {}
    });
}

#[test]
fn incomplete_messages_cannot_exceed_max_buffered_bytes() {
    run_with_settings(
        |settings| settings.server.max_buffered_bytes = MIN_BUFFERED_BYTES,
        |server| {
            let frame = encode_client_frame(0x82, &generate_payload(MAX_FRAME_BYTES));
            let mut clients: Vec<_> = (0..6).map(|_| server.log_in()).collect();
            for client in &mut clients {
                let _may_be_evicted = client.get_mut().write_all(&frame[..frame.len() - 1_000]);
            }
            assert_eq!([server.receive_event(), server.receive_event()], [DeviceEvent::Closed, DeviceEvent::Closed]);
        },
    );
}

#[test]
fn plaintext_needs_its_setting_and_a_browser_gets_fragments() {
    let connect = |server: &EchoServer| {
        let request = ClientRequestBuilder::new("ws://relay.test/v1".parse().unwrap());
        let request = request.with_sub_protocol("other").with_sub_protocol(FRAGMENT_SUBPROTOCOL);
        tungstenite::client(request, TcpStream::connect(server.address).unwrap()).ok().map(|(client, _)| client)
    };
    assert!(connect(&EchoServer::start(0, |_| ())).is_none());
    run_with_settings(
        |settings| settings.server.allows_plaintext = true,
        |server| {
            let (mut client, mut assembler) = (connect(server).unwrap(), FragmentAssembler::default());
            for frame in [Bytes::from("greeting"), "login".into(), vec![7; 100_000].into()] {
                if frame != "greeting" {
                    client.send(Message::Binary(frame.clone())).unwrap();
                }
                let fragments = std::iter::repeat_with(|| client.read().unwrap().into_data());
                let mut fragments = fragments.inspect(|fragment| assert!(fragment.len() <= MAX_FRAGMENT_BYTES));
                assert_eq!(fragments.find_map(|fragment| assembler.add_fragment(&fragment).unwrap()), Some(frame));
            }
        },
    );
}
