//! Keys and ratchets. Every primitive comes from a library; these modules store and select the sessions.

pub mod attachment;
pub mod backup;
pub mod checksum;
pub mod identity;
pub mod inbound_megolm;
pub mod olm;
pub mod outbound_megolm;
pub mod sealing;
pub mod signal;
