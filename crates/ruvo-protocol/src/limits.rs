//! The protocol's limits. The relay refuses input above them with `LIMIT_EXCEEDED`.

use crate::wire::Envelope;

/// The size of an operation's shared body.
pub const MAX_BODY_BYTES: usize = 128 << 10;
/// The size of one per-device header.
pub const MAX_HEADER_BYTES: usize = 16 << 10;
/// The recipient accounts of one send.
pub const MAX_RECIPIENT_COUNT: usize = 5_000;
/// The encoded size of one send, with all of its headers.
pub const MAX_SEND_BYTES: usize = 4 << 20;
/// The size of one WebSocket message, in either direction.
pub const MAX_FRAME_BYTES: usize = MAX_SEND_BYTES + (64 << 10);
/// The Protobuf messages in one frame from a device, counting each send, recipient, header, one-time key and list entry.
pub const MAX_FRAME_MESSAGE_COUNT: usize = 1 << 17;
/// The size of one WebSocket message from a device before `Welcome`, and of any `Login`.
pub const MAX_LOGIN_FRAME_BYTES: usize = 4 << 10;
/// How far a send's `send_sequence` may exceed its `confirmed_sequence`.
pub const SEND_WINDOW: u64 = 1_024;
/// The same for a device that accepts partial `SendAck`s, so that a send to an unavailable shard blocks no later ones.
pub const EXTENDED_SEND_WINDOW: u64 = 1 << 19;
/// The unanswered requests of one connection.
pub const MAX_PENDING_REQUEST_COUNT: usize = 256;
/// The unanswered group changes of one account. Each can delay every shard, and its recipients are charged only afterwards.
pub const MAX_PENDING_CHANGE_COUNT: u32 = 2;
/// The same for those in a `RequestBatch`.
pub const MAX_BATCHED_REQUEST_COUNT: usize = 8_192;
/// The recipient lists that one device stores on its home shard.
pub const RECIPIENT_LIST_SLOT_COUNT: u32 = 32;
/// The active devices of one account.
pub const MAX_DEVICE_COUNT: usize = 16;
/// The entries of one answer to `GetDeviceList`. Before feature version 4, also those of a whole list.
pub const MAX_DEVICE_LIST_PAGE_LENGTH: usize = 2_048;
/// The encoded size of one device list change.
pub const MAX_DEVICE_LIST_CHANGE_BYTES: usize = 512;
/// The stored one-time keys of one device. Beyond it, the oldest are discarded.
pub const MAX_ONE_TIME_KEY_COUNT: usize = 100;
/// The size of one prekey with its signature.
pub const MAX_PREKEY_BYTES: usize = 256;
/// The size of a link record.
pub const MAX_LINK_RECORD_BYTES: usize = 1 << 10;
/// The size of a recovery record.
pub const MAX_RECOVERY_RECORD_BYTES: usize = 512 << 10;
/// The size of a push token, which may be a Web Push subscription: an endpoint's URL and two keys.
pub const MAX_PUSH_TOKEN_BYTES: usize = 2 << 10;
/// The accounts that one account blocks.
pub const MAX_BLOCKED_ACCOUNT_COUNT: usize = 1_000;
/// The conversations that one account mutes.
pub const MAX_MUTE_COUNT: usize = 1_024;
/// The size of a signal's shared body.
pub const MAX_SIGNAL_BYTES: usize = 16 << 10;
/// The size of a signal's header for one device.
pub const MAX_SIGNAL_HEADER_BYTES: usize = 128;
/// The recipient accounts of one signal.
pub const MAX_SIGNAL_RECIPIENT_COUNT: usize = 1_024;
/// How long after its sending a call offer can reach a device.
pub const CALL_OFFER_LIFETIME: std::time::Duration = std::time::Duration::from_secs(30);
/// The members of one group, so that one send reaches all of them.
pub const MAX_GROUP_MEMBER_COUNT: usize = MAX_RECIPIENT_COUNT;
/// The encoded size of one change of a group.
pub const MAX_GROUP_CHANGE_BYTES: usize = 256 << 10;
/// The device list entries in one change of a group. Every replica and device verifies their signatures.
pub const MAX_KEY_PROOF_LENGTH: usize = 64;
/// The size of each chunk of an object but the last.
pub const OBJECT_CHUNK_BYTES: usize = 1 << 20;
/// The size of one object in the object store.
pub const MAX_OBJECT_BYTES: usize = 128 << 20;
/// The size of a backup's manifest.
pub const MAX_BACKUP_MANIFEST_BYTES: usize = 256 << 10;
/// The objects of one backup.
pub const MAX_BACKUP_OBJECT_COUNT: usize = 1_024;
/// The uploads of each kind that the relay remembers for an account. A backup can add only those.
pub const MAX_RECENT_UPLOAD_COUNT: usize = 64;
/// The credit that an envelope costs in addition to its body and header.
pub const ENVELOPE_OVERHEAD_BYTES: u64 = 32;

impl Envelope {
    /// The credit that delivering this envelope consumes.
    pub fn credit_bytes(&self) -> u64 {
        compute_credit_bytes(&self.body, &self.header)
    }
}

/// Returns the credit that an envelope with `body` and `header` consumes.
pub fn compute_credit_bytes(body: &[u8], header: &[u8]) -> u64 {
    (body.len() + header.len()) as u64 + ENVELOPE_OVERHEAD_BYTES
}
