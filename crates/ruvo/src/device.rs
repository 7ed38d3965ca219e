//! `ruvo device`: one device of an account, through the SDK.

mod arguments;
mod command_lock;
mod group_log;
mod input;
mod line_writer;
mod lists;
mod progress;
mod text;
mod transfers;
mod views;
mod watch;

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
pub use arguments::DeviceArguments;
use arguments::{ChangeCommand, ContentArguments, DeviceCommand, QueryCommand, select_scope};
use command_lock::{CommandLock, LockScope};
use group_log::{GroupChangeRow, PermittedRole, PolicyView};
use lists::{ConversationRow, DeviceRow, MemberRow, OperationRow, Row};
use progress::{print_notice, show_progress};
use ruvo_client::{
    AccountId, Change, Client, ClientConfig, Content, ConversationId, Error, Event, FailureReason, Gap, Receipt,
    StoreOptions, fetch_notification,
};
use ruvo_protocol::{Now, format_time};
use serde_json::{Value, json};
pub use views::HistoryView;
use views::describe_backup;

use crate::output::{Failure, Output, TIMEOUT_EXIT_CODE};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// How long `prune` tries to tell the account's other devices.
const MAX_PRUNING_REPORT_WAIT: Duration = Duration::from_secs(5);
/// How long a command that has its acknowledgement still waits for the rest of the upload.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// The options of one invocation.
struct Invocation {
    store: StoreOptions,
    is_offline: bool,
    timeout: Duration,
    /// Whether `started_at` moves when a file's transfer progresses.
    restarts_timeout_at_progress: bool,
    started_at: Instant,
    output: Output,
    lock_scopes: &'static [LockScope],
    /// Empty inside if the directory does not exist, which opening the device then reports.
    command_lock: OnceCell<Vec<CommandLock>>,
}

pub fn run_command(arguments: DeviceArguments, output: Output) -> Result<ExitCode, Failure> {
    let DeviceArguments { directory, key_file, offline, timeout, command } = arguments;
    let is_transfer =
        matches!(command, DeviceCommand::Change(ChangeCommand::SendFile { .. }) | DeviceCommand::DownloadFile(_));
    if is_transfer {
        transfers::disable_huge_pages();
    }
    let mut invocation = Invocation {
        store: StoreOptions::new(directory).with_key(input::read_store_key(key_file.as_deref())?),
        is_offline: offline,
        timeout: timeout.unwrap_or(DEFAULT_TIMEOUT),
        restarts_timeout_at_progress: timeout.is_none(),
        lock_scopes: if is_transfer {
            &[LockScope::AllCommands]
        } else {
            &[LockScope::AllCommands, LockScope::ShortCommands]
        },
        started_at: Instant::now(),
        output,
        command_lock: OnceCell::new(),
    };
    let stores_operation = matches!(command, DeviceCommand::Change(_));
    invocation.run(command).or_else(|mut failure| {
        if let Some(error) = failure.error.downcast_ref::<Error>() {
            failure.code = error.code().to_owned();
            // For these commands, the exit code of a timeout means that the operation is stored.
            if stores_operation && matches!(error, Error::StoreLocked { .. }) {
                output.report_failure(&failure);
                return Ok(ExitCode::FAILURE);
            }
        }
        Err(failure)
    })
}

impl Invocation {
    fn run(&mut self, command: DeviceCommand) -> Result<ExitCode, Failure> {
        let result = match command {
            DeviceCommand::Change(command) => return self.run_change(command),
            DeviceCommand::Query(command) => return self.run_query(command).map(|()| ExitCode::SUCCESS),
            DeviceCommand::UpdateRelay { relay } => {
                let config = read_config(&relay)?;
                self.open_client()?.update_relay_config(&config)?;
                json!({"addresses": config.addresses})
            }
            DeviceCommand::Resume => {
                let client = self.open_client()?;
                client.resume()?;
                json!({"device_id": client.device_id()})
            }
            DeviceCommand::SetDeliveryReceipts { is_enabled } => {
                self.open_client()?.set_delivery_receipts(is_enabled)?;
                json!({"delivery_receipts": is_enabled})
            }
            DeviceCommand::Prune { conversation_id, older_than } => {
                let client = self.open_client()?;
                let pruned_count = prune_history(&client, conversation_id, older_than)?;
                // Until the other devices know, each takes this one for a copy.
                if client.has_pending_pruning()? && !self.is_offline {
                    _ = client.flush(self.compute_remaining_time().min(MAX_PRUNING_REPORT_WAIT));
                }
                if client.has_pending_pruning()? {
                    print_notice(
                        "warning: the pruned messages are hidden, and stay in the files until the next online command",
                    );
                }
                json!({"pruned_count": pruned_count})
            }
            _ if self.is_offline => {
                return Err(Failure {
                    code: "usage".to_owned(),
                    error: anyhow!("this command needs the relay, but --offline is set"),
                });
            }
            DeviceCommand::CreateAccount { relay, token } => return self.create_account(&relay, token.as_deref()),
            DeviceCommand::RecoverAccount { relay, recovery_key } => {
                let key = input::read_argument(recovery_key)?.parse()?;
                let client = Client::recover_account(&self.store, &read_config(&relay)?, &key, self.timeout)?;
                json!({"account_id": client.account_id(), "device_id": client.device_id()})
            }
            DeviceCommand::ReplaceRecoveryKey => {
                let key = self.open_client_with_warnings()?.replace_recovery_key(self.compute_remaining_time())?;
                let result = json!({"account_id": key.account_id(), "recovery_key": key.to_string()});
                return self.print_recovery_key(&result, "replace-recovery-key").map(|()| ExitCode::SUCCESS);
            }
            DeviceCommand::EnableBackup => {
                describe_backup(Some(self.open_client_with_warnings()?.enable_backup(self.compute_remaining_time())?))
            }
            DeviceCommand::BackUp => {
                describe_backup(Some(self.open_client_with_warnings()?.back_up(self.compute_remaining_time())?))
            }
            DeviceCommand::BackupStatus => {
                describe_backup(self.open_client_with_warnings()?.fetch_backup_status(self.compute_remaining_time())?)
            }
            DeviceCommand::DisableBackup => {
                self.open_client_with_warnings()?.disable_backup(self.compute_remaining_time())?;
                describe_backup(None)
            }
            DeviceCommand::RequestLink { relay } => {
                let code = Client::request_link(&self.store, &read_config(&relay)?, self.timeout)?;
                json!({"link_code": code.to_string(), "device_id": code.device_id(), "expires_at": format_time(code.expires_at_ms())})
            }
            DeviceCommand::ApproveLink { link_code } => {
                let code = input::read_argument(link_code)?.parse()?;
                self.open_client_with_warnings()?.approve_link(&code, self.compute_remaining_time())?;
                json!({"device_id": code.device_id()})
            }
            DeviceCommand::RegisterAgain { relay, token } => {
                let config = relay.as_deref().map(read_config).transpose()?;
                let token = token.or(config.and_then(|config| config.sign_up_token)).ok_or(Error::MissingToken)?;
                let client = self.open_client_with_warnings()?;
                client.register_again(&token, self.compute_remaining_time())?;
                json!({"account_id": client.account_id(), "device_id": client.device_id()})
            }
            DeviceCommand::RevokeDevice { device_id, force } => {
                let revoke_device = if force { Client::force_revoke_device } else { Client::revoke_device };
                revoke_device(&self.open_client_with_warnings()?, device_id, self.compute_remaining_time())?;
                json!({"device_id": device_id})
            }
            DeviceCommand::Block { account_id } | DeviceCommand::Unblock { account_id } => {
                let is_blocked = matches!(command, DeviceCommand::Block { .. });
                self.open_client_with_warnings()?.set_blocked(account_id, is_blocked, self.compute_remaining_time())?;
                json!({"account_id": account_id, "blocked": is_blocked})
            }
            DeviceCommand::ListBlocked => {
                json!({"account_ids": self.open_client_with_warnings()?.list_blocked_accounts(self.compute_remaining_time())?})
            }
            DeviceCommand::SetPushToken { token } => {
                let client = self.open_client_with_warnings()?;
                client.set_push_token(token.as_deref(), self.compute_remaining_time())?;
                json!({"device_id": client.device_id()})
            }
            DeviceCommand::FetchNotification { sequence } => {
                views::describe_notification(fetch_notification(&self.store, sequence, self.timeout)?)
            }
            DeviceCommand::DeleteAccount { account_id } => {
                let client = self.open_client_with_warnings()?;
                if account_id != client.account_id() {
                    let error = anyhow!("this device belongs to account {}, not {account_id}", client.account_id());
                    return Err(Failure { code: "usage".to_owned(), error });
                }
                client.delete_account(self.compute_remaining_time())?;
                json!({"account_id": account_id})
            }
            DeviceCommand::SafetyNumber { account_id } => {
                let number = self
                    .open_client_with_warnings()?
                    .compute_safety_number(account_id, self.compute_remaining_time())?;
                json!({"safety_number": number.to_string()})
            }
            DeviceCommand::SendSignal { conversation_id, text, content_type, call_offer } => {
                let texts = self.read_texts(text)?;
                let client = self.open_client_with_warnings()?;
                let send_signal = if call_offer { Client::send_call_offer } else { Client::send_signal };
                for text in texts {
                    let content = Content { content_type: content_type.clone(), body: text.into(), relates_to: None };
                    send_signal(&client, conversation_id, content, self.compute_remaining_time())?;
                }
                json!({"state": "sent"})
            }
            DeviceCommand::DownloadFile(arguments) => return self.download_file(arguments),
            DeviceCommand::Watch(arguments) => return watch::watch_device(self, arguments).map(|()| ExitCode::SUCCESS),
            DeviceCommand::Sync { audit } => return self.run_sync(audit),
        };
        self.print_fields(&result).map(|()| ExitCode::SUCCESS)
    }

    /// The store keeps the recovery key until it is printed, so that the command can be repeated.
    fn create_account(&self, config_path: &Path, token: Option<&str>) -> Result<ExitCode, Failure> {
        let account = Client::prepare_account(&self.store, &read_config(config_path)?, token, self.timeout)?;
        let key = account.recovery_key();
        let result =
            json!({"account_id": key.account_id(), "device_id": account.device_id(), "recovery_key": key.to_string()});
        self.print_recovery_key(&result, "create-account")?;
        let Err(error) = account.complete() else { return Ok(ExitCode::SUCCESS) };
        // Standard output already has its one value.
        eprintln!("error: {:#}; repeat create-account", anyhow!(error));
        Ok(ExitCode::FAILURE)
    }

    fn print_recovery_key(&self, result: &Value, command_name: &str) -> Result<(), Failure> {
        let outcome = self.output.write_result(result, || text::format_fields(result));
        Ok(outcome.with_context(|| format!("cannot print the recovery key; repeat {command_name}"))?)
    }

    fn run_sync(&self, audits_history: bool) -> Result<ExitCode, Failure> {
        self.announce_command();
        let client = self.complete_link()?;
        client.set_listener(print_warning);
        if audits_history {
            client.schedule_history_audit()?;
        }
        match show_progress(&client, || client.sync(self.compute_remaining_time())) {
            Ok(report) => self.print_fields(&serde_json::to_value(report)?).map(|()| ExitCode::SUCCESS),
            // What was applied stays applied, and the relay reports missing envelopes only once.
            Err(error @ Error::Timeout { .. }) => {
                let result = serde_json::to_value(client.get_sync_report()?)?;
                self.print_partial_result(result, error.code(), &format!("{:#}", anyhow!(error)))?;
                Ok(TIMEOUT_EXIT_CODE.into())
            }
            Err(error) => Err(error.into()),
        }
    }

    fn run_change(&mut self, command: ChangeCommand) -> Result<ExitCode, Failure> {
        let (conversation_id, change) = match command {
            ChangeCommand::CreateConversation { group, account_ids } => {
                return self.create_conversation(group, &account_ids);
            }
            ChangeCommand::Send { conversation_id, content, silent } => {
                return self.send_messages(conversation_id, &content, silent);
            }
            ChangeCommand::SendFile { conversation_id, file } => return self.send_file(conversation_id, file),
            ChangeCommand::Edit { conversation_id, message_id, content } => {
                let text = input::read_single_text(content.text.clone())?;
                self.started_at = Instant::now();
                (conversation_id, Change::Edit { message_id, content: build_content(&content, text) })
            }
            ChangeCommand::Delete { conversation_id, message_id } => (conversation_id, Change::Delete { message_id }),
            ChangeCommand::MarkRead { conversation_id } => (conversation_id, Change::MarkRead),
            ChangeCommand::SetMessageLifetime { conversation_id, lifetime } => {
                (conversation_id, Change::SetMessageLifetime(Some(lifetime)))
            }
            ChangeCommand::AcceptConversation { conversation_id } => (conversation_id, Change::AcceptConversation),
            ChangeCommand::DeleteConversation { conversation_id } => (conversation_id, Change::DeleteConversation),
            ChangeCommand::Mute { conversation_id } => (conversation_id, Change::SetMuted(true)),
            ChangeCommand::Unmute { conversation_id } => (conversation_id, Change::SetMuted(false)),
            ChangeCommand::AddMember(member) => (member.conversation_id, Change::AddMembers(member.account_ids)),
            ChangeCommand::RemoveMember(member) => (member.conversation_id, Change::RemoveMembers(member.account_ids)),
            ChangeCommand::AddAdmin(member) => (member.conversation_id, Change::AddAdmins(member.account_ids)),
            ChangeCommand::RemoveAdmin(member) => (member.conversation_id, Change::RemoveAdmins(member.account_ids)),
            ChangeCommand::SetGroupPolicy { conversation_id, posts, state } => {
                return self.set_group_policy(conversation_id, posts, state);
            }
            ChangeCommand::SetState { register, value } => {
                let change =
                    Change::SetState { scope: select_scope(register.private), key: register.key, value: value.into() };
                (register.conversation_id, change)
            }
        };
        let client = self.open_client_with_warnings()?;
        if let Change::AddMembers(account_ids) = &change {
            self.verify_accounts(&client, account_ids)?;
        }
        let receipt = self.submit_changes(&client, conversation_id, &[change])?.pop();
        self.finish_change(&client, receipt, json!({}))
    }

    fn set_group_policy(
        &self,
        id: ConversationId,
        posts: Option<PermittedRole>,
        state: Option<PermittedRole>,
    ) -> Result<ExitCode, Failure> {
        let client = self.open_client_with_warnings()?;
        // Another admin may have changed the value that stays. The upload reports what has failed this sync.
        if !self.is_offline && (posts.is_none() || state.is_none()) {
            let _ = client.sync(self.compute_remaining_time());
        }
        let receipt = self.sync_and_retry(&client, || {
            let old = PolicyView::from(client.get_group_policy(id)?);
            client.set_group_policy(
                id,
                PolicyView { posts: posts.unwrap_or(old.posts), state: state.unwrap_or(old.state) }.into(),
            )
        })?;
        self.finish_change(&client, Some(receipt), json!({}))
    }

    fn submit_changes(&self, client: &Client, id: ConversationId, changes: &[Change]) -> Result<Vec<Receipt>, Error> {
        self.sync_and_retry(client, || client.submit_batch(id, changes.iter().cloned()))
    }

    /// Syncs before it reports that `submit` lacks a membership or a role, because the mailbox may grant it.
    fn sync_and_retry<T>(&self, client: &Client, submit: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
        submit().or_else(|error| match error.code() {
            "not_member" | "not_admin" if !self.is_offline && client.sync(self.compute_remaining_time()).is_ok() => {
                submit()
            }
            _ => Err(error),
        })
    }

    fn create_conversation(&self, is_group: bool, account_ids: &[AccountId]) -> Result<ExitCode, Failure> {
        let client = self.open_client_with_warnings()?;
        self.verify_accounts(&client, account_ids)?;
        let receipt = match account_ids {
            [peer] if !is_group => client.open_direct_conversation(*peer)?,
            members => client.create_group(members)?,
        };
        let result = json!({"conversation_id": receipt.conversation_id});
        self.finish_change(&client, Some(receipt), result)
    }

    fn send_messages(
        &mut self,
        conversation_id: ConversationId,
        content: &ContentArguments,
        is_silent: bool,
    ) -> Result<ExitCode, Failure> {
        let reads_input = content.text == input::STANDARD_INPUT;
        let texts = self.read_texts(content.text.clone())?;
        let client = self.open_client_with_warnings()?;
        if texts.is_empty() {
            client.get_conversation(conversation_id)?;
        }
        let build_change = if is_silent { Change::SendSilent } else { Change::Send };
        let changes = Vec::from_iter(texts.into_iter().map(|text| build_change(build_content(content, text))));
        let receipts = self.submit_changes(&client, conversation_id, &changes)?;
        let message_ids: Vec<_> = receipts.iter().map(|receipt| receipt.operation_id).collect();
        let result =
            if reads_input { json!({"message_ids": message_ids}) } else { json!({"message_id": message_ids[0]}) };
        self.finish_change(&client, receipts.into_iter().reduce(|merged, receipt| merged.merge(&receipt)), result)
    }

    /// Returns `text`, or for `-` the lines of standard input. Waiting for those does not count toward the timeout.
    fn read_texts(&mut self, text: String) -> Result<Vec<String>, Failure> {
        let texts =
            if text == input::STANDARD_INPUT { input::read_lines(std::io::stdin().lock())? } else { vec![text] };
        self.started_at = Instant::now();
        Ok(texts)
    }

    /// Fails for an account that is known not to exist. Without an answer, the operation becomes pending as usual.
    fn verify_accounts(&self, client: &Client, account_ids: &[AccountId]) -> Result<(), Error> {
        if self.is_offline {
            return Ok(());
        }
        match client.verify_accounts(account_ids, self.compute_remaining_time()) {
            Err(Error::Timeout { .. }) => Ok(()),
            result => result,
        }
    }

    /// Uploads the outbox, and prints `result` with the state of the command's operations.
    fn finish_change(&self, client: &Client, receipt: Option<Receipt>, result: Value) -> Result<ExitCode, Failure> {
        self.print_outcome(
            (!self.is_offline).then(|| show_progress(client, || self.upload_outbox(client, receipt))),
            result,
        )
    }

    /// Prints `result` with the `outcome` of [`Self::upload_outbox`], which is `None` offline.
    fn print_outcome(&self, outcome: Option<Result<(), Error>>, mut result: Value) -> Result<ExitCode, Failure> {
        result["state"] = if matches!(outcome, Some(Ok(()))) { "acknowledged" } else { "pending" }.into();
        let Some(Err(error)) = outcome else { return self.print_fields(&result).map(|()| ExitCode::SUCCESS) };
        let (code, cause) = (error.code(), format!("{:#}", anyhow!(error.clone())));
        let pending_message = format!("{cause}; a later command uploads what is pending");
        match error {
            // The file stays pending until its user or the operator acts.
            Error::ObjectStoreFull | Error::UploadRefused(_) => {
                self.print_partial_result(result, code, &pending_message).map(|()| ExitCode::FAILURE)
            }
            Error::OperationFailed(_) | Error::Refused(_) | Error::DeviceRevoked | Error::AccountDeleted => {
                result["state"] = "failed".into();
                self.print_partial_result(result, code, &cause).map(|()| ExitCode::FAILURE)
            }
            // The device cannot upload anything until its user or the operator acts.
            Error::AccountSuspended
            | Error::DeviceSuperseded
            | Error::AccountLost
            | Error::DeviceUnlisted
            | Error::IncompatibleRelay(_) => {
                self.print_partial_result(result, code, &pending_message).map(|()| ExitCode::FAILURE)
            }
            // The operations are stored, so a caller that took this for a failure would send them twice.
            _ => {
                if let Some(delay) = error.find_rate_limit_delay() {
                    result["retry_after_ms"] = json!(delay.as_millis());
                }
                eprintln!("error: {pending_message}");
                self.print_fields(&result).map(|()| TIMEOUT_EXIT_CODE.into())
            }
        }
    }

    fn upload_outbox(&self, client: &Client, receipt: Option<Receipt>) -> Result<(), Error> {
        if let Some(receipt) = &receipt {
            client.wait_for_acknowledgement(receipt, self.compute_remaining_time())?;
        }
        // Without a new operation, nothing has shown yet that the relay accepts this device.
        if receipt.is_none_or(|receipt| receipt.is_empty()) {
            client.flush(self.compute_remaining_time())?;
            return match client.get_sync_report()?.pending_count {
                0 => Ok(()),
                _ => client.wait_for_pending_operations(self.compute_remaining_time()),
            };
        }
        // The command's own operations are saved, and the next command repeats whatever this leaves undone.
        let _ = client.flush(FLUSH_TIMEOUT.min(self.compute_remaining_time()));
        Ok(())
    }

    /// It closes the device before it prints, because the reader of a long output may wait for another command.
    fn run_query(&mut self, command: QueryCommand) -> Result<(), Failure> {
        match command {
            QueryCommand::History { conversation_id, last } => {
                let history = self.query_client(|client| match last {
                    Some(count) => HistoryView::load_last(client, conversation_id, count),
                    None => HistoryView::load(client, conversation_id),
                })?;
                self.output.print_result(&history, || history.to_string())
            }
            QueryCommand::GetState(register) => {
                let value = self.query_client(|client| {
                    client.get_state(register.conversation_id, select_scope(register.private), &register.key)
                })?;
                self.print_fields(&json!({"value": value.as_deref().map(String::from_utf8_lossy)}))
            }
            QueryCommand::ListConversations { limit } => {
                let (rows, gaps) = self.query_client(|client| {
                    Ok((ConversationRow::load_recent(client, limit.unwrap_or(usize::MAX))?, client.list_gaps()?))
                })?;
                self.print_conversations(rows, &gaps)
            }
            QueryCommand::ListMembers { conversation_id } => {
                let members = self.query_client(|client| client.list_members(conversation_id))?;
                self.print_rows(members.into_iter().map(MemberRow::from).collect())
            }
            QueryCommand::ListFailed { conversation_id } => {
                let operations = self.query_client(|client| client.list_failed_operations(conversation_id))?;
                self.print_rows(operations.into_iter().map(OperationRow::from).collect())
            }
            QueryCommand::GetGroupPolicy { conversation_id } => {
                let policy = self.query_client(|client| client.get_group_policy(conversation_id))?;
                self.print_fields(&json!(PolicyView::from(policy)))
            }
            QueryCommand::ListGroupChanges { conversation_id, after } => {
                let entries = self.query_client(|client| client.read_group_log(conversation_id, after, usize::MAX))?;
                self.print_rows(entries.into_iter().map(GroupChangeRow::from).collect())
            }
            QueryCommand::ListDevices => {
                let devices = self.query_client(Client::list_devices)?;
                self.print_rows(devices.into_iter().map(DeviceRow::from).collect())
            }
        }
    }

    fn query_client<T>(&mut self, query: impl FnOnce(&Client) -> Result<T, Error>) -> Result<T, Error> {
        let result = query(&self.open_client()?);
        self.command_lock.take();
        result
    }

    fn open_client(&self) -> Result<Client, Error> {
        self.announce_command();
        Client::open(&self.store, self.timeout)
    }

    /// For a command that may connect. Any connection can read the mailbox, and the relay reports a loss only once.
    fn open_client_with_warnings(&self) -> Result<Client, Error> {
        self.open_client().inspect(|client| client.set_listener(print_warning))
    }

    fn complete_link(&self) -> Result<Client, Error> {
        Client::complete_link(&self.store, self.timeout)
    }

    fn announce_command(&self) {
        let announce = |&scope| CommandLock::announce_command(&self.store.directory, scope).ok();
        self.command_lock.get_or_init(|| self.lock_scopes.iter().filter_map(announce).collect());
    }

    /// Returns whole milliseconds, because error messages show it.
    fn compute_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(Duration::from_millis(self.started_at.elapsed().as_millis() as u64))
    }

    fn print_fields(&self, result: &Value) -> Result<(), Failure> {
        self.output.print_result(result, || text::format_fields(result))
    }

    /// Prints what a command has done before it failed with the error `code`.
    fn print_partial_result(&self, mut result: Value, code: &str, message: &str) -> Result<(), Failure> {
        eprintln!("error: {message}");
        if self.output.json {
            result["error"] = json!({"code": code, "message": message});
        }
        self.print_fields(&result)
    }

    /// Any gap may hide a whole conversation, so the list ends with them.
    fn print_conversations(&self, rows: Vec<ConversationRow>, gaps: &[Gap]) -> Result<(), Failure> {
        if gaps.is_empty() {
            return self.print_rows(rows);
        }
        let gap_rows: Vec<_> =
            gaps.iter().map(|gap| json!({"account_id": gap.account_id, "cause": gap.cause.code()})).collect();
        self.output.print_result(&json!({ConversationRow::FIELD: rows, "has_gap": true, "gaps": gap_rows}), || {
            let table = text::format_table(ConversationRow::HEADER, rows.iter().map(Row::format_cells));
            let causes: BTreeSet<_> = gaps.iter().map(|gap| gap.cause.code()).collect();
            format!("{}\nConversations may be missing: {}", table.trim_end(), Vec::from_iter(causes).join(", "))
        })
    }

    fn print_rows<T: Row>(&self, rows: Vec<T>) -> Result<(), Failure> {
        self.output
            .print_result(&json!({T::FIELD: rows}), || text::format_table(T::HEADER, rows.iter().map(T::format_cells)))
    }
}

fn print_warning(event: Event) {
    let warning = match event {
        Event::InvalidEnvelope { sender, reason } => format!("discarded an envelope of device {sender}: {reason}"),
        Event::OperationRefused { conversation_id, error } => {
            format!("the relay refused an operation in conversation {conversation_id}: {error}")
        }
        Event::OperationFailed(failure) if failure.reason != FailureReason::Refused => failure.to_string(),
        Event::UploadDeferred { message_id, error, .. } => {
            format!("the file of message {message_id} is not uploaded yet: {:#}", anyhow!(error))
        }
        Event::Conflict(conflict) => format!("an account sent conflicting operations: {conflict:?}"),
        Event::DigestMismatch(conversation_id) => {
            format!("conversation {conversation_id} differs on another device, and is being repaired")
        }
        Event::ResyncRequired => {
            "resync required: envelopes have expired or were lost, and list-conversations shows the gaps that remain"
                .to_owned()
        }
        Event::RestoreDetected => "this device is a restored copy, and is recovering what it lacks".to_owned(),
        _ => return,
    };
    print_notice(&format!("warning: {}", text::Escaped(&warning)));
}

/// Prunes one conversation or all, and returns the number of messages.
fn prune_history(client: &Client, conversation_id: Option<ConversationId>, age: Duration) -> Result<u64, Error> {
    let before_ms =
        Now::read_system_clocks().wall_time_ms.saturating_sub(age.as_millis().try_into().unwrap_or(u64::MAX));
    client.prune_history(conversation_id, before_ms)
}

fn read_config(path: &Path) -> Result<ClientConfig, Failure> {
    ruvo_relay::read_toml_file(path).map_err(|error| Failure { code: "invalid_config".to_owned(), error: error.into() })
}

fn build_content(arguments: &ContentArguments, text: String) -> Content {
    Content { content_type: arguments.content_type.clone(), body: text.into(), relates_to: arguments.relates_to }
}
