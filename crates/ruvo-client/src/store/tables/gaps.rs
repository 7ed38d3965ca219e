//! `gaps`, `correspondents` and `unrecoverable_conversations`: whose operations the device may
//! lack, and why.

use std::collections::BTreeSet;

use ruvo_history::ConversationId;
use ruvo_protocol::{AccountId, DeviceIndex};

use crate::store::{Store, read_account_id};
use crate::{GapCause, Result};

/// The `device_index` of a gap in the operations of all of an account's devices.
const ALL_DEVICES: i64 = -1;

/// A row of `gaps`. An account has at most one for its block, one per device for its undecryptable messages, and one
/// per `device_index` for all other causes.
#[derive(Clone, Copy)]
pub struct GapRow {
    pub account_id: AccountId,
    /// Set if only this device's operations may be missing.
    pub device_index: Option<DeviceIndex>,
    pub cause: GapCause,
    /// A reading of the sync clock.
    pub opened_at: u64,
    /// A device that was revoked after this version of the account's list may have written missing operations.
    pub caught_up_version: u32,
    /// It was opened because operations of any author may be missing, including members that the device does not know.
    pub is_unbounded: bool,
}

impl GapRow {
    pub fn new(account_id: AccountId, cause: GapCause, opened_at: u64) -> Self {
        Self { account_id, device_index: None, cause, opened_at, caught_up_version: u32::MAX, is_unbounded: false }
    }
}

/// A step of the migration to format 6.
pub fn migrate(store: &Store) -> Result<()> {
    Ok(store.connection().execute_batch(include_str!("gap_causes.sql"))?)
}

pub struct GapTable<'a>(&'a Store);

impl Store {
    pub(crate) fn gaps(&self) -> GapTable<'_> {
        GapTable(self)
    }
}

impl GapTable<'_> {
    /// Opens or extends a gap, unless one as recent was closed, and returns whether that changed it. The lower of
    /// `gap.caught_up_version` and that of the stored device list applies.
    pub fn insert(&self, gap: GapRow) -> Result<bool> {
        let changed_count = self.0.execute(
            "INSERT INTO gaps (account_id, device_index, cause, opened_at, is_unbounded, caught_up_version)
             SELECT ?1, ?2, ?3, ?4, ?5,
                 min(?6, coalesce((SELECT caught_up_version FROM device_lists WHERE account_id = ?1), 0))
             WHERE NOT EXISTS (SELECT 1 FROM correspondents WHERE account_id = ?1 AND supplied_at >= ?4)
             ON CONFLICT DO UPDATE SET cause = iif(?4 > opened_at, ?3, cause), opened_at = max(opened_at, ?4),
                 is_unbounded = is_unbounded OR ?5, caught_up_version = min(caught_up_version, ?6)
             WHERE ?4 > opened_at OR ?5 > is_unbounded",
            (
                gap.account_id.0,
                bind_device(gap),
                gap.cause as u8,
                gap.opened_at,
                gap.is_unbounded,
                gap.caught_up_version,
            ),
        )?;
        Ok(changed_count > 0)
    }

    /// Returns whether the gap existed.
    pub fn delete(&self, gap: GapRow) -> Result<bool> {
        let sql = "DELETE FROM gaps WHERE account_id = ? AND device_index = ? AND cause = ?";
        Ok(self.0.execute(sql, (gap.account_id.0, bind_device(gap), gap.cause as u8))? > 0)
    }

    pub fn load_all(&self) -> Result<Vec<GapRow>> {
        let sql = "SELECT account_id, device_index, cause, opened_at, caught_up_version, is_unbounded FROM gaps
                   ORDER BY account_id, device_index, cause";
        self.0.query_all(sql, (), read_gap)
    }

    /// Returns those of [`Self::load_all`] that concern `account_id`.
    pub fn load(&self, account_id: AccountId) -> Result<Vec<GapRow>> {
        let sql = "SELECT account_id, device_index, cause, opened_at, caught_up_version, is_unbounded FROM gaps
                   WHERE account_id = ? ORDER BY device_index, cause";
        self.0.query_all(sql, [account_id.0], read_gap)
    }

    /// Returns those of [`Self::load_all`] whose cause is [`GapCause::Block`].
    pub fn list_blocks(&self) -> Result<Vec<GapRow>> {
        let sql = "SELECT account_id, device_index, cause, opened_at, caught_up_version, is_unbounded FROM gaps
                   WHERE cause = 5 ORDER BY account_id";
        self.0.query_all(sql, (), read_gap)
    }

    /// Returns the gap in the operations of all devices of `account_id`, apart from its block.
    pub fn find(&self, account_id: AccountId) -> Result<Option<GapRow>> {
        let sql = "SELECT account_id, device_index, cause, opened_at, caught_up_version, is_unbounded FROM gaps
                   WHERE account_id = ? AND device_index = ? AND cause != ?";
        self.0.query_optional(sql, (account_id.0, ALL_DEVICES, GapCause::Block as u8), read_gap)
    }

    pub fn has_block(&self, account_id: AccountId) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM gaps WHERE account_id = ? AND cause = ?)";
        self.0.query_value(sql, (account_id.0, GapCause::Block as u8))
    }

    pub fn find_latest_unbounded(&self) -> Result<Option<GapRow>> {
        let sql = "SELECT account_id, device_index, cause, opened_at, caught_up_version, is_unbounded FROM gaps
                   WHERE is_unbounded ORDER BY opened_at DESC LIMIT 1";
        self.0.query_optional(sql, (), read_gap)
    }

    /// Whether an account besides `own_account_id` has a gap and `is_selected`.
    pub fn has_other_account(
        &self,
        own_account_id: AccountId,
        is_selected: impl Fn(AccountId) -> bool,
    ) -> Result<bool> {
        let mut statement = self.0.connection().prepare_cached("SELECT account_id FROM gaps WHERE account_id != ?")?;
        let mut account_ids = statement.query_map([own_account_id.0], read_account_id)?;
        Ok(account_ids.find(|result| result.as_ref().map_or(true, |&it| is_selected(it))).transpose()?.is_some())
    }

    pub fn count_rows(&self) -> Result<u64> {
        self.0.query_value("SELECT count(*) FROM gaps", ())
    }

    pub fn is_empty(&self) -> Result<bool> {
        self.0.query_value("SELECT NOT EXISTS (SELECT 1 FROM gaps)", ())
    }

    /// Whether there is a gap that answers can close.
    pub fn has_repairable(&self) -> Result<bool> {
        self.0.query_value("SELECT EXISTS (SELECT 1 FROM gaps WHERE cause != ?)", [GapCause::Block as u8])
    }

    /// Records that nothing of `account_id` is missing for a cause through `supplied_at`, which may be 0.
    pub fn add_correspondent(&self, account_id: AccountId, supplied_at: u64) -> Result<()> {
        let sql = "INSERT INTO correspondents (account_id, supplied_at) VALUES (?1, ?2)
                   ON CONFLICT DO UPDATE SET supplied_at = ?2 WHERE ?2 > supplied_at";
        self.0.execute(sql, (account_id.0, supplied_at)).map(drop)
    }

    /// Whether a gap in the operations of all devices of `account_id` has ever closed.
    pub fn has_closed_gap(&self, account_id: AccountId) -> Result<bool> {
        self.0.query_value(
            "SELECT EXISTS (SELECT 1 FROM correspondents WHERE account_id = ? AND supplied_at > 0)",
            [account_id.0],
        )
    }

    /// Records that the relay or the recovery record has named `account_id`.
    pub fn add_named_correspondent(&self, account_id: AccountId) -> Result<()> {
        let sql = "INSERT INTO correspondents (account_id, supplied_at, is_named) VALUES (?, 0, 1)
                   ON CONFLICT DO UPDATE SET is_named = 1";
        self.0.execute(sql, [account_id.0]).map(drop)
    }

    /// Returns those accounts, and the ones whose envelopes were blocked or unreadable.
    pub fn list_named_correspondents(&self) -> Result<BTreeSet<AccountId>> {
        let sql = "SELECT account_id FROM correspondents WHERE is_named UNION SELECT account_id FROM gaps WHERE NOT is_unbounded";
        self.0.query_all(sql, (), read_account_id)
    }

    /// Returns the accounts of [`Self::add_correspondent`], and those with a gap other than a block.
    pub fn list_correspondents(&self) -> Result<BTreeSet<AccountId>> {
        let sql = "SELECT account_id FROM correspondents UNION SELECT account_id FROM gaps WHERE cause != ?";
        self.0.query_all(sql, [GapCause::Block as u8], read_account_id)
    }

    /// Returns the accounts of which nothing is missing for a cause through `opened_at`.
    pub fn list_supplied_accounts(&self, opened_at: u64) -> Result<Vec<AccountId>> {
        self.0.query_all("SELECT account_id FROM correspondents WHERE supplied_at >= ?", [opened_at], read_account_id)
    }

    /// Returns whether `id` is new.
    pub fn add_unrecoverable(&self, id: ConversationId) -> Result<bool> {
        let sql = "INSERT OR IGNORE INTO unrecoverable_conversations (conversation_id) VALUES (?)";
        Ok(self.0.execute(sql, [id.0])? > 0)
    }

    pub fn delete_unrecoverable(&self, id: ConversationId) -> Result<()> {
        self.0.execute("DELETE FROM unrecoverable_conversations WHERE conversation_id = ?", [id.0]).map(drop)
    }

    pub fn is_unrecoverable(&self, id: ConversationId) -> Result<bool> {
        self.0
            .query_value("SELECT EXISTS (SELECT 1 FROM unrecoverable_conversations WHERE conversation_id = ?)", [id.0])
    }

    pub fn list_unrecoverable(&self) -> Result<BTreeSet<ConversationId>> {
        let sql = "SELECT conversation_id FROM unrecoverable_conversations";
        self.0.query_all(sql, (), |row| row.get(0).map(ConversationId))
    }
}

fn bind_device(gap: GapRow) -> i64 {
    gap.device_index.map_or(ALL_DEVICES, |index| index.0.into())
}

fn read_gap(row: &rusqlite::Row<'_>) -> rusqlite::Result<GapRow> {
    let number: u8 = row.get(2)?;
    let cause = GapCause::ALL.into_iter().find(|&cause| cause as u8 == number);
    Ok(GapRow {
        account_id: read_account_id(row)?,
        device_index: u32::try_from(row.get::<_, i64>(1)?).ok().map(DeviceIndex),
        cause: cause.ok_or(rusqlite::Error::IntegralValueOutOfRange(2, number.into()))?,
        opened_at: row.get(3)?,
        caught_up_version: row.get(4)?,
        is_unbounded: row.get(5)?,
    })
}
