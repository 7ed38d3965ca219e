//! What users do in conversations.

use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use ruvo_client::{AccountId, Change, Client, Content, ConversationId, Receipt, StateScope};

use super::Users;
use crate::monitor::{self, STATE_KEY};
use crate::record::{
    AccountNumber, Action, Block, Conversation, ConversationNumber, DeviceNumber, NEVER, Operation, View, format_text,
};
use crate::system::{self, Time};
use crate::world;

/// A connected device has received what was acknowledged this long ago.
const MAX_DELIVERY_TIME: Duration = Duration::from_secs(1);
/// More would leave too few operations in each.
const MAX_GROUP_COUNT: usize = 3;

impl Users {
    pub(super) fn open_direct_conversation(&mut self, device: DeviceNumber) {
        let peer = self.choose_other_account(device);
        if let Some(conversation) = self.open_conversation_with(device, peer) {
            let receipt = self.submit_action(device, conversation, Action::Send, Time::ZERO);
            self.finish_action(device, receipt);
        }
    }

    pub(super) fn open_conversation_with(
        &mut self,
        device: DeviceNumber,
        peer: AccountNumber,
    ) -> Option<ConversationNumber> {
        let peer_id = self.get_account_id(peer);
        let receipt = self.call(device, |client| client.open_direct_conversation(peer_id)).ok()?;
        let conversation = self.add_conversation(receipt.conversation_id, Some([self.get_account(device), peer]));
        self.record_operation(device, conversation, Action::OpenDirect, &receipt, Time::ZERO);
        Some(conversation)
    }

    pub(super) fn create_group(&mut self, device: DeviceNumber) {
        let group_count = self.record.borrow().conversations.iter().filter(|it| it.direct_accounts.is_none()).count();
        let (account, active_count) = (self.get_account(device), self.scenario.active_account_count);
        if group_count >= MAX_GROUP_COUNT {
            return;
        }
        let mut members = vec![account];
        members.extend((0..active_count).filter(|&other| other != account && self.random.random_bool(0.75)));
        members.extend((active_count..self.recovery_keys.len()).filter(|_| group_count == 0));
        self.create_group_with(device, members);
    }

    /// `members` starts with the account of `device`.
    pub(super) fn create_group_with(
        &mut self,
        device: DeviceNumber,
        members: Vec<AccountNumber>,
    ) -> Option<ConversationNumber> {
        let member_ids: Vec<_> = members[1..].iter().map(|&member| self.get_account_id(member)).collect();
        let receipt = self.call(device, |client| client.create_group(&member_ids)).ok()?;
        let conversation = self.add_conversation(receipt.conversation_id, None);
        self.record_operation(device, conversation, Action::CreateGroup(members), &receipt, Time::ZERO);
        self.finish_action(device, Some(receipt));
        Some(conversation)
    }

    /// Sends one message, or several to any conversations.
    pub(super) fn send_messages(&mut self, device: DeviceNumber) {
        for _ in 0..self.choose(&[0, 0, 0, 1, 3]) {
            self.perform_action(device, |_, _, _| Some(Action::Send));
        }
        self.complete_action(device, |_, _, _| Some(Action::Send));
    }

    pub(super) fn change_message(&mut self, device: DeviceNumber, is_delete: bool) {
        self.complete_action(device, |this, account, view| {
            let operations = &this.record.borrow().operations;
            let own_messages = view.messages.iter().filter(|message| operations[message.number].account == account);
            let (message, replaced) =
                own_messages.filter_map(|it| Some((it.number, it.revision?))).choose(&mut this.random)?;
            Some(if is_delete { Action::Delete(message) } else { Action::Edit { message, replaced } })
        });
    }

    pub(super) fn mark_read(&mut self, device: DeviceNumber) {
        self.complete_action(device, |_, _, view| {
            Some(Action::MarkRead(view.messages.iter().map(|it| it.number).collect()))
        });
    }

    pub(super) fn set_state(&mut self, device: DeviceNumber) {
        let scope = self.choose(&[StateScope::Conversation, StateScope::Conversation, StateScope::Account]);
        self.complete_action(device, |_, _, _| Some(Action::SetState(scope)));
    }

    pub(super) fn change_members(&mut self, device: DeviceNumber) {
        // Most changes need an admin.
        for device in [device].into_iter().chain(self.list_active_devices().sample(&mut self.random, 3).copied()) {
            if self.try_member_change(device) {
                return;
            }
        }
    }

    /// Returns whether `device` has found a change that it may make.
    pub(super) fn try_member_change(&mut self, device: DeviceNumber) -> bool {
        let mut is_chosen = false;
        self.complete_action(device, |this, account, view| {
            let action = this.choose_member_change(account, view);
            is_chosen = action.is_some();
            action
        });
        is_chosen
    }

    pub(super) fn toggle_block(&mut self, device: DeviceNumber) {
        let (account, is_blocked) = (self.choose_other_account(device), self.random.random());
        self.set_blocked(device, account, is_blocked);
    }

    pub(super) fn set_blocked(&mut self, device: DeviceNumber, account: AccountNumber, is_blocked: bool) {
        let timeout = self.draw_timeout();
        self.log_action(device, format_args!("{} a{account}", if is_blocked { "blocks" } else { "unblocks" }));
        let (blocker, account_id) = (self.get_account(device), self.get_account_id(account));
        let block = Block { blocker, blocked: account, started_at: system::get_time(), ended_at: NEVER };
        let result = self.call(device, |client| client.set_blocked(account_id, is_blocked, timeout));
        if is_blocked {
            self.record.borrow_mut().blocks.push(block);
        } else if result.is_ok() {
            let blocks = &mut self.record.borrow_mut().blocks;
            for block in blocks.iter_mut().filter(|it| (it.blocker, it.blocked) == (blocker, account)) {
                block.ended_at = block.ended_at.min(system::get_time());
            }
        }
        self.end_call(device);
    }

    pub(super) fn prune_history(&mut self, device: DeviceNumber) {
        let Some(cutoff) = self.record.borrow().operations.choose(&mut self.random).map(|it| it.created_at) else {
            return;
        };
        self.log_action(device, format_args!("prunes what is older than {cutoff:.3?}"));
        // A device's estimate of the relay's time is early by a connection's latency.
        let pruned_before = self.record.borrow().devices[device].pruned_before.max(cutoff + MAX_DELIVERY_TIME);
        // The app subtracts an age from its own clock.
        let clock_offset_ms = world::access(|world| world.processes[device].clock_offset_ms);
        let before_ms = system::convert_to_wall_time_ms(cutoff).saturating_add_signed(clock_offset_ms);
        if self.call(device, |client| client.prune_history(None, before_ms)).is_ok() {
            self.record.borrow_mut().devices[device].pruned_before = pruned_before;
        }
    }

    /// Creates the operation of `action`. See [`Operation::view_time`].
    pub(super) fn submit_action(
        &mut self,
        device: DeviceNumber,
        conversation: ConversationNumber,
        action: Action,
        view_time: Time,
    ) -> Option<Receipt> {
        let (conversation_id, change) =
            (self.record.borrow().conversations[conversation].id, self.build_change(&action));
        self.log_action(device, format_args!("tries {action:?} in c{conversation}"));
        let receipt = self.call(device, |client| client.submit(conversation_id, change)).ok()?;
        self.record_operation(device, conversation, action, &receipt, view_time);
        Some(receipt)
    }

    fn choose_member_change(&mut self, account: AccountNumber, view: &View) -> Option<Action> {
        if view.is_direct {
            return None;
        }
        if !*view.members.get(&account)? {
            return self.random.random_bool(0.08).then_some(Action::Remove(account));
        }
        let subject = self.random.random_range(0..self.scenario.active_account_count);
        match view.members.get(&subject) {
            None => Some(Action::Add(subject)),
            // The view may be outdated.
            Some(&is_admin) if self.scenario.has_churn && subject != account && self.random.random_bool(0.15) => {
                Some(if is_admin { Action::Promote(subject) } else { Action::Add(subject) })
            }
            Some(_) if subject == account && self.random.random_bool(0.7) => None,
            Some(false) if self.scenario.has_churn && self.random.random_bool(0.6) => Some(Action::Promote(subject)),
            Some(_) if self.random.random_bool(0.65) => Some(Action::Remove(subject)),
            Some(true) => Some(Action::Demote(subject)),
            Some(false) => Some(Action::Promote(subject)),
        }
    }

    fn complete_action(
        &mut self,
        device: DeviceNumber,
        choose_action: impl FnOnce(&mut Self, AccountNumber, &View) -> Option<Action>,
    ) {
        let receipt = self.perform_action(device, choose_action);
        self.finish_action(device, receipt);
    }

    /// Opens one of the conversations that `device` lists, and submits the action that is chosen for it.
    pub(super) fn perform_action(
        &mut self,
        device: DeviceNumber,
        choose_action: impl FnOnce(&mut Self, AccountNumber, &View) -> Option<Action>,
    ) -> Option<Receipt> {
        let (record, account) = (Rc::clone(&self.record), self.get_account(device));
        let conversations = self.call(device, Client::list_conversations).ok()?;
        let weigh = |it: &ruvo_client::Conversation| if it.direct_peer.is_some() { 1 } else { 3 };
        let conversation = conversations.choose_weighted(&mut self.random, weigh).ok()?;
        let number = record.borrow().find_conversation(conversation.id)?;
        let view = self.call(device, |client| monitor::read_view(client, &record.borrow(), conversation.id)).ok()?;
        let action = choose_action(self, account, &view)?;
        let view_time = if view.has_gap { Time::ZERO } else { record.borrow().devices[device].synced_at };
        self.submit_action(device, number, action, view_time)
    }

    /// Waits for the acknowledgement, or leaves the operation in the outbox.
    fn finish_action(&mut self, device: DeviceNumber, receipt: Option<Receipt>) {
        let Some(receipt) = receipt.filter(|_| !self.is_offline && self.random.random_bool(0.6)) else { return };
        let timeout = self.draw_timeout();
        self.wait_for_acknowledgement(device, &receipt, timeout);
        self.end_call(device);
    }

    pub(super) fn wait_for_acknowledgement(&mut self, device: DeviceNumber, receipt: &Receipt, timeout: Duration) {
        self.log_action(device, "waits for the acknowledgement");
        let result = self.call(device, |client| client.wait_for_acknowledgement(receipt, timeout));
        if result.is_ok() && !receipt.is_empty() {
            let record = &mut *self.record.borrow_mut();
            record
                .list_unsettled_operations(device)
                .filter(|it| it.id == receipt.operation_id)
                .for_each(Operation::acknowledge);
        }
    }

    fn build_change(&self, action: &Action) -> Change {
        let record = self.record.borrow();
        let text = format_text(record.operations.len());
        let list_account = |account: AccountNumber| vec![record.account_ids[account]];
        match *action {
            Action::OpenDirect | Action::CreateGroup(_) => unreachable!("{action:?} changes no conversation"),
            Action::Send => Change::Send(Content::from_text(&text)),
            Action::Edit { message, .. } => {
                Change::Edit { message_id: record.operations[message].id, content: Content::from_text(&text) }
            }
            Action::Delete(message) => Change::Delete { message_id: record.operations[message].id },
            Action::MarkRead(_) => Change::MarkRead,
            Action::SetState(scope) => Change::SetState { scope, key: STATE_KEY.to_owned(), value: text.into() },
            Action::Add(account) => Change::AddMembers(list_account(account)),
            Action::Remove(account) => Change::RemoveMembers(list_account(account)),
            Action::Promote(account) => Change::AddAdmins(list_account(account)),
            Action::Demote(account) => Change::RemoveAdmins(list_account(account)),
        }
    }

    fn record_operation(
        &mut self,
        device: DeviceNumber,
        conversation: ConversationNumber,
        action: Action,
        receipt: &Receipt,
        view_time: Time,
    ) {
        if receipt.is_empty() {
            return;
        }
        let (now, record) = (system::get_time(), &mut *self.record.borrow_mut());
        let (number, state) = (record.operations.len(), &record.devices[device]);
        let connected_at = world::access(|world| world.network.find_connection_time(device));
        let known_time = now.saturating_sub(MAX_DELIVERY_TIME).max(state.synced_at);
        let operation = Operation {
            number,
            id: receipt.operation_id,
            action,
            conversation,
            device,
            account: state.account,
            created_at: now,
            view_time,
            membership_time: connected_at.map_or(NEVER, |connected_at| connected_at.max(known_time)),
            acknowledged_at: NEVER,
            failed_at: NEVER,
            first_failed_at: NEVER,
            failing_devices: Default::default(),
            gap_failure_reason: None,
            settled_at: NEVER,
            discarded_at: NEVER,
            is_restored: false,
            is_lost_by_relay: false,
            lost_at: NEVER,
            is_untraceable: false,
        };
        tracing::info!("{} creates {operation} as {}", state.name, operation.id);
        if operation.action == Action::Send {
            record.message_numbers.insert(operation.id, number);
        }
        record.operations.push(operation);
        world::increment_counter("operations");
    }

    fn add_conversation(&self, id: ConversationId, direct_accounts: Option<[AccountNumber; 2]>) -> ConversationNumber {
        let record = &mut *self.record.borrow_mut();
        record.find_conversation(id).unwrap_or_else(|| {
            tracing::info!("c{} is {id}, with direct_accounts {direct_accounts:?}", record.conversations.len());
            record.conversations.push(Conversation { id, direct_accounts, is_imported: self.is_before_logs });
            record.conversations.len() - 1
        })
    }

    pub(super) fn get_account_id(&self, account: AccountNumber) -> AccountId {
        self.record.borrow().account_ids[account]
    }
}
