//! Lists the heads that have changed on the account's home shard.
//!
//! A *check* is one listing to its end. It shows every entry that was acknowledged before it started. One runs at a time.

use prost::Message;
use ruvo_protocol::wire::{Cursor, GroupHeads, ListGroupHeads, request};

use crate::Result;
use crate::device::uplink::{GroupRequest, Purpose, Uplink};
use crate::store::{Store, decode_message};

/// The encoded cursor through which the stored logs have reached their heads.
const STATE_NAME: &str = "group_head_cursor";

#[derive(Default)]
pub struct HeadListing {
    /// `None` before the first page, and after a loss on the relay.
    cursor: Option<Cursor>,
    is_cursor_saved: bool,
    /// The IDs of the last check that has started, the last that has passed, and the last that is needed.
    started_id: u64,
    passed_id: u64,
    requested_id: u64,
    /// The first check that covers the last login, or `None` before that.
    login_check_id: Option<u64>,
    is_request_unanswered: bool,
}

impl HeadListing {
    pub fn handle_login(&mut self, store: &Store, group_sequence: Option<u64>) -> Result<()> {
        let stored_cursor: Option<Option<Vec<u8>>> = store.load_state(STATE_NAME)?;
        if self.login_check_id.is_none() {
            let bytes = stored_cursor.clone().flatten();
            (self.cursor, self.is_cursor_saved) = (bytes.map(|it| decode_message(STATE_NAME, it)).transpose()?, true);
        }
        let is_current = match (&self.cursor, group_sequence) {
            (_, None) => true,
            (Some(cursor), Some(sequence)) => cursor.sequence == sequence,
            (None, Some(sequence)) => sequence == 0 && stored_cursor.is_none(),
        };
        self.login_check_id = Some(if is_current { self.passed_id } else { self.request_check() });
        Ok(())
    }

    pub fn request_check(&mut self) -> u64 {
        self.requested_id = self.compute_next_check_id();
        self.requested_id
    }

    pub fn compute_next_check_id(&self) -> u64 {
        self.started_id + 1
    }

    pub fn find_passed_check_id(&self) -> Option<u64> {
        self.login_check_id.filter(|&id| id <= self.passed_id).map(|_| self.passed_id)
    }

    pub fn send_request(&mut self, uplink: &mut Uplink<'_>) {
        if self.requested_id > self.passed_id && self.login_check_id.is_some() && !self.is_request_unanswered {
            (self.started_id, self.is_request_unanswered) = (self.passed_id + 1, true);
            let request = request::Kind::ListGroupHeads(ListGroupHeads { cursor: self.cursor.clone() });
            uplink.send_request(request, Purpose::Group(GroupRequest::ListHeads));
        }
    }

    /// Takes the answer to the request, and returns whether it starts a list of all heads, which replaces the stored ones.
    pub fn add_page(&mut self, page: &GroupHeads) -> bool {
        let is_first_page = page.is_restarted || (self.cursor.is_none() && page.cursor.is_some());
        // A head that was announced before this answer may be later than it.
        if is_first_page {
            self.request_check();
        }
        self.is_request_unanswered = false;
        if page.cursor.is_some() {
            let has_advanced = self.cursor.as_ref().map(|it| it.sequence) != page.cursor.as_ref().map(|it| it.sequence);
            self.is_cursor_saved &= !is_first_page && !has_advanced;
            self.cursor = page.cursor.clone();
        }
        if !page.has_more {
            self.passed_id = self.started_id;
        }
        is_first_page
    }

    /// Call it only while every stored log has reached its head.
    pub fn save_cursor(&mut self, store: &Store) -> Result<()> {
        if self.cursor.is_some()
            && self.started_id == self.passed_id
            && !std::mem::replace(&mut self.is_cursor_saved, true)
        {
            store.save_state(STATE_NAME, &self.cursor.as_ref().map(Message::encode_to_vec))?;
        }
        Ok(())
    }
}

pub fn delete_cursor(store: &Store) -> Result<()> {
    store.save_state(STATE_NAME, &None::<Vec<u8>>)
}
