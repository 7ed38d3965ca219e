//! Group logs, with each member on another shard than the previous one.

use std::time::Duration;

use ruvo_cluster::{LocalCluster, LocalNode};
use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{
    AppendGroupLog, CreateGroup, DeleteAccount, ErrorCode, GetGroupLog, GroupEntry, GroupLogPage, GroupPolicy,
    GroupPosition, GroupRight, LeaveGroup, ListGroupHeads, RemoveDeletedAccount, ResendGroupHead, Send, SetBlocked,
    UpdateGroup, request, response,
};
use ruvo_protocol::{AccountId, GroupAuthorization, GroupId, GroupState, ShardId, encode_account_ids};
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};

use crate::conflicts::restore_backup;
use crate::device::Device;
use crate::fixture::{TIMEOUT, TestCluster, create_options, write_feature_version};

const ACCOUNT_COUNT: usize = 4;

/// A log on shard 0, as its devices know it. Account 0 is on that shard too, and is its creator.
struct Group {
    accounts: Vec<TestAccount>,
    devices: Vec<Device>,
    change_id: [u8; 4],
    state: GroupState,
    entries: Vec<(GroupPosition, GroupEntry)>,
    message_count: u64,
}

impl Group {
    async fn prepare(cluster: &TestCluster) -> Self {
        let (mut accounts, mut devices) = (Vec::new(), Vec::new());
        for shard_id in cluster.list_shard_ids().into_iter().cycle().take(ACCOUNT_COUNT) {
            let account = TestAccount::new(cluster.allocate_account_seed(shard_id));
            let mut device = Device::sign_up(cluster.client_config(), account.clone()).await;
            device.refusals = Some(Vec::new());
            accounts.push(account);
            devices.push(device);
        }
        // A split of shard 0 moves the group to the child.
        let last_hash = cluster.cluster_map().find_range(0).last;
        let derive_id = |change_id: &[u8; 4]| GroupId::derive(accounts[0].account_id(), change_id);
        let mut change_ids = (0..).map(u32::to_be_bytes);
        let change_id =
            change_ids.find(|it| (last_hash / 2 + 1..last_hash).contains(&derive_id(it).shard_hash())).unwrap();
        let state = GroupState::new(derive_id(&change_id));
        Self { accounts, devices, change_id, state, entries: Vec::new(), message_count: 0 }
    }

    /// Account 0 creates it with accounts 1 and 2.
    async fn create(cluster: &TestCluster) -> Self {
        let mut group = Self::prepare(cluster).await;
        group.change(0, group.build_creation()).await.unwrap();
        group
    }

    fn build_creation(&self) -> Action {
        Action::Create(CreateGroup { account_ids: self.encode_accounts(&[1, 2]), policy: None })
    }

    fn encode_accounts(&self, indexes: &[usize]) -> bytes::Bytes {
        encode_account_ids(indexes.iter().map(|&index| self.accounts[index].account_id()))
    }

    fn build_update(&self, added: &[usize], removed: &[usize]) -> Action {
        let (added_account_ids, removed_account_ids) = (self.encode_accounts(added), self.encode_accounts(removed));
        Action::Update(UpdateGroup { added_account_ids, removed_account_ids, ..UpdateGroup::default() })
    }

    fn sign_action(&self, index: usize, action: Action) -> GroupEntry {
        self.accounts[index].sign_group_action(FIRST_DEVICE_INDEX, &self.state, action, &self.change_id)
    }

    async fn read_log(&mut self, index: usize, awaited_version: u64) -> GroupLogPage {
        let request = GetGroupLog { group_id: self.state.group_id().to_bytes(), known_version: 0, awaited_version };
        match self.devices[index].send_request(request::Kind::GetGroupLog(request)).await {
            Some(response::Kind::GroupLog(page)) => page,
            other => panic!("expected GroupLog, got {other:?}"),
        }
    }

    async fn upload(
        &mut self,
        index: usize,
        entry: GroupEntry,
        epoch: u64,
        repaired_position: Option<GroupPosition>,
    ) -> Result<(), ErrorCode> {
        let request =
            AppendGroupLog { group_id: self.state.group_id().to_bytes(), entry: Some(entry), epoch, repaired_position };
        let result = self.devices[index].try_request(request::Kind::AppendGroupLog(request)).await;
        result.map(drop).map_err(|error| error.code())
    }

    async fn append(&mut self, index: usize, action: Action) -> Result<(), ErrorCode> {
        let (entry, epoch) = (self.sign_action(index, action), self.read_log(index, 0).await.epoch);
        self.upload(index, entry.clone(), epoch, None).await?;
        self.entries.push((self.state.head().clone(), entry.clone()));
        self.state.apply(&entry).unwrap();
        Ok(())
    }

    async fn wait_until_delivered(&mut self, index: usize) {
        let version = self.state.version();
        let wait = async { while self.read_log(index, version).await.delivered_version < version {} };
        tokio::time::timeout(TIMEOUT, wait).await.unwrap();
    }

    /// Returns once the change is acknowledged.
    async fn change(&mut self, index: usize, action: Action) -> Result<(), ErrorCode> {
        self.append(index, action).await?;
        self.wait_until_delivered(index).await;
        Ok(())
    }

    /// Returns the version of the account's head, and whether it is a member.
    async fn find_head(&mut self, index: usize) -> Option<(u64, bool)> {
        match self.devices[index].send_request(request::Kind::ListGroupHeads(ListGroupHeads::default())).await {
            Some(response::Kind::GroupHeads(list)) => list.heads.first().map(|head| (head.version(), head.is_member)),
            other => panic!("expected GroupHeads, got {other:?}"),
        }
    }

    async fn assert_heads(&mut self, expected: [Option<(u64, bool)>; ACCOUNT_COUNT]) {
        for (index, expected) in expected.into_iter().enumerate() {
            assert_eq!(self.find_head(index).await, expected, "account {index}");
        }
    }

    fn queue_message(&mut self, index: usize, right: GroupRight) {
        self.message_count += 1;
        let (device, group_id) = (&mut self.devices[index], self.state.group_id().to_bytes());
        let send = device.build_send(&[self.accounts[0].account_id()], self.message_count);
        device.session.queue_send(Send { group_id, group_right: right.into(), ..send }).unwrap();
    }

    /// Sends to account 0, and returns the refusal.
    async fn send_message(&mut self, index: usize, right: GroupRight) -> Option<ErrorCode> {
        self.queue_message(index, right);
        self.devices[index].complete_sends().await;
        self.devices[index].refusals.as_mut().unwrap().pop().map(|error| error.code())
    }

    async fn restore(&mut self, cluster: &TestCluster, backup_path: &str) {
        cluster.apply_to_nodes(LocalNode::kill).unwrap();
        restore_backup(cluster, cluster.nodes(), backup_path);
        cluster.start_stopped_nodes();
        for device in &mut self.devices {
            device.allows_epoch_change = true;
            device.catch_up().await;
        }
    }
}

#[tokio::test]
async fn acknowledged_change_is_in_every_head_and_decides_sends_despite_a_block() {
    let cluster = TestCluster::start();
    let mut group = Group::create(&cluster).await;
    let block = SetBlocked { account_id: group.encode_accounts(&[0]), is_blocked: true, ..SetBlocked::default() };
    group.devices[1].send_request(request::Kind::SetBlocked(block)).await;
    assert_eq!(group.send_message(2, GroupRight::Post).await, None);
    assert_eq!(group.send_message(3, GroupRight::Post).await, Some(ErrorCode::NotMember));

    group.devices[2].disconnect().await;
    group.change(0, group.build_update(&[3], &[2])).await.unwrap();
    group.assert_heads([true, true, false, true].map(|is_member| Some((2, is_member)))).await;
    assert_eq!(group.devices[2].group_sequence, Some(2));
    assert_eq!(group.send_message(2, GroupRight::Member).await, Some(ErrorCode::NotMember));
    assert_eq!(group.send_message(3, GroupRight::Post).await, None);

    let policy = Some(GroupPolicy { only_admins_post: true, only_admins_write_state: false });
    group.change(0, Action::Update(UpdateGroup { policy, ..UpdateGroup::default() })).await.unwrap();
    assert_eq!(group.send_message(3, GroupRight::Post).await, Some(ErrorCode::PermissionDenied));
    assert_eq!(group.send_message(3, GroupRight::WriteState).await, None);

    group.devices[0].catch_up().await;
    let expected = [GroupRight::Post, GroupRight::Post, GroupRight::WriteState]
        .map(|right| GroupAuthorization { group_id: group.state.group_id(), right }.encode().to_vec());
    assert_eq!(group.devices[0].group_authorizations, expected);
    group.devices[1].catch_up().await;
    let pushed_entries = group.devices[1].group_changes.iter().map(|change| change.entry.as_ref().unwrap());
    assert!(pushed_entries.eq(group.entries.iter().map(|(_, entry)| entry)));
    assert_eq!(group.read_log(2, 0).await.entries.len(), 2);
}

#[tokio::test]
async fn log_and_heads_outlast_a_killed_leader_a_split_and_wiped_disks() {
    let cluster = TestCluster::start_with(|options| options.spec.policy.is_balancing_enabled = false);
    let mut group = Group::create(&cluster).await;
    group.append(0, group.build_update(&[3], &[])).await.unwrap();
    cluster.find_leader(ShardId(0)).kill().unwrap();
    group.wait_until_delivered(0).await;
    group.assert_heads([Some((2, true)); ACCOUNT_COUNT]).await;

    cluster.start_stopped_nodes();
    cluster.run_admin(&["split-shard", "0"]);
    group.change(1, Action::Leave(LeaveGroup {})).await.unwrap();
    cluster.run_admin(&["status", "--wait", "2m"]);
    for node in cluster.nodes() {
        node.wipe_disk().unwrap();
        cluster.start_stopped_nodes();
    }
    group.change(0, group.build_update(&[], &[2])).await.unwrap();
    group.assert_heads([(4, true), (3, false), (4, false), (4, true)].map(Some)).await;
    assert_eq!(group.read_log(3, 0).await.entries.len(), 4);
}

#[tokio::test]
async fn change_is_not_acknowledged_while_the_shard_of_a_member_is_down() {
    let cluster = TestCluster::start_with(|options| {
        (options.node_count, options.spec.policy.is_balancing_enabled) = (6, false);
    });
    let mut group = Group::create(&cluster).await;
    let list_nodes = |account_id: AccountId| {
        cluster.list_replicas(cluster.cluster_map().find_shard(account_id.shard_hash()).shard_id)
    };
    let own_nodes = cluster.list_replicas(ShardId(0));
    let other_nodes = |index: usize| {
        Vec::from_iter(list_nodes(group.accounts[index].account_id()).into_iter().filter(|it| !own_nodes.contains(it)))
    };
    let index = (1..3).find(|&index| other_nodes(index).len() >= 2).unwrap();
    other_nodes(index).into_iter().for_each(|node_index| cluster.nodes()[node_index].kill().unwrap());

    group.append(0, group.build_update(&[], &[index])).await.unwrap();
    for _ in 0..10 {
        assert_eq!(group.read_log(0, 2).await.delivered_version, 1);
    }
    cluster.start_stopped_nodes();
    group.wait_until_delivered(0).await;
    assert_eq!(group.send_message(index, GroupRight::Member).await, Some(ErrorCode::NotMember));
}

#[tokio::test]
async fn any_member_repairs_a_restored_log_but_not_with_an_entry_of_a_revoked_device() {
    let cluster = TestCluster::start();
    let mut group = Group::create(&cluster).await;
    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    let old_epoch = group.read_log(0, 0).await.epoch;
    group.change(0, group.build_update(&[3], &[2])).await.unwrap();
    group.restore(&cluster, backup_path.to_str().unwrap()).await;
    group.assert_heads([Some((1, true)), Some((1, true)), Some((1, true)), None]).await;

    let (position, entry) = group.entries[1].clone();
    assert_eq!(group.upload(0, entry.clone(), old_epoch, None).await, Err(ErrorCode::GroupLogConflict));
    group.upload(3, entry, 0, Some(position)).await.unwrap();
    group.wait_until_delivered(3).await;
    group.assert_heads([true, true, false, true].map(|is_member| Some((2, is_member)))).await;
    let resend =
        ResendGroupHead { group_id: group.state.group_id().to_bytes(), account_id: group.encode_accounts(&[2]) };
    assert_eq!(group.devices[1].send_request(request::Kind::ResendGroupHead(resend)).await, None);

    let entry = group.sign_action(0, group.build_update(&[2], &[]));
    let (device_index, addition) = group.accounts[0].add_device(Some(FIRST_DEVICE_INDEX)).unwrap();
    group.devices[0].send_request(addition).await;
    group.devices[0]
        .session
        .send_request(group.accounts[0].revoke_device(Some(device_index), FIRST_DEVICE_INDEX).unwrap());
    while !matches!(group.devices[0].attempt_login().await, ruvo_session::Event::Stopped(_)) {}
    let position = Some(group.state.head().clone());
    assert_eq!(group.upload(2, entry, 0, position).await, Err(ErrorCode::PermissionDenied));
}

#[tokio::test]
async fn member_removes_an_admin_only_once_it_is_deleted() {
    let cluster = TestCluster::start();
    let mut group = Group::create(&cluster).await;
    let removal = Action::RemoveDeleted(RemoveDeletedAccount { account_id: group.encode_accounts(&[0]) });
    assert_eq!(group.change(2, removal.clone()).await, Err(ErrorCode::PermissionDenied));
    group.devices[0].session.send_request(request::Kind::DeleteAccount(DeleteAccount {}));
    while !matches!(group.devices[0].attempt_login().await, ruvo_session::Event::Stopped(_)) {}
    group.change(2, removal).await.unwrap();
    group.change(1, group.build_update(&[3], &[])).await.unwrap();
    assert_eq!(group.find_head(3).await, Some((3, true)));
}

#[tokio::test]
async fn groups_wait_for_a_finalized_upgrade() {
    let owner = LocalCluster::create_temporary(create_options()).unwrap();
    write_feature_version(&owner, 3);
    let cluster = TestCluster::start_cluster(LocalCluster::open(owner.directory(), create_options()).unwrap());
    let mut group = Group::prepare(&cluster).await;
    assert_eq!(group.devices[0].group_sequence, None);
    let entry = group.sign_action(0, group.build_creation());
    assert_eq!(group.upload(0, entry.clone(), 0, None).await, Err(ErrorCode::UnsupportedVersion));
    group.queue_message(3, GroupRight::Post);
    group.devices[3].run_until(|device| !device.deferrals.is_empty()).await;

    cluster.run_admin(&["finalize-upgrade"]);
    group.devices[3].complete_sends().await;
    assert_eq!(group.devices[3].refusals.as_ref().unwrap()[0].code(), ErrorCode::NotMember);
    while group.upload(0, entry.clone(), 0, None).await == Err(ErrorCode::UnsupportedVersion) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(group.find_head(0).await, Some((1, true)));
}
