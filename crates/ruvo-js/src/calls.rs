//! The calls of an open client. `client.ts` passes the arguments in the same order.

use ruvo_client::{AccountId, Change, Client, ConversationId, DeviceId, Identity, OperationId};
use serde_json::{Value, json};

use crate::error::{CallError, Result};
use crate::records::{Content, Direction, GroupPolicy, Receipt, StateScope, ToJson};
use crate::values::{Bytes, Date, Position, Timeout, parse_argument, parse_config};

/// Defines `execute_client_call`. The parameters have their names in TypeScript, which an error quotes.
macro_rules! define_calls {
    ($client:ident; $($(#[$attribute:meta])* $name:ident($($parameter:ident: $type:ty),*) => $result:expr;)*) => {
        #[allow(non_snake_case)]
        pub async fn execute_client_call($client: &Client, name: &str, arguments: Vec<Value>) -> Result<Value> {
            let mut arguments = arguments.into_iter();
            match name {
                $($(#[$attribute])* stringify!($name) => {
                    $(let $parameter: $type = parse_argument(stringify!($parameter), arguments.next())?;)*
                    Ok($result.to_json())
                })*
                #[cfg(target_family = "wasm")]
                "sendFile" | "downloadFile" => {
                    Err(CallError::new("unsupported_context", "a browser has no paths; pass a Blob to sendFile, and use readFile"))
                }
                _ => Err(CallError::build_unknown_call(name)),
            }
        }
    };
}

define_calls! {
    client;

    confirmAccount() => client.confirm_account();
    connect() => client.connect()?;
    probeConnection() => client.probe_connection();
    isConnected() => client.is_connected();
    disconnect() => client.disconnect_async().await;
    sync(timeoutMs: Timeout) => client.sync_async(timeoutMs).await?;
    getSyncProgress() => client.get_sync_progress();
    flush(timeoutMs: Timeout) => client.flush_async(timeoutMs).await?;
    waitForAcknowledgement(receipt: Receipt, timeoutMs: Timeout) =>
        client.wait_for_acknowledgement_async(&receipt.handle.0, timeoutMs).await?;
    resume() => client.resume_async().await?;
    updateRelayConfig(config: String) => client.update_relay_config_async(&parse_config(&config)?).await?;
    setDeliveryReceipts(isEnabled: bool) => client.set_delivery_receipts(isEnabled)?;
    scheduleHistoryAudit() => client.schedule_history_audit()?;

    listDevices() => client.list_devices()?;
    approveLink(code: String, timeoutMs: Timeout) => client.approve_link_async(&code.parse()?, timeoutMs).await?;
    revokeDevice(deviceId: DeviceId, timeoutMs: Timeout) => client.revoke_device_async(deviceId, timeoutMs).await?;
    forceRevokeDevice(deviceId: DeviceId, timeoutMs: Timeout) =>
        client.force_revoke_device_async(deviceId, timeoutMs).await?;
    replaceRecoveryKey(timeoutMs: Timeout) => client.replace_recovery_key_async(timeoutMs).await?;
    computeSafetyNumber(accountId: AccountId, timeoutMs: Timeout) =>
        client.compute_safety_number_async(accountId, timeoutMs).await?;
    registerAgain(token: String, timeoutMs: Timeout) => client.register_again_async(&token, timeoutMs).await?;
    verifyAccounts(accountIds: Vec<AccountId>, timeoutMs: Timeout) =>
        client.verify_accounts_async(&accountIds, timeoutMs).await?;

    enableBackup(timeoutMs: Timeout) => client.enable_backup_async(timeoutMs).await?;
    backUp(timeoutMs: Timeout) => client.back_up_async(timeoutMs).await?;
    fetchBackupStatus(timeoutMs: Timeout) => client.fetch_backup_status_async(timeoutMs).await?;
    disableBackup(timeoutMs: Timeout) => client.disable_backup_async(timeoutMs).await?;

    setPushToken(token: Option<String>, timeoutMs: Timeout) =>
        client.set_push_token_async(token.as_deref(), timeoutMs).await?;
    setBlocked(accountId: AccountId, isBlocked: bool, timeoutMs: Timeout) =>
        client.set_blocked_async(accountId, isBlocked, timeoutMs).await?;
    listBlockedAccounts(timeoutMs: Timeout) => client.list_blocked_accounts_async(timeoutMs).await?;
    deleteAccount(timeoutMs: Timeout) => client.delete_account_async(timeoutMs).await?;

    sendSignal(conversationId: ConversationId, content: Content, timeoutMs: Timeout) =>
        client.send_signal_async(conversationId, content.relate_to(None), timeoutMs).await?;
    sendCallOffer(conversationId: ConversationId, content: Content, timeoutMs: Timeout) =>
        client.send_call_offer_async(conversationId, content.relate_to(None), timeoutMs).await?;

    openDirectConversation(peer: AccountId) => client.open_direct_conversation(peer)?;
    createGroup(members: Vec<AccountId>) => client.create_group(&members)?;
    sendContent(conversationId: ConversationId, content: Content, relatesTo: Option<Identity>, isSilent: Option<bool>) => {
        let build_change = if isSilent == Some(true) { Change::SendSilent } else { Change::Send };
        client.submit(conversationId, build_change(content.relate_to(relatesTo)))?
    };
    sendBatch(conversationId: ConversationId, contents: Vec<Content>) =>
        client.submit_batch(conversationId, contents.into_iter().map(|content| Change::Send(content.relate_to(None))))?;
    editContent(conversationId: ConversationId, messageId: OperationId, content: Content, relatesTo: Option<Identity>) =>
        client.submit(conversationId, Change::Edit { message_id: messageId, content: content.relate_to(relatesTo) })?;
    deleteMessage(conversationId: ConversationId, messageId: OperationId) =>
        client.delete_message(conversationId, messageId)?;
    markRead(conversationId: ConversationId) => client.mark_read(conversationId)?;
    markMessagesRead(conversationId: ConversationId, messages: Vec<Identity>) =>
        client.mark_messages_read(conversationId, &messages)?;
    addMembers(conversationId: ConversationId, accountIds: Vec<AccountId>) =>
        client.submit(conversationId, Change::AddMembers(accountIds))?;
    removeMembers(conversationId: ConversationId, accountIds: Vec<AccountId>) =>
        client.submit(conversationId, Change::RemoveMembers(accountIds))?;
    addAdmins(conversationId: ConversationId, accountIds: Vec<AccountId>) =>
        client.submit(conversationId, Change::AddAdmins(accountIds))?;
    removeAdmins(conversationId: ConversationId, accountIds: Vec<AccountId>) =>
        client.submit(conversationId, Change::RemoveAdmins(accountIds))?;
    setGroupPolicy(conversationId: ConversationId, policy: GroupPolicy) =>
        client.set_group_policy(conversationId, policy.into())?;
    setMessageLifetime(conversationId: ConversationId, lifetimeMs: Option<u64>) =>
        client.set_message_lifetime(conversationId, lifetimeMs.map(std::time::Duration::from_millis))?;
    acceptConversation(conversationId: ConversationId) => client.accept_conversation(conversationId)?;
    setMuted(conversationId: ConversationId, isMuted: bool) => client.set_muted(conversationId, isMuted)?;
    deleteConversation(conversationId: ConversationId) => client.delete_conversation(conversationId)?;
    setState(conversationId: ConversationId, scope: StateScope, key: String, value: Bytes) =>
        client.submit(conversationId, Change::SetState { scope: scope.into(), key, value: value.bytes.into() })?;
    pruneHistory(conversationId: Option<ConversationId>, before: Date) =>
        client.prune_history(conversationId, before.unix_ms)?;

    #[cfg(not(target_family = "wasm"))]
    sendFile(conversationId: ConversationId, path: String, options: crate::files::SendFileOptions) =>
        client.send_file_async(conversationId, path, options.into()).await?;
    #[cfg(not(target_family = "wasm"))]
    downloadFile(conversationId: ConversationId, reference: Identity, path: String, timeoutMs: Timeout) =>
        client.download_file_async(conversationId, reference, path, timeoutMs).await?;
    listUploads(conversationId: Option<ConversationId>) => client.list_uploads(conversationId)?;
    setAttachmentCacheLimit(maxBytes: u64) => client.set_attachment_cache_limit(maxBytes)?;

    getState(conversationId: ConversationId, scope: StateScope, key: String) =>
        client.get_state(conversationId, scope.into(), &key)?.map(|value| Bytes { bytes: value.into() });
    listRecentConversations(limit: Option<usize>) => client.list_recent_conversations(limit.unwrap_or(usize::MAX))?;
    getConversation(conversationId: ConversationId) => client.get_conversation(conversationId)?;
    listMembers(conversationId: ConversationId) => client.list_members(conversationId)?;
    getGroupPolicy(conversationId: ConversationId) => client.get_group_policy(conversationId)?;
    readGroupLog(conversationId: ConversationId, afterVersion: u64, limit: usize) =>
        client.read_group_log(conversationId, afterVersion, limit)?;
    getMessage(conversationId: ConversationId, reference: Identity) => client.get_message(conversationId, reference)?;
    getDelivery(conversationId: ConversationId, messageId: OperationId) => client.get_delivery(conversationId, messageId)?;
    readMessages(conversationId: ConversationId, direction: Direction, after: Option<Position>, limit: usize) =>
        client.read_messages(conversationId, direction.into(), after.map(|after| after.0), limit)?;
    readPage(conversationId: ConversationId, direction: Direction, after: Option<Position>) => {
        let (messages, next_position) = client.read_page(conversationId, direction.into(), after.map(|after| after.0))?;
        json!({ "messages": messages.to_json(), "nextPosition": next_position.map(Position) })
    };
    listGaps() => client.list_gaps()?;

    listFailedOperations(conversationId: Option<ConversationId>) => client.list_failed_operations(conversationId)?;
}
