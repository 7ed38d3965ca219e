//! What devices and the relay share: wire messages, identifiers, limits, and the signatures that both verify.

mod address;
mod client_config;
mod device_list;
mod error;
mod fragments;
mod frame;
mod generation;
mod group;
mod ids;
pub mod limits;
mod object;
mod recipient_list;
mod schema;
mod signatures;
mod time;
mod withdrawal;

pub use address::{build_browser_url, build_node_name, format_proxied_address, parse_device_address, parse_node_name};
pub use client_config::ClientConfig;
pub use device_list::{Device, DeviceList, DeviceListError};
pub use fragments::{
    FRAGMENT_SUBPROTOCOL, FragmentAssembler, HEARTBEAT_FRAGMENT, InvalidFragment, MAX_FRAGMENT_BYTES, split_frame,
};
pub use frame::{copy_message, decode_client_frame};
pub use generation::{GENERATION_SHIFT, extract_generation};
pub use group::{
    GROUP_LOG_FEATURE_VERSION, GroupAuthor, GroupAuthorization, GroupEffect, GroupError, GroupId, GroupMember,
    GroupState, decode_account_ids, encode_account_ids,
};
pub use ids::{
    AccountId, ClusterId, DeviceAddress, DeviceId, DeviceIndex, HashRange, IdError, NodeId, ShardId, derive_trace_id,
};
pub use object::{ChunkName, OBJECT_FEATURE_VERSION, ObjectId, list_chunk_sizes};
pub use recipient_list::{RECIPIENT_LIST_FEATURE_VERSION, RecipientList};
pub use schema::Schema;
pub use signatures::{TokenError, build_login_text, format_time, verify_signature};
pub use time::Now;
pub use withdrawal::WithdrawalReason;

/// The messages of the `.proto` files.
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod wire {
    include!(concat!(env!("OUT_DIR"), "/ruvo.v1.rs"));
}

/// The version of the device protocol that this build speaks.
pub const PROTOCOL_VERSION: u32 = 1;

/// The latest set of log entries and stored values that this build understands.
///
/// A build that adds one raises this number, and uses the addition only once the cluster map's `feature_version` has
/// reached it. It then puts a `require_feature_version` command ahead of each new log command.
pub const FEATURE_VERSION: u32 = 4;

/// The feature version of release 0.2.0, the earliest that may run beside this build.
///
/// A node uses it even if its map has a lower one, which the controller then raises.
pub const MIN_FEATURE_VERSION: u32 = 3;

/// The feature version from which a shard answers a `RequestBatch`, and a claim leaves the stored one-time keys unchanged.
pub const BATCH_FEATURE_VERSION: u32 = 4;

/// The feature version that has `SendSignal` and `SetMutes`.
pub const SIGNAL_FEATURE_VERSION: u32 = 4;

/// The path of the relay's WebSocket endpoint.
pub const WEBSOCKET_PATH: &str = "/v1";
