//! The blocking form of each asynchronous call.

use std::path::Path;

use super::runtime::block_on;
use super::{BackupStatus, Client, Deadline, PendingAccount, PendingRecovery, SyncReport};
use crate::{
    AccountId, ClientConfig, Content, ConversationId, DeviceId, FileOptions, Identity, LinkCode, Receipt, RecoveryKey,
    Result, SafetyNumber, StoreOptions, SyncProgress,
};

/// Defines each `$name`, which blocks on `$async_name`. A method has `&self;` before its parameters.
macro_rules! define_blocking_calls {
    ($($name:ident = $async_name:ident($(&$receiver:ident;)? $($parameter:ident: $type:ty),*) -> $output:ty;)*) => {
        impl Client {$(
            #[doc = concat!("Blocks until [`Self::", stringify!($async_name), "`] completes.")]
            pub fn $name($(&$receiver,)? $($parameter: $type),*) -> $output {
                block_on(Self::$async_name($($receiver,)? $($parameter),*))
            }
        )*}
    };
}

define_blocking_calls! {
    create_account = create_account_async(
        options: impl Into<StoreOptions>, config: &ClientConfig, token: Option<&str>, timeout: impl Into<Deadline>
    ) -> Result<(Self, RecoveryKey)>;
    prepare_account = prepare_account_async(
        options: impl Into<StoreOptions>, config: &ClientConfig, token: Option<&str>, timeout: impl Into<Deadline>
    ) -> Result<PendingAccount>;
    open_unconfirmed_account = open_unconfirmed_account_async(
        options: impl Into<StoreOptions>, config: &ClientConfig, lock_timeout: impl Into<Deadline>
    ) -> Result<Option<(Self, RecoveryKey)>>;
    request_link = request_link_async(
        options: impl Into<StoreOptions>, config: &ClientConfig, timeout: impl Into<Deadline>
    ) -> Result<LinkCode>;
    wait_for_link = wait_for_link_async(options: impl Into<StoreOptions>, timeout: impl Into<Deadline>) -> Result<Self>;
    complete_link = complete_link_async(options: impl Into<StoreOptions>, timeout: impl Into<Deadline>) -> Result<Self>;
    recover_account = recover_account_async(
        options: impl Into<StoreOptions>, config: &ClientConfig, recovery_key: &RecoveryKey, timeout: impl Into<Deadline>
    ) -> Result<Self>;
    prepare_recovery = prepare_recovery_async(
        options: impl Into<StoreOptions>, config: &ClientConfig, recovery_key: &RecoveryKey, timeout: impl Into<Deadline>
    ) -> Result<PendingRecovery>;
    open = open_async(options: impl Into<StoreOptions>, lock_timeout: impl Into<Deadline>) -> Result<Self>;

    disconnect = disconnect_async(&self;) -> ();
    close = close_async(&self;) -> ();
    resume = resume_async(&self;) -> Result<()>;
    update_relay_config = update_relay_config_async(&self; config: &ClientConfig) -> Result<()>;

    sync = sync_async(&self; timeout: impl Into<Deadline>) -> Result<SyncReport>;
    sync_with_progress = sync_with_progress_async(
        &self; timeout: impl Into<Deadline>, report_progress: impl FnMut(SyncProgress)
    ) -> Result<SyncReport>;
    flush = flush_async(&self; timeout: impl Into<Deadline>) -> Result<()>;
    wait_for_acknowledgement = wait_for_acknowledgement_async(
        &self; receipt: &Receipt, timeout: impl Into<Deadline>
    ) -> Result<()>;
    wait_for_pending_operations = wait_for_pending_operations_async(
        &self; timeout: impl Into<Deadline>
    ) -> Result<()>;

    send_file = send_file_async(
        &self; conversation_id: ConversationId, path: impl AsRef<Path>, options: FileOptions
    ) -> Result<Receipt>;
    download_file = download_file_async(
        &self; conversation_id: ConversationId, message: Identity, path: impl AsRef<Path>, timeout: impl Into<Deadline>
    ) -> Result<()>;
    download_stream = download_stream_async(
        &self; conversation_id: ConversationId, message: Identity, timeout: impl Into<Deadline>,
        write: impl FnMut(bytes::Bytes) -> Result<()>
    ) -> Result<()>;

    send_signal = send_signal_async(
        &self; conversation_id: ConversationId, content: Content, timeout: impl Into<Deadline>
    ) -> Result<()>;
    send_call_offer = send_call_offer_async(
        &self; conversation_id: ConversationId, content: Content, timeout: impl Into<Deadline>
    ) -> Result<()>;

    approve_link = approve_link_async(&self; code: &LinkCode, timeout: impl Into<Deadline>) -> Result<()>;
    revoke_device = revoke_device_async(&self; device_id: DeviceId, timeout: impl Into<Deadline>) -> Result<()>;
    force_revoke_device = force_revoke_device_async(&self; device_id: DeviceId, timeout: impl Into<Deadline>) -> Result<()>;
    replace_recovery_key = replace_recovery_key_async(&self; timeout: impl Into<Deadline>) -> Result<RecoveryKey>;
    compute_safety_number = compute_safety_number_async(
        &self; account_id: AccountId, timeout: impl Into<Deadline>
    ) -> Result<SafetyNumber>;
    register_again = register_again_async(&self; token: &str, timeout: impl Into<Deadline>) -> Result<()>;
    verify_accounts = verify_accounts_async(&self; account_ids: &[AccountId], timeout: impl Into<Deadline>) -> Result<()>;

    enable_backup = enable_backup_async(&self; timeout: impl Into<Deadline>) -> Result<BackupStatus>;
    disable_backup = disable_backup_async(&self; timeout: impl Into<Deadline>) -> Result<()>;
    fetch_backup_status = fetch_backup_status_async(&self; timeout: impl Into<Deadline>) -> Result<Option<BackupStatus>>;
    back_up = back_up_async(&self; timeout: impl Into<Deadline>) -> Result<BackupStatus>;

    set_push_token = set_push_token_async(&self; token: Option<&str>, timeout: impl Into<Deadline>) -> Result<()>;
    set_blocked = set_blocked_async(
        &self; account_id: AccountId, is_blocked: bool, timeout: impl Into<Deadline>
    ) -> Result<()>;
    list_blocked_accounts = list_blocked_accounts_async(&self; timeout: impl Into<Deadline>) -> Result<Vec<AccountId>>;
    delete_account = delete_account_async(&self; timeout: impl Into<Deadline>) -> Result<()>;
}
