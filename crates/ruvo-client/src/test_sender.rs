//! Another account's device, which encrypts for a [`ScriptedDevice`] without a relay.

use bytes::Bytes;
use prost::Message;
use ruvo_history::Operation;
use ruvo_history::testing::TestDevice;
use ruvo_protocol::DeviceAddress;
use ruvo_protocol::wire::{DeviceListChange, Envelope};
use vodozemac::megolm::{GroupSession, SessionConfig};

use crate::crypto::identity::Identity;
use crate::crypto::olm::OlmChannel;
use crate::device::tests::ScriptedDevice;
use crate::store::Store;
use crate::store::tests::create_store;
use crate::wire::{Body, CipherSuite, MegolmCiphertext, MegolmKey, OperationBatch, body, device_message};

pub struct TestSender {
    pub history: TestDevice,
    recipient: DeviceAddress,
    store: (Store, tempfile::TempDir),
    megolm: GroupSession,
    session_id: i64,
    /// The header that the next envelope carries.
    key_header: Bytes,
}

impl TestSender {
    /// Creates an account, whose device list `recipient` has if `is_known`.
    pub fn new(recipient: &mut ScriptedDevice, is_known: bool) -> Self {
        let (keys, mut history, device) = (Identity::generate(0), TestDevice::new(1, 1), &mut recipient.device);
        let entry =
            DeviceListChange::create_account(keys.public_keys().to_wire(), None).sign(|text| keys.sign_text(text));
        history.local_device.address.account_id = entry.derive_account_id();
        if is_known {
            device.store_device_list(history.account_id(), &[entry]).unwrap();
        }
        let (recipient, megolm) = (device.membership().address, GroupSession::new(SessionConfig::version_1()));
        let mut sender =
            Self { history, recipient, store: create_store(), megolm, session_id: 0, key_header: Bytes::new() };
        let (peer_keys, prekey) = (device.identity().public_keys(), device.identity().sign_fallback_key());
        assert!(sender.open_channel().create_session(&keys, &peer_keys, &prekey).unwrap());
        sender.rotate_key();
        sender
    }

    pub fn rotate_key(&mut self) {
        (self.megolm, self.session_id) = (GroupSession::new(SessionConfig::version_1()), self.session_id + 1);
        let key = MegolmKey { session_id: self.session_id, key: self.megolm.session_key().to_bytes().into() };
        let ciphertext = self.open_channel().encrypt(device_message::Kind::MegolmKey(key)).unwrap().unwrap();
        self.key_header = ciphertext.encode_to_vec().into();
    }

    pub fn encrypt(&mut self, operation: &Operation) -> Envelope {
        let plaintext = OperationBatch::from_operations(std::slice::from_ref(operation)).encode_to_vec();
        let ciphertext = self.megolm.encrypt(plaintext).to_bytes().into();
        self.build_envelope(Some(body::Kind::Megolm(MegolmCiphertext { session_id: self.session_id, ciphertext })))
    }

    /// Returns a page of a sync answer.
    pub fn supply_operation(&mut self, operation: &Operation) -> Envelope {
        let page = device_message::Kind::Operations(OperationBatch::from_operations(std::slice::from_ref(operation)));
        self.build_envelope(self.open_channel().encrypt(page).unwrap().map(body::Kind::Olm))
    }

    fn build_envelope(&mut self, kind: Option<body::Kind>) -> Envelope {
        Envelope {
            sender_account_id: self.history.account_id().to_bytes(),
            sender_device_index: 1,
            body: Body { cipher_suite: CipherSuite::OlmMegolmV1.into(), kind }.encode_to_vec().into(),
            header: std::mem::take(&mut self.key_header),
        }
    }

    fn open_channel(&self) -> OlmChannel<'_> {
        OlmChannel { store: &self.store.0, own_address: self.history.local_device.address, peer: self.recipient }
    }
}
