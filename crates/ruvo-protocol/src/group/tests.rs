use std::collections::BTreeSet;
use std::sync::LazyLock;

use ed25519_dalek::{Signer, SigningKey};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use prost::Message;

use super::*;
use crate::limits::{MAX_GROUP_MEMBER_COUNT, MAX_KEY_PROOF_LENGTH};
use crate::wire::group_change::Action;
use crate::wire::*;
use crate::{AccountId, DeviceAddress, DeviceIndex, DeviceList};

const ACCOUNT_COUNT: usize = 6;
static ACCOUNTS: LazyLock<Vec<TestDevice>> = LazyLock::new(|| (0..ACCOUNT_COUNT as u8).map(TestDevice::new).collect());

#[derive(Clone)]
struct TestDevice {
    key: SigningKey,
    index: DeviceIndex,
    list: DeviceList,
    entries: Vec<DeviceListEntry>,
}

impl TestDevice {
    fn new(seed: u8) -> Self {
        let key = SigningKey::from_bytes(&[seed; 32]);
        let entry = DeviceListChange::create_account(build_keys(&key), None).sign(|text| key.sign(text).to_bytes());
        let mut list = DeviceList::new(entry.derive_account_id());
        list.append(&entry).unwrap();
        Self { key, index: DeviceIndex(1), list, entries: vec![entry] }
    }

    /// Returns a new device, whose entry revokes this one.
    fn replace(&self, seed: u8) -> Self {
        let key = SigningKey::from_bytes(&std::array::from_fn(|index| seed ^ self.list.head_hash()[index]));
        let change = self.list.prepare_change(Some(self.index));
        let change =
            DeviceListChange { add_device: Some(build_keys(&key)), revoke_device_index: self.index.0, ..change };
        let (entry, mut next) = (change.sign(|text| self.key.sign(text).to_bytes()), self.clone());
        next.list.append(&entry).unwrap();
        next.entries.push(entry);
        Self { key, index: DeviceIndex(next.list.version()), ..next }
    }

    fn account_id(&self) -> AccountId {
        self.list.account_id()
    }

    fn build_author(&self) -> GroupAuthor<'_> {
        let device = DeviceAddress { account_id: self.account_id(), device_index: self.index };
        GroupAuthor { device, signing_key: self.key.verifying_key().to_bytes(), device_list_entries: &self.entries }
    }

    fn sign_change(&self, change: &GroupChange) -> GroupEntry {
        change.sign(|text| self.key.sign(text).to_bytes())
    }

    fn sign_action(&self, state: &GroupState, action: Action) -> GroupEntry {
        self.sign_change(&state.prepare_change(self.build_author(), action))
    }

    fn apply_action(&self, state: &mut GroupState, action: Action) -> Result<GroupEffect, GroupError> {
        state.apply(&self.sign_action(state, action))
    }

    fn start_log(&self, action: Action) -> Result<GroupState, GroupError> {
        let mut state = GroupState::new(match &action {
            Action::Import(import) => GroupId::select_for_import(self.build_author(), import).0,
            _ => GroupId::derive(self.account_id(), &[]),
        });
        self.apply_action(&mut state, action).map(|_| state)
    }
}

fn build_keys(key: &SigningKey) -> DeviceKeys {
    DeviceKeys { signing_key: key.verifying_key().to_bytes().to_vec().into(), identity_key: vec![0; 32].into() }
}

fn encode_indexes(indexes: &[usize]) -> bytes::Bytes {
    encode_account_ids(indexes.iter().map(|&index| ACCOUNTS[index].account_id()))
}

fn build_creation(indexes: &[usize]) -> Action {
    Action::Create(CreateGroup { account_ids: encode_indexes(indexes), policy: None })
}

/// Account 0 creates it.
fn create_group(indexes: &[usize]) -> GroupState {
    ACCOUNTS[0].start_log(build_creation(indexes)).unwrap()
}

fn build_update([added, removed, promoted, demoted]: [&[usize]; 4]) -> Action {
    Action::Update(UpdateGroup {
        added_account_ids: encode_indexes(added),
        removed_account_ids: encode_indexes(removed),
        promoted_account_ids: encode_indexes(promoted),
        demoted_account_ids: encode_indexes(demoted),
        ..UpdateGroup::default()
    })
}

const EMPTY_UPDATE: [&[usize]; 4] = [&[]; 4];
const LEAVE: Action = Action::Leave(LeaveGroup {});

#[test]
fn concurrent_updates_conflict_and_leaves_do_not() {
    let mut state = create_group(&[1, 2]);
    let (concurrent_add, leave) =
        (ACCOUNTS[0].sign_action(&state, build_update([&[4], &[], &[], &[]])), ACCOUNTS[1].sign_action(&state, LEAVE));
    ACCOUNTS[0].apply_action(&mut state, build_update([&[3], &[], &[], &[]])).unwrap();
    assert_eq!(state.apply(&concurrent_add), Err(GroupError::Conflict { base_version: 1 }));
    assert_eq!(state.apply(&leave).unwrap().removed, [ACCOUNTS[1].account_id()]);

    ACCOUNTS[0].apply_action(&mut state, build_update([&[1], &[], &[], &[]])).unwrap();
    assert_eq!(state.apply(&leave), Err(GroupError::AuthorNotMember { account_id: ACCOUNTS[1].account_id() }));
    let mut other_state = ACCOUNTS[2].start_log(build_creation(&[1])).unwrap();
    assert!(matches!(other_state.apply(&leave), Err(GroupError::WrongGroup { .. })));
}

#[test]
fn member_repeats_only_a_removal_that_is_signed_allowed_and_later_than_the_add() {
    let mut state = create_group(&[1, 2, 3]);
    let build_repeat = |entry: &GroupEntry, indexes: &[usize]| {
        let (entry, account_ids) = (Some(entry.clone()), encode_indexes(indexes));
        Action::RepeatRemoval(RepeatRemoval { entry, key_proof: Vec::new(), account_ids })
    };
    let sign_removal = |index: usize| ACCOUNTS[index].sign_action(&state, build_update([&[], &[2], &[], &[]]));
    let (removal, member_removal, leave) = (sign_removal(0), sign_removal(3), ACCOUNTS[3].sign_action(&state, LEAVE));
    let forged = GroupEntry { signature: leave.signature.clone(), ..removal.clone() };
    ACCOUNTS[0].apply_action(&mut state, build_update([&[4], &[], &[], &[]])).unwrap();

    let mut repeat = |entry, indexes| ACCOUNTS[1].apply_action(&mut state, build_repeat(entry, indexes));
    assert_eq!(repeat(&forged, &[2]), Err(GroupError::InvalidSignature));
    assert!(matches!(repeat(&member_removal, &[2]), Err(GroupError::AuthorNotAdmin { .. })));
    assert!(matches!(repeat(&removal, &[3]), Err(GroupError::Malformed { .. })));
    assert!(matches!(repeat(&leave, &[2]), Err(GroupError::Malformed { .. })));
    assert_eq!(repeat(&removal, &[2]).unwrap().removed, [ACCOUNTS[2].account_id()]);
    assert_eq!(repeat(&leave, &[3]).unwrap().removed, [ACCOUNTS[3].account_id()]);

    ACCOUNTS[0].apply_action(&mut state, build_update([&[2, 3], &[], &[], &[]])).unwrap();
    for action in [build_repeat(&removal, &[2]), build_repeat(&leave, &[3])] {
        assert!(matches!(ACCOUNTS[1].apply_action(&mut state, action), Err(GroupError::InvalidTarget { .. })));
    }
}

#[test]
fn key_of_another_account_cannot_sign() {
    let mut state = create_group(&[1]);
    let result = ACCOUNTS[1].apply_action(&mut GroupState::new(state.group_id()), build_creation(&[0]));
    assert!(matches!(result, Err(GroupError::WrongGroup { .. })));
    let change = state.prepare_change(ACCOUNTS[0].build_author(), build_update([&[2], &[], &[], &[]]));
    assert_eq!(state.apply(&ACCOUNTS[1].sign_change(&change)), Err(GroupError::InvalidSignature));
    let signing_key = build_keys(&ACCOUNTS[1].key).signing_key;
    let forged = GroupChange { signing_key, key_proof: ACCOUNTS[1].entries.clone(), ..change };
    assert!(matches!(state.apply(&ACCOUNTS[1].sign_change(&forged)), Err(GroupError::UnprovenKey { .. })));
}

#[test]
fn revoked_key_and_its_forks_cannot_update_once_the_log_shows_the_revocation() {
    let mut state = create_group(&[1]);
    let successor = ACCOUNTS[0].replace(1);
    let effect = successor.apply_action(&mut state, Action::ProveKeys(ProveKeys {})).unwrap();
    assert_eq!(effect.change.key_proof, successor.entries[1..]);
    let forked = ACCOUNTS[0].replace(2).replace(3);
    for device in [&ACCOUNTS[0], &forked] {
        let result = device.apply_action(&mut state, build_update(EMPTY_UPDATE));
        assert!(matches!(result, Err(GroupError::UnprovenKey { .. })), "{result:?}");
    }
    assert!(successor.apply_action(&mut state, build_update(EMPTY_UPDATE)).unwrap().change.key_proof.is_empty());
    assert_eq!(forked.apply_action(&mut state, LEAVE).unwrap().promoted, [ACCOUNTS[1].account_id()]);
}

#[test]
fn long_device_list_is_proved_in_several_entries() {
    let device = (0..2 * MAX_KEY_PROOF_LENGTH).fold(ACCOUNTS[0].clone(), |device, _| device.replace(0));
    let mut state = device.start_log(build_creation(&[1])).unwrap();
    assert!(matches!(
        ACCOUNTS[1].apply_action(&mut state, build_creation(&[])),
        Err(GroupError::AuthorNotMember { .. })
    ));
    while !state.is_created() {
        device.apply_action(&mut state, build_creation(&[1])).unwrap();
    }
    assert_eq!((state.version(), state.members().len(), state.is_admin(device.account_id())), (3, 2, true));
}

#[test]
fn each_import_has_its_own_log_and_keeps_the_ranks() {
    let import = ImportGroup {
        conversation_id: vec![1; 16].into(),
        account_ids: encode_indexes(&[0, 1, 2]),
        admin_ranks: vec![7, 0, 3],
        ..ImportGroup::default()
    };
    let mut state = ACCOUNTS[1].start_log(Action::Import(import.clone())).unwrap();
    assert_eq!(state.group_id(), ACCOUNTS[0].start_log(Action::Import(import.clone())).unwrap().group_id());
    let other_import = Action::Import(ImportGroup { admin_ranks: vec![1, 0, 0], ..import.clone() });
    let result = ACCOUNTS[0].apply_action(&mut GroupState::new(state.group_id()), other_import);
    assert_eq!(result, Err(GroupError::WrongGroup { group_id: state.group_id() }));
    assert!(matches!(ACCOUNTS[3].start_log(Action::Import(import)), Err(GroupError::Malformed { .. })));
    assert!(!state.is_admin(ACCOUNTS[1].account_id()));
    let result = ACCOUNTS[0].apply_action(&mut state, build_update([&[], &[2], &[], &[]]));
    assert_eq!(result, Err(GroupError::SeniorAdmin { account_id: ACCOUNTS[2].account_id() }));
    ACCOUNTS[2].apply_action(&mut state, build_update([&[], &[0], &[], &[]])).unwrap();
}

#[test]
fn policy_limits_the_rights_of_members() {
    let mut state = create_group(&[1]);
    let policy = Some(GroupPolicy { only_admins_post: true, only_admins_write_state: false });
    let update = Action::Update(UpdateGroup { policy, ..UpdateGroup::default() });
    assert_eq!(ACCOUNTS[0].apply_action(&mut state, update).unwrap().policy, policy);
    let list_rights = |index: usize| {
        [GroupRight::Member, GroupRight::Post, GroupRight::WriteState]
            .map(|right| state.has_right(ACCOUNTS[index].account_id(), right))
    };
    assert_eq!([0, 1, 2].map(list_rights), [[true; 3], [true, false, true], [false; 3]]);
    let authorization = GroupAuthorization { group_id: state.group_id(), right: GroupRight::WriteState };
    assert_eq!(GroupAuthorization::decode(&authorization.encode()), Some(authorization));
    assert_eq!(GroupAuthorization::decode(&[]), None);
}

#[test]
fn limits_are_enforced() {
    let build_large_creation = |count: usize| {
        let account_ids = encode_account_ids((0..count as u128).map(|number| AccountId(number.to_le_bytes())));
        Action::Create(CreateGroup { account_ids, policy: None })
    };
    let mut state = ACCOUNTS[0].start_log(build_large_creation(MAX_GROUP_MEMBER_COUNT - 1)).unwrap();
    let result = ACCOUNTS[0].apply_action(&mut state, build_update([&[1], &[], &[], &[]]));
    assert_eq!(result, Err(GroupError::TooManyMembers));
    assert_eq!(ACCOUNTS[0].start_log(build_large_creation(MAX_GROUP_MEMBER_COUNT)), Err(GroupError::TooManyMembers));
    assert!(matches!(ACCOUNTS[0].start_log(build_large_creation(20_000)), Err(GroupError::LimitExceeded { .. })));
    let change = GroupChange { key_proof: vec![DeviceListEntry::default(); 100_000], ..GroupChange::default() };
    assert!(matches!(ACCOUNTS[0].sign_change(&change).decode_change(), Err(GroupError::LimitExceeded { .. })));
}

#[test]
fn state_does_not_grow_with_turnover() {
    let mut state = create_group(&[1]);
    let initial_bytes = state.to_record().encoded_len();
    for _ in 0..100 {
        ACCOUNTS[0].apply_action(&mut state, build_update([&[2], &[], &[2], &[]])).unwrap();
        ACCOUNTS[2].apply_action(&mut state, LEAVE).unwrap();
    }
    // The version and the last rank each need one more byte.
    assert_eq!(state.to_record().encoded_len(), initial_bytes + 2);
}

#[derive(Clone, Debug)]
enum Step {
    Update([Vec<usize>; 4]),
    Leave,
    RemoveDeleted(usize),
}

/// An independent model: members in order of joining, and sets of admins in order of promotion.
#[derive(Clone)]
struct Model {
    members: Vec<usize>,
    promotions: Vec<Vec<usize>>,
}

impl Model {
    fn find_rank(&self, account: usize) -> Option<usize> {
        self.promotions.iter().position(|admins| admins.contains(&account))
    }

    fn apply_step(&self, author: usize, step: &Step) -> Option<Self> {
        let mut next = self.clone();
        let require = |condition: bool| condition.then_some(());
        require(self.members.contains(&author))?;
        let (removed, demoted) = match step {
            Step::Leave => (vec![author], vec![]),
            Step::RemoveDeleted(account) => require(*account != author).map(|()| (vec![*account], vec![]))?,
            Step::Update([added, removed, promoted, demoted]) => {
                let rank = self.find_rank(author)?;
                next.members.extend(added);
                let is_distinct = |list: &[usize]| BTreeSet::from_iter(list).len() == list.len();
                require(is_distinct(&next.members) && is_distinct(&[&removed[..], promoted, demoted].concat()))?;
                require(removed.iter().all(|&account| self.find_rank(account).is_none_or(|other| other > rank)))?;
                require(demoted.iter().all(|&account| account == author || self.find_rank(account) > Some(rank)))?;
                require(promoted.iter().all(|it| next.members.contains(it) && self.find_rank(*it).is_none()))?;
                next.promotions.push(promoted.clone());
                (removed.clone(), demoted.clone())
            }
        };
        require(removed.iter().all(|account| self.members.contains(account)))?;
        next.members.retain(|account| !removed.contains(account));
        next.promotions.iter_mut().for_each(|it| it.retain(|it| !removed.contains(it) && !demoted.contains(it)));
        if next.promotions.iter().all(Vec::is_empty) {
            require(!matches!(step, Step::Update(_)))?;
            next.promotions.push(next.members.first().copied().into_iter().collect());
        }
        Some(next)
    }
}

fn generate_step() -> impl Strategy<Value = (usize, Step)> {
    let list = || prop_oneof![3 => Just(vec![]), 2 => prop::collection::vec(0..ACCOUNT_COUNT, 1..3)];
    let step = prop_oneof![
        20 => [list(), list(), list(), list()].prop_map(Step::Update),
        1 => Just(Step::Leave),
        1 => (0..ACCOUNT_COUNT).prop_map(Step::RemoveDeleted),
    ];
    (prop_oneof![0..2_usize, 0..ACCOUNT_COUNT], step)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn apply_agrees_with_the_model(steps in prop::collection::vec(generate_step(), 0..80)) {
        let mut state = create_group(&[1, 2, 3]);
        let mut model = Model { members: vec![0, 1, 2, 3], promotions: vec![vec![0]] };
        for (author, step) in steps {
            let action = match &step {
                Step::Update(lists) => build_update(lists.each_ref().map(Vec::as_slice)),
                Step::Leave => LEAVE,
                Step::RemoveDeleted(index) => {
                    Action::RemoveDeleted(RemoveDeletedAccount { account_id: encode_indexes(&[*index]) })
                }
            };
            let previous = state.clone();
            let (result, expected) = (ACCOUNTS[author].apply_action(&mut state, action), model.apply_step(author, &step));
            prop_assert_eq!(result.is_ok(), expected.is_some(), "{:?}", result);
            let (Ok(effect), Some(expected)) = (result, expected) else {
                prop_assert_eq!(&state, &previous);
                continue;
            };
            for (index, account_id) in ACCOUNTS.iter().map(TestDevice::account_id).enumerate() {
                let [was_member, is_member] = [&model, &expected].map(|model| model.members.contains(&index));
                let [was_admin, is_admin] = [&model, &expected].map(|model| model.find_rank(index).is_some());
                prop_assert_eq!((state.members().contains_key(&account_id), state.is_admin(account_id)), (is_member, is_admin));
                let lists = [&effect.added, &effect.removed, &effect.promoted, &effect.demoted];
                prop_assert_eq!(
                    lists.map(|list| list.contains(&account_id)),
                    [is_member && !was_member, was_member && !is_member, is_admin && !was_admin, is_member && was_admin && !is_admin]
                );
            }
            prop_assert_eq!(&GroupState::from_record(state.to_record()).unwrap(), &state);
            model = expected;
        }
    }

    #[test]
    fn modified_entry_is_rejected(index: prop::sample::Index, mask in 1..=u8::MAX) {
        let mut state = create_group(&[1]);
        let entry = ACCOUNTS[0].replace(1).sign_action(&state, build_update([&[2], &[1], &[2], &[]]));
        let mut bytes = [&entry.signature[..], &entry.change].concat();
        *index.get_mut(&mut bytes) ^= mask;
        let modified = GroupEntry { change: bytes.split_off(64).into(), signature: bytes.into() };
        prop_assert!(state.apply(&modified).is_err());
        prop_assert!(state.apply(&entry).is_ok());
    }
}
