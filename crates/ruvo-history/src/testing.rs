//! Devices without a relay or encryption, for tests and examples. Their methods panic on an error.

mod simulation;

use bytes::Bytes;
use ed25519_dalek::{Signer, SigningKey};
use rand::SeedableRng;
use rand::rngs::StdRng;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};
pub use simulation::Simulation;

use crate::{
    Change, Changes, ConversationId, ConversationSummary, Created, Digest, Direction, Draft, History, HistoryError,
    HistoryStore, LocalDevice, Member, MembershipCache, MemoryStore, Message, Operation, OperationHandle, Sealed,
    StateScope, SyncFilter, SyncRequest, VersionVector, compute_hash,
};

/// The size of a page in [`TestDevice::read_missing`]. It is small, so that most answers have several pages.
const SYNC_PAGE_BYTES: usize = 2_000;

thread_local! {
    /// The membership operations that this thread's evaluations have visited. Tests measure work with it.
    pub static EVALUATED_OPERATION_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// A store, with the keys and the random numbers of its device.
pub struct TestDevice<S = MemoryStore> {
    /// The device's address and incarnation.
    pub local_device: LocalDevice,
    /// The device's store.
    pub store: S,
    /// Whether the device knows that it may lack operations, as after its mailbox expired.
    pub has_gap: bool,
    membership_cache: MembershipCache,
    rng: StdRng,
}

/// Everything that a device shows of one conversation. Devices of one account with the same operations have equal ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    /// The totals.
    pub summary: ConversationSummary,
    /// The messages, with the default in place of their handles.
    pub messages: Vec<Message>,
    /// The members.
    pub members: Vec<Member>,
    /// The conversation's and the account's register [`Self::STATE_KEY`].
    pub states: [Option<Bytes>; 2],
    /// The applied set.
    pub version_vector: VersionVector,
    /// The digest.
    pub digest: Digest,
}

impl Snapshot {
    /// The register that a snapshot includes.
    pub const STATE_KEY: &str = "title";
}

impl TestDevice {
    /// Creates a device with an empty store in memory.
    pub fn new(account_number: u32, device_index: u32) -> Self {
        Self::with_store(account_number, device_index, MemoryStore::default())
    }

    /// Returns the ID of the account with `account_number`.
    pub fn derive_account_id(account_number: u32) -> AccountId {
        AccountId(crate::compute_short_hash([&account_number.to_be_bytes()[..]]))
    }

    /// Returns the signing key of any test device.
    pub fn derive_signing_key(device: DeviceAddress) -> SigningKey {
        SigningKey::from_bytes(&compute_hash([&device.account_id.0[..], &device.device_index.0.to_be_bytes()]))
    }
}

impl<S: HistoryStore> TestDevice<S> {
    /// Creates a device in its first incarnation.
    pub fn with_store(account_number: u32, device_index: u32, store: S) -> Self {
        let account_id = TestDevice::derive_account_id(account_number);
        let address = DeviceAddress { account_id, device_index: DeviceIndex(device_index) };
        let rng = StdRng::seed_from_u64((u64::from(account_number) << 32) | u64::from(device_index));
        let local_device = LocalDevice { address, incarnation: 1 };
        Self { local_device, store, has_gap: false, membership_cache: MembershipCache::default(), rng }
    }

    /// The device's account.
    pub fn account_id(&self) -> AccountId {
        self.local_device.address.account_id
    }

    /// Starts a transaction.
    pub fn open_history(&mut self) -> History<'_> {
        History::new(&mut self.store, &mut self.membership_cache, self.local_device)
    }

    /// Forgets everything that is not in the store.
    pub fn restart(&mut self) {
        self.membership_cache = MembershipCache::default();
    }

    /// Creates pending operations.
    pub fn create(&mut self, draft: Draft, wall_time_ms: u64) -> Result<Created, HistoryError> {
        let mut history = History::new(&mut self.store, &mut self.membership_cache, self.local_device);
        history.create(draft, wall_time_ms, &mut self.rng)
    }

    /// Seals a pending operation.
    pub fn seal(&mut self, handle: OperationHandle, relay_time_ms: u64) -> Sealed {
        let signing_key = TestDevice::derive_signing_key(self.local_device.address);
        let sign_text = |text: &[u8]| signing_key.sign(text).to_bytes();
        let has_gap = self.has_gap;
        let mut history = self.open_history();
        let mut seal_operation = || {
            if history.get_operation(handle)?.header.payload.action.is_confirmation() && !has_gap {
                history.complete_cutoff(handle)?;
            }
            history.seal(handle, relay_time_ms, sign_text)
        };
        seal_operation().expect("the handle is of an own operation")
    }

    /// Creates and seals the operations of `draft`.
    pub fn publish_draft(&mut self, draft: Draft, time_ms: u64) -> (ConversationId, Vec<Operation>) {
        let created = self.create(draft, time_ms).expect("the draft is allowed");
        (created.conversation_id, created.handles.iter().map(|&handle| self.seal(handle, time_ms).operation).collect())
    }

    /// Creates and seals the operations of `change`.
    pub fn publish(&mut self, conversation_id: ConversationId, change: Change, time_ms: u64) -> Vec<Operation> {
        self.publish_draft(Draft::Change { conversation_id, change }, time_ms).1
    }

    /// Starts a direct conversation. Other devices learn of it from its first message.
    pub fn open_direct(&mut self, peer: AccountId) -> ConversationId {
        self.publish_draft(Draft::OpenDirect { peer }, 1).0
    }

    /// Creates and seals a text message.
    pub fn send_text(&mut self, conversation_id: ConversationId, text: &str, time_ms: u64) -> Operation {
        let mut operations = self.publish(conversation_id, Change::Send(crate::Content::from_text(text)), time_ms);
        operations.pop().expect("a message is an operation")
    }

    /// Encodes, decodes and applies `operations` as one batch from their authors.
    pub fn receive<'a>(&mut self, operations: impl IntoIterator<Item = &'a Operation>) -> Changes {
        self.receive_from(None, operations)
    }

    /// Like [`Self::receive`], from the account `supplier` if there is one.
    fn receive_from<'a>(
        &mut self,
        supplier: Option<AccountId>,
        operations: impl IntoIterator<Item = &'a Operation>,
    ) -> Changes {
        let account_id = self.account_id();
        let operations = operations.into_iter().map(|operation| {
            let supplier = supplier.unwrap_or(operation.header.payload.identity.author);
            let decoded = Operation::decode(operation.encode()).expect("the operation is well-formed");
            decoded.authenticate(account_id, supplier, |_| None).expect("the operation is addressed to this account")
        });
        let mut history = self.open_history();
        history.apply(&operations.collect::<Vec<_>>()).expect("the store works");
        history.take_changes()
    }

    /// Returns all operations that answer `request`.
    pub fn read_missing(&mut self, request: &SyncRequest<'_>) -> Vec<Operation> {
        let (mut operations, mut cursor) = (Vec::new(), None);
        loop {
            let page = self.open_history().read_missing_operations(request, cursor, SYNC_PAGE_BYTES);
            let page = page.expect("the store works");
            operations.extend(page.operations);
            cursor = page.next_cursor;
            if cursor.is_none() {
                return operations;
            }
        }
    }

    /// Applies everything that `responder` has for this device, and returns the number of operations transferred.
    pub fn sync_from(&mut self, responder: &mut TestDevice<impl HistoryStore>) -> usize {
        let account_id = self.account_id();
        let mut operation_count = 0;
        for conversation_id in responder.open_history().list_conversation_ids().expect("the store works") {
            let known = self.open_history().get_version_vector(conversation_id, responder.account_id());
            let known = &known.expect("the store works");
            let operations =
                responder.read_missing(&SyncRequest { conversation_id, account_id, known, filter: SyncFilter::All });
            operation_count += operations.len();
            self.receive_from(Some(responder.account_id()).filter(|&supplier| supplier == account_id), &operations);
        }
        operation_count
    }

    /// Returns the state of every conversation, and checks the unread counts against the messages.
    pub fn take_snapshots(&mut self) -> Vec<Snapshot> {
        let account_id = self.account_id();
        let mut history = self.open_history();
        let summaries = history.list_conversations().expect("the store works");
        let take_snapshot = |summary: ConversationSummary| {
            let mut messages = history.read_messages(summary.id, Direction::Forward, None, usize::MAX)?;
            messages.iter_mut().for_each(|message| message.handle = OperationHandle::default());
            assert_eq!(summary.unread_count, messages.iter().filter(|message| message.is_unread).count() as u64);
            let last_position = messages.iter().rfind(|message| !message.is_silent).map(|message| message.position);
            assert_eq!(history.find_last_message(summary.id)?.map(|message| message.position), last_position);
            let get_state = |scope| history.get_state(summary.id, scope, Snapshot::STATE_KEY);
            Ok(Snapshot {
                messages,
                states: [get_state(StateScope::Conversation)?, get_state(StateScope::Account)?],
                members: history.list_members(summary.id)?,
                version_vector: history.get_version_vector(summary.id, account_id)?,
                digest: history.compute_digest(summary.id)?,
                summary,
            })
        };
        summaries.into_iter().map(take_snapshot).collect::<Result<_, HistoryError>>().expect("the store works")
    }

    /// Returns all messages, oldest first.
    pub fn read_messages(&mut self, conversation_id: ConversationId) -> Vec<Message> {
        let messages = self.open_history().read_messages(conversation_id, Direction::Forward, None, usize::MAX);
        messages.expect("the conversation exists")
    }

    /// Returns the text of each message, or `None` if it is deleted.
    pub fn read_texts(&mut self, conversation_id: ConversationId) -> Vec<Option<String>> {
        let get_text = |message: Message| Some(message.content?.as_text()?.to_owned());
        self.read_messages(conversation_id).into_iter().map(get_text).collect()
    }
}
