-- What format 9 adds to format 8.

-- The entries of each list in device_lists. entry is an encoded DeviceListEntry.
CREATE TABLE device_list_entries (
    account_id BLOB NOT NULL,
    version INTEGER NOT NULL,
    entry BLOB NOT NULL,
    PRIMARY KEY (account_id, version)
) WITHOUT ROWID;

-- The parts of logged groups. kind is a GroupRecordKind.
CREATE TABLE history_group_records (
    conversation_id BLOB NOT NULL,
    kind INTEGER NOT NULL,
    key BLOB NOT NULL,
    value BLOB NOT NULL,
    PRIMARY KEY (conversation_id, kind, key)
);

-- Set for an intent of a logged group, which has no operation and no send. Its handle is below -2^62, only to be unique
-- here and to match no key of history_header_copies.
ALTER TABLE outbox ADD COLUMN intent_id BLOB;
-- Set once the intent is in the log. It is acknowledged when the relay has delivered that version.
ALTER TABLE outbox ADD COLUMN log_version INTEGER;

-- The envelope's field of that name.
ALTER TABLE deferred_envelopes ADD COLUMN group_authorization BLOB;
ALTER TABLE undecryptable_messages ADD COLUMN group_authorization BLOB;

-- The own messages with a file, from the start of its copy until the acknowledgement. IDs are never reused.
CREATE TABLE attachment_uploads (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    conversation_id BLOB NOT NULL,
    message_id BLOB NOT NULL UNIQUE,
    -- An encoded Content. Its chunk hashes are zeros until is_copied.
    content BLOB NOT NULL,
    -- Whether the local file is complete and durable. Other rows end with their process.
    is_copied INTEGER NOT NULL,
    -- Bit i of this little-endian integer of 16 bytes is set if the object store has chunk i.
    stored_chunks BLOB NOT NULL,
    -- The relay's time from which those chunks would expire too soon after the message, and are uploaded again.
    stale_at_ms INTEGER,
    -- Set once the message is in the history.
    outbox_position INTEGER
);

-- The own objects that the object store should delete.
CREATE TABLE attachment_deletions (object_id BLOB PRIMARY KEY, size_bytes INTEGER NOT NULL) WITHOUT ROWID;

-- The other local files, in the order of their last use. An incomplete one lets a download resume.
CREATE TABLE attachment_copies (
    id INTEGER PRIMARY KEY,
    conversation_id BLOB NOT NULL,
    author BLOB NOT NULL,
    message_id BLOB NOT NULL,
    size_bytes INTEGER NOT NULL,
    is_complete INTEGER NOT NULL,
    UNIQUE (conversation_id, author, message_id)
);

-- The operations in the account's backup. Both columns are version vectors.
CREATE TABLE backup_dots (
    conversation_id BLOB PRIMARY KEY,
    known BLOB NOT NULL,
    awaited_contents BLOB NOT NULL
);

-- The operations whose content each segment of the backup has.
CREATE TABLE backup_contents (
    conversation_id BLOB NOT NULL,
    segment_number INTEGER NOT NULL,
    dots BLOB NOT NULL,
    PRIMARY KEY (conversation_id, segment_number)
);

-- The SHA-256 of each of the backup's batches without operations.
CREATE TABLE backup_batches (hash BLOB PRIMARY KEY) WITHOUT ROWID;

-- The RecipientList that the relay stores in each slot. send_sequence is the send that stores it, and used_sequence the last
-- that has named it.
CREATE TABLE recipient_lists (
    slot INTEGER PRIMARY KEY,
    conversation_id BLOB NOT NULL UNIQUE,
    list_id INTEGER NOT NULL,
    send_sequence INTEGER NOT NULL,
    used_sequence INTEGER NOT NULL,
    recipients BLOB NOT NULL
);

-- The groups that have used each outbound session, and the concatenated IDs of its audience.
CREATE TABLE megolm_audiences (
    conversation_id BLOB NOT NULL,
    session_id INTEGER NOT NULL REFERENCES outbound_megolm_sessions ON DELETE CASCADE,
    account_ids BLOB NOT NULL,
    PRIMARY KEY (conversation_id, session_id)
);
CREATE INDEX megolm_audiences_by_session ON megolm_audiences (session_id);

-- The relay or the recovery record has named the account, so it may have started a conversation that the device lacks.
ALTER TABLE correspondents ADD COLUMN is_named INTEGER NOT NULL DEFAULT 0;

-- The dots of each author for which a device of this account has sent a DeliveryReceipt.
CREATE TABLE sent_receipts (
    conversation_id BLOB NOT NULL,
    account_id BLOB NOT NULL,
    version_vector BLOB NOT NULL,
    PRIMARY KEY (conversation_id, account_id)
) WITHOUT ROWID;

-- What finds conversations without reading all of them. Each change of a conversation updates its row.
CREATE TABLE conversation_index (
    conversation_id BLOB PRIMARY KEY,
    -- That of the last message that is not silent.
    last_timestamp INTEGER,
    -- It has changed since the last periodic review, or that review has found something to do.
    must_review INTEGER NOT NULL,
    -- It is a group that group_accounts may not cover.
    must_index INTEGER NOT NULL
) WITHOUT ROWID;
INSERT INTO conversation_index
    SELECT id, (SELECT max(timestamp) FROM history_operations
                WHERE conversation_key = key AND resolution >= 80 AND resolution < 128), 1, 1
    FROM history_conversations WHERE state IS NOT NULL;
CREATE INDEX conversations_by_time ON conversation_index (last_timestamp DESC, conversation_id);
CREATE INDEX conversations_to_review ON conversation_index (conversation_id) WHERE must_review;
CREATE INDEX conversations_to_index ON conversation_index (conversation_id) WHERE must_index;

-- The accounts that are or were in each group.
CREATE TABLE group_accounts (
    account_id BLOB NOT NULL,
    conversation_id BLOB NOT NULL,
    PRIMARY KEY (account_id, conversation_id)
) WITHOUT ROWID;

CREATE INDEX unbounded_gaps ON gaps (opened_at) WHERE is_unbounded;
CREATE INDEX block_gaps ON gaps (account_id) WHERE cause = 5;
CREATE INDEX due_requests ON sync_peers (account_id, device_index) WHERE request_state != 0;
CREATE INDEX voided_requests ON sync_peers (account_id, device_index) WHERE voided_at >= requested_at;
CREATE INDEX group_checks_by_completion ON group_checks (complete_at);
CREATE INDEX group_suppliers_by_group ON group_suppliers (conversation_id);
-- When each message with a lifetime expires, in the relay's time. The row of a message that the device's own clock has
-- erased stays until the relay's time confirms that.
CREATE TABLE message_expiries (
    is_erased INTEGER NOT NULL,
    expires_at_ms INTEGER NOT NULL,
    conversation_id BLOB NOT NULL,
    author BLOB NOT NULL,
    message_id BLOB NOT NULL,
    PRIMARY KEY (is_erased, expires_at_ms, conversation_id, author, message_id)
) WITHOUT ROWID;

-- Each ruvo.v1.Mute of the account, and whether the relay may lack it. An imported group has one per log that it has followed.
CREATE TABLE mutes (
    conversation_id BLOB NOT NULL,
    source_id BLOB NOT NULL,
    is_muted INTEGER NOT NULL,
    timestamp INTEGER NOT NULL,
    is_due INTEGER NOT NULL,
    PRIMARY KEY (conversation_id, source_id)
) WITHOUT ROWID;

-- The receipts that wait until the account accepts their conversation, or the direct conversation with its inviter.
CREATE TABLE withheld_receipts (
    conversation_id BLOB NOT NULL,
    account_id BLOB NOT NULL,
    inviter_conversation_id BLOB NOT NULL,
    PRIMARY KEY (conversation_id, account_id)
) WITHOUT ROWID;
CREATE INDEX withheld_receipts_by_inviter ON withheld_receipts (inviter_conversation_id);

-- The conversations from before this format. They get receipts without being accepted, and are searched once for erasures.
CREATE TABLE earlier_conversations (id BLOB PRIMARY KEY, is_searched INTEGER NOT NULL) WITHOUT ROWID;
INSERT INTO earlier_conversations SELECT id, 0 FROM history_conversations WHERE state IS NOT NULL;
-- A group's log decides its members, so no gap delays an operation.
DROP TABLE held_groups;
DROP TABLE withheld_changes;
DELETE FROM state WHERE name IN ('withheld_writes', 'missing_removals', 'restored_incarnation');
ALTER TABLE holes DROP COLUMN is_control;
ALTER TABLE group_checks DROP COLUMN confirmed_at;
ALTER TABLE group_checks DROP COLUMN created_at;
-- The answer has reported the group as complete.
ALTER TABLE group_answers RENAME COLUMN coverage TO is_complete;
UPDATE group_answers SET is_complete = is_complete = 2;



CREATE INDEX history_operations_inactive ON history_operations (conversation_key) WHERE subject_key < 0 AND resolution = 0;
