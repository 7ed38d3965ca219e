//! Well-formed operations that no honest device creates. Any account can send them, so none may fail a step.

use std::sync::Arc;

use ruvo_history::{
    Action as OperationAction, Dot, Header, HistoryError, Identity as OperationIdentity, Lane, MembershipId, Operation,
    OperationId, Payload, Position, Removal, Role, StateScope, Stream, VersionVector,
};

use super::*;

/// The seeds of a default run. `RUVO_SEED_COUNT` overrides it.
const SEED_COUNT: u64 = 24;
const BATCH_COUNT: usize = 40;

/// A logged-in device, and a group that another account has created with it.
struct Fixture {
    scripted: ScriptedDevice,
    sender: TestSender,
    group_id: ConversationId,
    /// The operations that the sender has supplied, from the group's creation on.
    operations: Vec<Operation>,
}

impl Fixture {
    fn new() -> Self {
        let mut scripted = ScriptedDevice::new();
        let mut sender = TestSender::new(&mut scripted, true);
        let members = vec![scripted.device.context.account_id()];
        let (group_id, creation) = sender.history.publish_draft(Draft::CreateGroup { members }, 1);
        let sends = scripted.log_in();
        let mut fixture = Self { scripted, sender, group_id, operations: Vec::new() };
        fixture.scripted.last_check_id = Some(0);
        fixture.run_relay(sends);
        fixture.supply_operations(creation);
        fixture
    }

    fn get_local_id(&self) -> AccountId {
        self.scripted.device.context.account_id()
    }

    /// Acknowledges `sends`, and answers the device until it is idle.
    fn run_relay(&mut self, mut sends: Vec<Send>) {
        for _ in 0..1_000 {
            let scripted = &mut self.scripted;
            scripted.answer_requests();
            scripted.now += Duration::from_secs(2);
            // This relay has no group logs, so a device with a pending operation of an imported group would log in again.
            scripted.device.outbox.handle_disconnection();
            sends.extend(scripted.run_step());
            if let Some(check_id) = scripted.last_check_id.take() {
                sends.extend(scripted.receive(server_message::Kind::CaughtUp(CaughtUp { sequence: 0, check_id })));
            } else if let Some(last_send) = sends.pop() {
                sends = scripted.acknowledge(&last_send, Vec::new());
            } else if !scripted.device.context.has_more_work {
                return;
            }
        }
        panic!("the device does not become idle");
    }

    fn supply_operations(&mut self, operations: Vec<Operation>) {
        let batch = device_message::Kind::Operations(self.sender.build_batch(&operations));
        self.scripted.handle_device_message(self.sender.history.local_device.address, 1, Some(batch));
        self.operations.extend(operations);
        self.run_relay(Vec::new());
    }

    /// Returns a change of members by the sender with the view `heads`.
    fn build_change(&self, counter: u64, heads: Vec<MembershipId>, action: OperationAction) -> Operation {
        let creation = &self.operations[0].header;
        let (mut payload, mut placement) = (creation.payload.clone(), creation.placement.clone());
        payload.identity.id = OperationId::generate(counter, &mut StdRng::seed_from_u64(counter));
        (payload.audience, payload.authorization) = (vec![heads], vec![creation.compute_membership_id()]);
        (payload.action, placement.counter, placement.previous_counter) = (action, counter, counter - 1);
        Operation { header: Arc::new(Header::new(payload, placement).sign(|_| [0; 64])), content: None }
    }

    /// Asserts that a direct message of the sender arrives, and that the conversations are readable after a restart.
    fn assert_mailbox_continues(mut self) {
        let conversation_id = self.sender.history.open_direct(self.get_local_id());
        let message = self.sender.history.send_text(conversation_id, "later text", 1);
        let envelopes = vec![self.sender.encrypt(&message)];
        self.scripted.store_envelopes(Deliver { first_sequence: 1, envelopes, position: None });
        self.scripted.device.end_session().unwrap();
        let mut reopened = ScriptedDevice::open(self.scripted.device.context.store, self.scripted.directory);
        reopened.device.get_conversation(self.group_id).unwrap();
        let messages = reopened.device.read_messages(conversation_id, Direction::Forward, None, 10).unwrap();
        assert_eq!(messages.iter().map(Message::text).collect::<Vec<_>>(), [Some("later text")]);
    }
}

fn build_add(add_members: Vec<AccountId>) -> OperationAction {
    OperationAction::ChangeMembers { add_members, add_admins: Vec::new(), removals: Vec::new(), is_provisional: false }
}

#[test]
fn cutoff_with_counter_zero_does_not_stop_the_mailbox() {
    let mut fixture = Fixture::new();
    let creation = fixture.operations[0].header.clone();
    let no_op = fixture.build_change(2, vec![creation.compute_membership_id()], OperationAction::NoOp).header;
    let mut placement = no_op.placement.clone();
    (placement.cutoff, placement.is_cutoff_complete) = (vec![Dot { counter: 0, ..creation.dot() }], true);
    let header = Arc::new(Header::new(no_op.payload.clone(), placement).sign(|_| [0; 64]));
    fixture.supply_operations(vec![Operation { header, content: None }]);
    assert!(!fixture.scripted.device.get_conversation(fixture.group_id).unwrap().has_gap);
    fixture.assert_mailbox_continues();
}

#[test]
fn refused_automatic_draft_does_not_fail_its_transaction() {
    let mut fixture = Fixture::new();
    let draft = Draft::ReportDeletion { conversation_id: fixture.group_id, account_id: AccountId([7; 16]) };
    let device = &mut fixture.scripted.device;
    device.run_transaction(|device| drafts::add_automatic_draft(&mut device.context, draft)).unwrap();
    assert_eq!(device.count_pending_operations().unwrap(), 0);
    fixture.assert_mailbox_continues();
}

#[test]
fn thousands_of_grants_and_concurrent_changes_do_not_stop_the_mailbox() {
    let mut fixture = Fixture::new();
    let (local_id, mut operations) = (fixture.get_local_id(), Vec::new());
    let mut heads = vec![fixture.operations[0].header.compute_membership_id()];
    for counter in 2..3_600 {
        operations.push(fixture.build_change(counter, heads, build_add(vec![local_id])));
        heads = vec![operations[operations.len() - 1].header.compute_membership_id()];
    }
    operations.push(fixture.build_change(3_600, heads.clone(), OperationAction::from_promotion(vec![local_id])));
    operations.push(fixture.build_change(3_601, heads, build_add(vec![AccountId([7; 16])])));
    fixture.supply_operations(operations);
    fixture.assert_mailbox_continues();
}

/// Draws each field of an operation from the values of earlier operations and from the limits of its range.
struct Generator<'a> {
    fixture: &'a Fixture,
    rng: &'a mut StdRng,
}

impl Generator<'_> {
    fn generate_list<T>(&mut self, max_length: usize, mut generate: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.rng.random_range(0..=max_length)).map(|_| generate(self)).collect()
    }

    fn select_header(&mut self) -> Arc<Header> {
        let operations = &self.fixture.operations;
        let first_index = if self.rng.random() { operations.len().saturating_sub(3) } else { 0 };
        operations[first_index..].choose(self.rng).unwrap().header.clone()
    }

    fn generate_account_id(&mut self) -> AccountId {
        let account_ids = [self.fixture.get_local_id(), self.fixture.sender.history.account_id(), AccountId([7; 16])];
        *account_ids.choose(self.rng).unwrap()
    }

    fn generate_membership_ids(&mut self) -> Vec<MembershipId> {
        let mut headers = self.generate_list(3, Self::select_header);
        headers.retain(|header| header.payload.is_membership_operation() || self.rng.random_ratio(1, 40));
        headers.extend(self.rng.random_ratio(9, 10).then(|| self.fixture.operations[0].header.clone()));
        headers.iter().map(|header| header.compute_membership_id()).collect()
    }

    fn generate_number(&mut self, max_value: u64) -> u64 {
        *[0, 1, 2, self.rng.random_range(0..20), max_value - 1, max_value].choose(self.rng).unwrap()
    }

    fn generate_dot(&mut self) -> Dot {
        let device = DeviceAddress { account_id: self.generate_account_id(), device_index: DeviceIndex(1) };
        let local_incarnation = self.fixture.scripted.device.context.progress.incarnation.id;
        let incarnation = *[1, local_incarnation, u64::MAX].choose(self.rng).unwrap();
        let lane = *[Lane::Message, Lane::Control, Lane::Private].choose(self.rng).unwrap();
        Dot { stream: Stream { device, incarnation, lane }, counter: self.generate_number(Dot::MAX_COUNTER) }
    }

    fn generate_vector(&mut self) -> VersionVector {
        let mut vector = VersionVector::default();
        for Dot { stream, counter } in self.generate_list(2, Self::generate_dot) {
            vector.insert(stream, [1..=counter.max(1)].into());
        }
        vector
    }

    fn generate_removal(&mut self) -> Removal {
        let role = if self.rng.random() { Role::Member } else { Role::Admin };
        Removal { account_id: self.generate_account_id(), role, grants: self.generate_membership_ids() }
    }

    fn generate_action(&mut self) -> (Lane, OperationAction) {
        let target = self.select_header().payload.identity;
        match self.rng.random_range(0..10) {
            0 => (Lane::Message, OperationAction::Message),
            1 => (Lane::Message, OperationAction::Edit { target, supersedes: vec![target.id] }),
            2 => (Lane::Message, OperationAction::Delete { target }),
            3 => (Lane::Control, OperationAction::SetState { key: "title".to_owned(), value: "value".into() }),
            4 => (if self.rng.random() { Lane::Message } else { Lane::Control }, OperationAction::NoOp),
            _ => {
                let [add_members, add_admins] = [(); 2].map(|()| self.generate_list(1, Self::generate_account_id));
                let (removals, is_provisional) = (self.generate_list(1, Self::generate_removal), self.rng.random());
                (Lane::Control, OperationAction::ChangeMembers { add_members, add_admins, removals, is_provisional })
            }
        }
    }

    /// With `has_valid_placement`, the operation continues its stream without a hole.
    fn generate_operation(&mut self, has_valid_placement: bool) -> Operation {
        let (earlier, (lane, action)) = (self.select_header(), self.generate_action());
        let id =
            if self.rng.random_ratio(1, 8) { earlier.payload.identity.id } else { OperationId::generate(1, self.rng) };
        let has_content = matches!(action, OperationAction::Message | OperationAction::Edit { .. });
        let content = has_content.then(|| Content::from_text("text").encode(self.rng.random()));
        let payload = Payload {
            identity: OperationIdentity { id, ..earlier.payload.identity },
            lane,
            audience: vec![self.generate_membership_ids()],
            authorization: self.generate_membership_ids(),
            content_hash: content.as_ref().map(|content| Content::compute_hash(content)),
            action,
            ..earlier.payload.clone()
        };
        let mut placement = self.fixture.operations[0].header.placement.clone();
        placement.counter =
            1 + self.fixture.operations.iter().filter(|it| it.header.payload.lane == lane).count() as u64;
        placement.timestamp = self.generate_number(Position::FIRST_PENDING_TIMESTAMP - 1).max(1);
        [placement.time_ms, placement.reserved_timestamp, placement.min_timestamp] =
            [(); 3].map(|()| if self.rng.random_ratio(1, 4) { self.generate_number(u64::MAX) } else { 0 });
        [placement.is_cutoff_complete, placement.keeps_views, placement.keeps_payload] = self.rng.random();
        placement.omitted = self.generate_vector();
        placement.withheld = self.generate_list(usize::from(lane == Lane::Message), |it| it.rng.random::<u8>()).into();
        if !has_valid_placement {
            placement.counter = self.generate_number(Dot::MAX_COUNTER).max(1);
            placement.incarnation = self.generate_number(u64::MAX);
            placement.device_index = DeviceIndex(self.generate_number(u32::MAX.into()) as u32);
            (placement.cutoff, placement.current_state) =
                (self.generate_list(2, Self::generate_dot), self.generate_vector());
        }
        placement.previous_counter = placement.counter - 1;
        let content = content.filter(|_| has_valid_placement || self.rng.random());
        Operation { header: Arc::new(Header::new(payload, placement).sign(|_| [0; 64])), content }
    }

    fn generate_change(&mut self) -> Change {
        let account_ids = vec![self.generate_account_id()];
        match self.rng.random_range(0..8) {
            0 => Change::AddMembers(account_ids),
            1 => Change::AddAdmins(account_ids),
            2 => Change::RemoveMembers(account_ids),
            3 => Change::RemoveAdmins(account_ids),
            4 => Change::MarkRead,
            5 => Change::SetState { scope: StateScope::Conversation, key: "title".to_owned(), value: "own".into() },
            _ => Change::Send(Content::from_text("own")),
        }
    }
}

/// Returns the number of the device's own changes that the history has accepted.
fn run_seed(seed: u64) -> usize {
    let (mut fixture, mut rng, mut accepted_count) = (Fixture::new(), StdRng::seed_from_u64(seed), 0);
    // The other seeds import the group at their first own change.
    fixture.scripted.device.set_unlogged_groups(seed % 4 < 2);
    for _ in 0..BATCH_COUNT {
        let mut generator = Generator { fixture: &fixture, rng: &mut rng };
        let has_valid_placement = seed.is_multiple_of(2) || generator.rng.random_ratio(3, 4);
        let (operation, change) = (generator.generate_operation(has_valid_placement), generator.generate_change());
        let (device, conversation_id) = (&mut fixture.scripted.device, fixture.group_id);
        match device.submit([Draft::Change { conversation_id, change }], 0) {
            Ok(_) => accepted_count += 1,
            Err(Error::History(error)) if !matches!(*error, HistoryError::Store(_)) => {}
            Err(error) => panic!("seed {seed}: {error}"),
        }
        fixture.supply_operations(vec![operation]);
        fixture.scripted.device.get_conversation(conversation_id).unwrap();
        fixture.scripted.device.read_messages(conversation_id, Direction::Forward, None, 100).unwrap();
    }
    fixture.assert_mailbox_continues();
    accepted_count
}

#[test]
fn random_operations_do_not_stop_the_mailbox() {
    let seed_count = std::env::var("RUVO_SEED_COUNT").map_or(SEED_COUNT, |count| count.parse().unwrap());
    let run_named_seed = |seed| {
        let thread = std::thread::Builder::new().name(format!("seed {seed}")).spawn(move || run_seed(seed));
        thread.unwrap().join().map_err(|_| seed)
    };
    let results: Vec<_> = (0..seed_count).map(run_named_seed).collect();
    assert_eq!(results.iter().filter_map(|result| result.err()).collect::<Vec<_>>(), [0; 0], "failed seeds");
    assert!(results.iter().flatten().sum::<usize>() as u64 > seed_count, "the device created too few operations");
}
