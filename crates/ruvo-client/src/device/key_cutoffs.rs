//! Key cutoffs: for one conversation, an active device's signed list of all that its account's retired keys wrote.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use ruvo_history::{ConversationId, Header};
use ruvo_protocol::{AccountId, DeviceAddress, verify_signature};
use sha2::{Digest, Sha256};

use super::context::Context;
use crate::Result;
use crate::crypto::identity::Identity;
use crate::directory::lookups::Lookup;
use crate::directory::retirements::{Retirements, RetiringEntry};
use crate::store::tables::key_cutoffs::CutoffRow;
use crate::wire::{KeyCutoff, SignedKeyCutoff};

const SIGNATURE_CONTEXT: &[u8] = b"ruvo key cutoff v1";
/// The hashes of one part, which then takes 64 KiB.
const MAX_PART_HASH_COUNT: usize = 4_096;
/// A part must fit one Olm message, also when another device supplies it.
const MAX_PART_BYTES: usize = 96 << 10;

/// A prefix of the hash of an encoded header.
type HeaderHash = [u8; 16];

fn truncate_hash(hash: [u8; 32]) -> HeaderHash {
    std::array::from_fn(|index| hash[index])
}

/// Returns the encoded parts of the cutoff that lists `header_hashes` for `entry` of the list of `account_id`.
pub fn sign_cutoff(
    identity: &Identity,
    (account_id, conversation_id): (AccountId, ConversationId),
    entry: RetiringEntry,
    header_hashes: Vec<[u8; 32]>,
) -> Vec<Bytes> {
    let hashes = Vec::from_iter(header_hashes.into_iter().map(truncate_hash).collect::<BTreeSet<_>>());
    let get_bound = |index: usize| hashes.get(index).filter(|_| index > 0).map(|hash| hash.to_vec().into());
    let sign_part = |start: usize| {
        let end = hashes.len().min(start + MAX_PART_HASH_COUNT);
        let cutoff = KeyCutoff {
            account_id: account_id.to_bytes(),
            conversation_id: conversation_id.to_bytes(),
            list_version: entry.version,
            entry_hash: entry.hash.to_vec().into(),
            signing_key: identity.public_keys().to_wire().signing_key,
            start_hash: get_bound(start).unwrap_or_default(),
            end_hash: get_bound(end).unwrap_or_default(),
            header_hashes: hashes[start..end].concat().into(),
        };
        let cutoff = cutoff.encode_to_vec();
        let signature = identity.sign_text(&[SIGNATURE_CONTEXT, &cutoff].concat()).to_vec().into();
        SignedKeyCutoff { cutoff: cutoff.into(), signature }.encode_to_vec().into()
    };
    (0..hashes.len().max(1)).step_by(MAX_PART_HASH_COUNT).map(sign_part).collect()
}

/// Returns the row and the content of an encoded part, unless it is malformed or the key in it has not signed it.
fn parse_part(signed_part: &Bytes) -> Option<(CutoffRow, KeyCutoff)> {
    let signed = SignedKeyCutoff::decode(signed_part.clone()).ok().filter(|_| signed_part.len() <= MAX_PART_BYTES)?;
    let cutoff = KeyCutoff::decode(signed.cutoff.clone()).ok()?;
    let row = CutoffRow {
        id: i64::from_be_bytes(*Sha256::digest(&signed.cutoff).first_chunk()?),
        conversation_id: cutoff.conversation_id[..].try_into().ok()?,
        account_id: cutoff.account_id[..].try_into().ok()?,
        list_version: cutoff.list_version,
        entry_hash: cutoff.entry_hash[..].try_into().ok()?,
        signing_key: cutoff.signing_key[..].try_into().ok()?,
    };
    let text = [SIGNATURE_CONTEXT, &signed.cutoff].concat();
    verify_signature(&row.signing_key, &text, &signed.signature).then_some((row, cutoff))
}

/// Whether the encoded part lists the hash of one of `headers`.
pub fn lists_any_header<'a>(signed_part: &Bytes, mut headers: impl Iterator<Item = &'a Header>) -> bool {
    parse_part(signed_part)
        .is_some_and(|(_, part)| headers.any(|header| lists_hash(&part, truncate_hash(header.compute_hash()))))
}

fn lists_hash(part: &KeyCutoff, hash: HeaderHash) -> bool {
    part.header_hashes.as_chunks().0.binary_search(&hash).is_ok()
}

/// Stores a part from `supplier`, fetches the device list that it names, and returns its ID unless it is refused.
pub fn store_part(context: &mut Context, supplier: DeviceAddress, signed_part: &Bytes) -> Result<Option<i64>> {
    let Some((row, _)) = parse_part(signed_part) else {
        context.report_invalid_envelope(supplier, "a key cutoff is malformed or has an invalid signature");
        return Ok(None);
    };
    let Context { directory, store, .. } = context;
    match directory.admit_lookup(store, supplier.account_id, row.account_id)? {
        Lookup::Allowed => directory.refresh_list(store, row.account_id, row.list_version)?,
        Lookup::Repeated | Lookup::Postponed => {}
        Lookup::Refused => return Ok(None),
    }
    if directory.load_list(store, row.account_id)?.version() < row.list_version {
        directory.await_revocations(row.account_id, context.relay_time_ms);
    }
    store.key_cutoffs().insert(row, signed_part).map(|()| Some(row.id))
}

/// Returns the rows of a conversation that count for the account of `retirements`. Deletes those that never will again,
/// and those that their signer has replaced.
pub fn list_valid_rows(context: &Context, id: ConversationId, retirements: &Retirements) -> Result<Vec<CutoffRow>> {
    let table = context.store.key_cutoffs();
    let mut rows = table.list_rows(id, Some(retirements.list.account_id()))?;
    rows.retain(|row| row.list_version <= retirements.list.version());
    let valid_rows = rows.iter().filter(|row| retirements.is_valid(row));
    let versions: BTreeSet<_> = valid_rows.map(|row| (row.signing_key, row.list_version)).collect();
    let is_current = |row: &CutoffRow| {
        let last_version = versions.range((row.signing_key, 0)..=(row.signing_key, u32::MAX)).next_back();
        retirements.is_valid(row) && last_version.is_some_and(|last| last.1 == row.list_version)
    };
    let (current_rows, outdated_rows): (Vec<_>, Vec<_>) = rows.into_iter().partition(is_current);
    outdated_rows.iter().try_for_each(|row| table.delete(row.id)).map(|()| current_rows)
}

/// Whether the device has every part of a cutoff of the conversation `id` that fulfills all promises of `account_id`.
pub fn has_promised_cutoff(context: &mut Context, account_id: AccountId, id: ConversationId) -> Result<bool> {
    let retirements = context.directory.load_retirements(&context.store, account_id)?;
    let min_version = retirements.list_promises(0).into_iter().map(|(_, version)| version).max().unwrap_or(0);
    let Cutoffs(mut parts) = Cutoffs::load(context, id, &retirements)?;
    parts.retain(|part| part.list_version >= min_version);
    parts.sort_by(|first, second| first.start_hash.cmp(&second.start_hash));
    let mut covered_hash = Bytes::new();
    for part in parts {
        if part.start_hash > covered_hash {
            break;
        } else if part.end_hash.is_empty() {
            return Ok(true);
        }
        covered_hash = covered_hash.max(part.end_hash);
    }
    Ok(false)
}

/// The valid parts of one account in one conversation.
pub struct Cutoffs(Vec<KeyCutoff>);

impl Cutoffs {
    pub fn load(context: &Context, id: ConversationId, retirements: &Retirements) -> Result<Self> {
        let mut parts = Vec::new();
        for row in list_valid_rows(context, id, retirements)? {
            match context.store.key_cutoffs().find_part(row.id)?.as_ref().and_then(parse_part) {
                Some((_, part)) => parts.push(part),
                // It is damaged, and the next exchange supplies it again.
                None => context.store.key_cutoffs().delete(row.id)?,
            }
        }
        Ok(Self(parts))
    }

    /// Returns whether the account has written `header` with a key that entry `retired_version` of its list retired, or
    /// `None` if no part decides that.
    pub fn find_verdict(&self, header: &Header, retired_version: u32) -> Option<bool> {
        let hash = truncate_hash(header.compute_hash());
        let covers_hash = |part: &&KeyCutoff| {
            part.start_hash[..] <= hash[..] && (part.end_hash.is_empty() || hash[..] < part.end_hash[..])
        };
        let judge_part = |part: &KeyCutoff| {
            let is_listed = lists_hash(part, hash);
            (is_listed || part.list_version >= retired_version).then_some(is_listed)
        };
        self.0.iter().filter(covers_hash).filter_map(judge_part).max()
    }
}
