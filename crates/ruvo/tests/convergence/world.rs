//! Accounts whose devices take random steps, and the record of what they were promised.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_cluster::LocalNode;

use crate::fixture::TestCluster;
use crate::process::{Installation, KILLED, Outcome, copy_directory, get_text};

const RETENTION: Duration = Duration::from_secs(4);
const ACCOUNT_COUNT: usize = 4;
const MAX_DEVICES_PER_ACCOUNT: usize = 3;
const CLOCK_OFFSETS_S: [i64; 5] = [0, 240, -3_600, 3 * 86_400, -400 * 86_400];
/// The errors of a device that lacks operations, is not in the group or has not completed its link.
const EXPECTED_ERROR_CODES: [&str; 9] = [
    KILLED,
    "device_superseded",
    "link_pending",
    "message_deleted",
    "missing_membership",
    "not_admin",
    "not_member",
    "unknown_conversation",
    "unknown_message",
];

pub struct World {
    pub account_ids: Vec<String>,
    /// The devices that are not revoked.
    pub devices: Vec<Device>,
    pub conversations: Vec<Conversation>,
    /// The operations that must take effect: those acknowledged, and those in an outbox that was not lost.
    pub promises: Vec<Promise>,
    /// The texts that the devices were asked to send or to edit to.
    pub texts: Vec<String>,
    /// The syncs that got `ResyncRequired`.
    pub resync_count: usize,

    /// Whether devices are revoked and restored.
    pub loses_stores: bool,
    /// Whether a group's commands run online until a kill.
    pub kills_group_commands: bool,
    cluster: TestCluster,
    clock_library: PathBuf,
    installation_count: usize,
    /// The duration of the last online command, within which a kill falls.
    command_duration: Duration,
    rng: ChaCha8Rng,
}

pub struct Device {
    pub number: usize,
    pub account_index: usize,
    pub installation: Installation,
    id: String,
    offline_until: Instant,
    has_synced: bool,
}

pub struct Conversation {
    pub id: String,
    /// The accounts that are ever members.
    pub account_indexes: Vec<usize>,
    /// Whether the first account adds and removes the others. Nothing is promised about their operations then.
    pub has_changing_members: bool,
}

impl Conversation {
    fn is_group(&self) -> bool {
        self.account_indexes.len() > 2
    }
}

#[derive(Clone, Debug)]
pub struct Promise {
    pub conversation_index: usize,
    pub account_index: usize,
    pub message_id: String,
    pub kind: Kind,
    /// The number of the device in whose outbox the operation may still be.
    pending_device: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Message,
    Edit,
    Delete,
}

impl World {
    pub fn new(seed: u64, loses_stores: bool) -> Self {
        let cluster = TestCluster::start_with(|options| options.spec.retention = RETENTION);
        let mut world = Self {
            account_ids: Vec::new(),
            devices: Vec::new(),
            conversations: Vec::new(),
            promises: Vec::new(),
            texts: Vec::new(),
            resync_count: 0,

            loses_stores,
            kills_group_commands: false,
            clock_library: crate::fixture::build_preload_library(cluster.directory(), "convergence/wrong_clock.c"),
            cluster,
            installation_count: 0,
            command_duration: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        for account_index in 0..ACCOUNT_COUNT {
            let created = world.install_device(account_index, "create-account");
            world.account_ids.push(get_text(&created, "account_id"));
        }
        for account_indexes in [&[0, 1][..], &[1, 2], &[3, 0], &[1, 0, 2], &[0, 1, 2, 3]] {
            let peers = account_indexes[1..].iter().map(|&index| world.account_ids[index].as_str());
            let arguments: Vec<_> = ["create-conversation"].into_iter().chain(peers).collect();
            let created = world.devices[account_indexes[0]].installation.run_successfully(&arguments);
            world.conversations.push(Conversation {
                id: get_text(&created, "conversation_id"),
                account_indexes: account_indexes.to_vec(),
                has_changing_members: account_indexes.len() == ACCOUNT_COUNT,
            });
        }
        (0..ACCOUNT_COUNT).for_each(|index| world.sync(index, false));
        world
    }

    /// Lets a random device take a random step.
    pub fn step(&mut self) {
        let index = self.rng.random_range(0..self.devices.len());
        let is_online = self.devices[index].offline_until <= Instant::now();
        match self.rng.random_range(0..100) {
            0..50 => self.change_conversation(index),
            50..86 if is_online => self.sync(index, true),
            86..89 => self.devices[index].offline_until = Instant::now() + RETENTION * 3 / 2,
            89..93 if is_online => self.link_device(index),
            93..95 if is_online && self.loses_stores => self.revoke_device(index),
            95..98 if self.loses_stores && self.devices[index].has_synced => {
                println!("{}: backup", self.describe_device(index));
                copy_directory(&self.devices[index].installation.directory, &self.build_backup_path(index));
            }
            98.. if self.build_backup_path(index).exists() => {
                println!("{}: restore", self.describe_device(index));
                copy_directory(&self.build_backup_path(index), &self.devices[index].installation.directory);
                self.forget_outbox(index);
            }
            _ => {}
        }
    }

    pub fn sync(&mut self, index: usize, may_be_killed: bool) {
        let Ok(report) = self.run_command(index, &["sync"], may_be_killed) else { return };
        assert_eq!(report["pending_count"], 0, "{report}");
        self.resync_count += usize::from(report["resync_required"] == true);
        let device = &mut self.devices[index];
        device.has_synced = true;
        for promise in &mut self.promises {
            promise.pending_device.take_if(|number| *number == device.number);
        }
    }

    /// Restarts the cluster with a long retention, so that nothing expires between the syncs of a slow machine.
    pub fn stop_expiry(&self) {
        self.cluster.administrator().set_retention(Duration::from_hours(30 * 24)).unwrap();
        self.cluster.apply_to_nodes(LocalNode::stop).unwrap();
        self.cluster.start_stopped_nodes();
    }

    pub fn describe_device(&self, index: usize) -> String {
        format!("account {} device {}", self.devices[index].account_index, self.devices[index].number)
    }

    fn change_conversation(&mut self, index: usize) {
        let account_index = self.devices[index].account_index;
        let conversations = self.conversations.iter().enumerate();
        let own_conversations = conversations.filter(|entry| entry.1.account_indexes.contains(&account_index));
        let (conversation_index, conversation) = own_conversations.choose(&mut self.rng).unwrap();
        let is_own_message = |promise: &&Promise| {
            (promise.conversation_index, promise.account_index, promise.kind)
                == (conversation_index, account_index, Kind::Message)
        };
        let target = self.promises.iter().filter(is_own_message).choose(&mut self.rng);
        let target = target.map(|promise| promise.message_id.clone());
        let (id, text) = (conversation.id.clone(), format!("text {}", self.texts.len()));
        let member = self.account_ids[self.rng.random_range(1..ACCOUNT_COUNT)].clone();
        let is_admin = conversation.has_changing_members && account_index == 0;
        let (kind, mut arguments) = match (self.rng.random_range(0..100), target.as_deref()) {
            (0..20, Some(message_id)) => (Some(Kind::Edit), vec!["edit", &id, message_id, &text]),
            (20..30, Some(message_id)) => (Some(Kind::Delete), vec!["delete", &id, message_id]),
            (30..40, _) => (None, vec!["mark-read", &id]),
            (40..60, _) if is_admin => (None, vec!["remove-member", &id, &member]),
            (60..90, _) if is_admin => (None, vec!["add-member", &id, &member]),
            _ => (Some(Kind::Message), vec!["send", &id, &text]),
        };
        // An online command would wait for the end of a hold, and no other device runs meanwhile.
        let (is_group, is_offline) = (conversation.is_group(), self.devices[index].offline_until > Instant::now());
        let must_be_killed = is_group && !is_offline && self.kills_group_commands;
        if (is_group || is_offline) && !must_be_killed {
            arguments.insert(0, "--offline");
        }
        self.texts.push(text.clone());
        let outcome = if must_be_killed {
            let kill_delay = self.command_duration.mul_f64(self.rng.random_range(0.0..2.0));
            self.run_command_until(index, &arguments, Some(kill_delay))
        } else {
            self.run_command(index, &arguments, true)
        };
        if let (Ok(result), Some(kind)) = (outcome, kind) {
            let message_id =
                target.clone().filter(|_| kind != Kind::Message).unwrap_or_else(|| get_text(&result, "message_id"));
            let pending_device = (result["state"] != "acknowledged").then_some(self.devices[index].number);
            self.promises.push(Promise { conversation_index, account_index, message_id, kind, pending_device });
        }
        if is_group && !is_offline {
            self.sync(index, true);
        }
    }

    fn link_device(&mut self, approver_index: usize) {
        let account_index = self.devices[approver_index].account_index;
        if !self.devices[approver_index].has_synced
            || self.list_siblings(approver_index).len() + 1 == MAX_DEVICES_PER_ACCOUNT
        {
            return;
        }
        let link_code = get_text(&self.install_device(account_index, "request-link"), "link_code");
        self.run_until_successful(approver_index, &["approve-link", &link_code]);
        println!("{}: linked", self.describe_device(self.devices.len() - 1));
    }

    fn revoke_device(&mut self, revoker_index: usize) {
        let Some(&index) = self.list_siblings(revoker_index).choose(&mut self.rng) else { return };
        if self.devices[revoker_index].has_synced {
            self.run_until_successful(revoker_index, &["revoke-device", "--force", &self.devices[index].id.clone()]);
            println!("{}: revoked", self.describe_device(index));
            self.forget_outbox(index);
            self.devices.remove(index);
        }
    }

    /// Runs `command`, which creates a device, and returns its result.
    fn install_device(&mut self, account_index: usize, command: &str) -> serde_json::Value {
        let number = self.installation_count;
        self.installation_count += 1;
        let installation = Installation {
            directory: self.cluster.directory().join(format!("device-{number}")),
            clock_library: self.clock_library.clone(),
            clock_offset_s: *CLOCK_OFFSETS_S.choose(&mut self.rng).unwrap(),
        };
        let result =
            installation.run_successfully(&[command, "--relay", self.cluster.client_config_path().to_str().unwrap()]);
        let (id, offline_until) = (get_text(&result, "device_id"), Instant::now());
        self.devices.push(Device { number, account_index, installation, id, offline_until, has_synced: false });
        result
    }

    fn run_until_successful(&mut self, index: usize, arguments: &[&str]) {
        assert!((0..20).any(|_| self.run_command(index, arguments, true).is_ok()), "{arguments:?} keeps failing");
    }

    fn run_command(&mut self, index: usize, arguments: &[&str], may_be_killed: bool) -> Outcome {
        let is_killed = may_be_killed && self.rng.random_ratio(1, 5);
        let kill_delay = Some(self.command_duration.mul_f64(self.rng.random())).filter(|_| is_killed);
        self.run_command_until(index, arguments, kill_delay)
    }

    fn run_command_until(&mut self, index: usize, arguments: &[&str], kill_delay: Option<Duration>) -> Outcome {
        let (installation, start) = (&self.devices[index].installation, Instant::now());
        let outcome = installation.run_command(arguments, kill_delay);
        if outcome.is_ok() && !arguments.contains(&"--offline") {
            self.command_duration = start.elapsed();
        }
        let result = outcome.as_ref().map_or_else(String::clone, ToString::to_string);
        println!("{}: {} -> {result}", self.describe_device(index), arguments.join(" "));
        if let Err(code) = &outcome {
            assert!(EXPECTED_ERROR_CODES.contains(&code.as_str()), "unexpected error {code}");
            if code == "device_superseded" {
                installation.run_successfully(&["resume"]);
            }
        }
        outcome
    }

    /// Withdraws the promises of a device whose outbox is lost.
    fn forget_outbox(&mut self, index: usize) {
        self.promises.retain(|promise| promise.pending_device != Some(self.devices[index].number));
    }

    /// Returns the indexes of the account's other devices.
    fn list_siblings(&self, index: usize) -> Vec<usize> {
        let is_sibling =
            |&other: &usize| other != index && self.devices[other].account_index == self.devices[index].account_index;
        (0..self.devices.len()).filter(is_sibling).collect()
    }

    fn build_backup_path(&self, index: usize) -> PathBuf {
        self.devices[index].installation.directory.with_extension("backup")
    }
}
