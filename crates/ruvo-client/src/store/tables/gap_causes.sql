-- Records every cause of a gap in one table. The *_at columns are readings of the sync clock.

ALTER TABLE gaps RENAME TO account_gaps;
CREATE TABLE gaps (
    account_id BLOB NOT NULL,
    -- The only device whose operations may be missing, or -1.
    device_index INTEGER NOT NULL,
    -- A GapCause.
    cause INTEGER NOT NULL,
    opened_at INTEGER NOT NULL,
    -- The caught_up_version of the account's device list when the gap was opened.
    caught_up_version INTEGER NOT NULL,
    -- It extends to the members that answers reveal.
    is_unbounded INTEGER NOT NULL
);
-- A block (5) and undecryptable messages (7) can end without an answer, so they merge with no other cause.
CREATE UNIQUE INDEX gaps_by_author ON gaps (account_id, device_index, cause IN (5, 7));
-- Format 5 recorded no cause. It tells only an expiry (4) from the causes that concern all authors (1).
-- It opened the gap of a new device at 1.
INSERT INTO gaps
    SELECT account_id, -1, iif(is_unbounded, 1, 4), max(opened_at, 2), caught_up_version, is_unbounded FROM account_gaps;
INSERT INTO gaps
    SELECT account_id, device_index, 7, max(received_at), 0, 0 FROM undecryptable_messages
    GROUP BY account_id, device_index;
DROP TABLE account_gaps;
ALTER TABLE undecryptable_messages DROP COLUMN received_at;

-- The accounts that the device has asked about a gap, or may have to ask, each with its last closed gap's opened_at.
CREATE TABLE correspondents (account_id BLOB PRIMARY KEY, supplied_at INTEGER NOT NULL) WITHOUT ROWID;

-- The authors of what the history shows to be missing. The next sync finds those of hole_requests again.
DROP TABLE hole_requests;
CREATE TABLE holes (
    conversation_id BLOB NOT NULL,
    account_id BLOB NOT NULL,
    opened_at INTEGER NOT NULL,
    missing_count INTEGER NOT NULL,
    -- It may hide a change of members.
    is_control INTEGER NOT NULL,
    PRIMARY KEY (conversation_id, account_id)
) WITHOUT ROWID;

-- The gaps that do not concern a group.
CREATE TABLE group_checks (
    conversation_id BLOB PRIMARY KEY,
    -- Gaps through this time hide none of its operations.
    complete_at INTEGER NOT NULL,
    -- Gaps through this time hold none of its operations.
    confirmed_at INTEGER NOT NULL,
    -- The sync clock when this device created the group, or 0 if another device did.
    created_at INTEGER NOT NULL DEFAULT 0
) WITHOUT ROWID;

-- The groups that an account has reported as complete, although its device's latest answer no longer does.
CREATE TABLE earlier_completions (
    conversation_id BLOB NOT NULL,
    account_id BLOB NOT NULL,
    answered_at INTEGER NOT NULL,
    PRIMARY KEY (conversation_id, account_id)
) WITHOUT ROWID;

-- The accounts that the relay has reported as deleted. They answer no request.
CREATE TABLE deleted_accounts (account_id BLOB PRIMARY KEY) WITHOUT ROWID;

-- The blocks that may have withheld a change of a group's members.
CREATE TABLE withheld_changes (
    account_id BLOB PRIMARY KEY,
    -- The relay's count of such sends, and when the device saw that value.
    send_count INTEGER NOT NULL,
    seen_at INTEGER NOT NULL
) WITHOUT ROWID;

-- The members of large groups that this device asks for all authors' operations, although they are no admins.
CREATE TABLE group_suppliers (
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    conversation_id BLOB NOT NULL,
    requested_at INTEGER NOT NULL,
    PRIMARY KEY (account_id, device_index, conversation_id)
) WITHOUT ROWID;

-- The ConversationVersion fields of the same names.
ALTER TABLE sync_transfers ADD COLUMN asks_all_authors INTEGER NOT NULL DEFAULT 0;
ALTER TABLE sync_transfers ADD COLUMN awaited_contents BLOB NOT NULL DEFAULT x'';
