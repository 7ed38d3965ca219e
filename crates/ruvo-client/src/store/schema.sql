-- The device's tables, apart from the history's. Times are the relay's, in Unix milliseconds.

-- JSON values: the profile, the identity and the progress.
CREATE TABLE state (name TEXT PRIMARY KEY, value BLOB NOT NULL);

-- The files beside the database that hold the operations' headers and contents.
CREATE TABLE payload_files (
    name TEXT PRIMARY KEY,
    -- The bytes that belong to committed transactions.
    length INTEGER NOT NULL,
    -- In an encrypted store, the random key of the file's items.
    key BLOB
) WITHOUT ROWID;

-- The contents that are erased and not yet overwritten.
CREATE TABLE erased_contents (location INTEGER PRIMARY KEY);

-- Verified device lists, as DeviceListEntries.
CREATE TABLE device_lists (
    account_id BLOB PRIMARY KEY,
    version INTEGER NOT NULL,
    -- The version at the last catch-up. Nothing is missing from the devices that it revokes, unless a gap says so.
    caught_up_version INTEGER NOT NULL DEFAULT 0,
    entries BLOB NOT NULL
);
CREATE INDEX device_lists_changed ON device_lists (account_id) WHERE caught_up_version < version;

CREATE TABLE olm_sessions (
    id INTEGER PRIMARY KEY,
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    use_order INTEGER NOT NULL,
    is_retired INTEGER NOT NULL DEFAULT 0,
    state BLOB NOT NULL
);
CREATE INDEX olm_sessions_by_peer ON olm_sessions (account_id, device_index, use_order);

CREATE TABLE outbound_megolm_sessions (
    id INTEGER PRIMARY KEY,
    audience_hash BLOB NOT NULL UNIQUE,
    created_at_ms INTEGER NOT NULL,
    state BLOB NOT NULL
);

-- The devices that were sent a session's key.
CREATE TABLE megolm_key_shares (
    session_id INTEGER NOT NULL REFERENCES outbound_megolm_sessions ON DELETE CASCADE,
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    is_lost INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (session_id, account_id, device_index)
) WITHOUT ROWID;
CREATE INDEX megolm_key_shares_by_device ON megolm_key_shares (account_id, device_index);

CREATE TABLE inbound_megolm_sessions (
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    session_id INTEGER NOT NULL,
    first_index INTEGER NOT NULL,
    used_at_ms INTEGER NOT NULL,
    state BLOB NOT NULL,
    PRIMARY KEY (account_id, device_index, session_id)
);

-- Own operations that are not acknowledged, in creation order. Their content is only in the history's tables.
CREATE TABLE outbox (
    position INTEGER PRIMARY KEY AUTOINCREMENT,
    handle INTEGER NOT NULL UNIQUE,
    conversation_id BLOB NOT NULL,
    -- Set once the operation is encrypted.
    send_sequence INTEGER,
    -- The relay refused the operation, and a no-op now fills its dot.
    is_no_op INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX outbox_by_send_sequence ON outbox (send_sequence);

-- The relay's permanent refusals, by outbox position. A receipt outlives the process.
CREATE TABLE refusals (position INTEGER PRIMARY KEY, error BLOB NOT NULL);

-- Encrypted sends that are not complete. A retry uses the same bytes.
CREATE TABLE sends (
    send_sequence INTEGER PRIMARY KEY,
    send_id INTEGER NOT NULL,
    -- The Megolm key of the body, for a device that the send turns out to have omitted.
    session_id INTEGER,
    megolm_key BLOB,
    send BLOB NOT NULL
);

-- Megolm keys to send to the devices that an account added after known_version.
CREATE TABLE backfills (
    account_id BLOB NOT NULL,
    session_id INTEGER NOT NULL,
    known_version INTEGER NOT NULL,
    current_version INTEGER NOT NULL,
    send_sequence INTEGER NOT NULL,
    megolm_key BLOB NOT NULL,
    PRIMARY KEY (account_id, session_id)
);

-- Megolm messages whose key is missing.
CREATE TABLE undecryptable_messages (
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    session_id INTEGER NOT NULL,
    message_index INTEGER NOT NULL,
    received_at INTEGER NOT NULL,
    ciphertext BLOB,
    PRIMARY KEY (account_id, device_index, session_id, message_index)
);

-- Operations that a third account supplied, until their author's device list arrives.
CREATE TABLE unverified_operations (
    id INTEGER PRIMARY KEY,
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    supplier_account_id BLOB NOT NULL,
    supplier_device_index INTEGER NOT NULL,
    operation BLOB NOT NULL
);
CREATE INDEX unverified_operations_by_author ON unverified_operations (account_id, device_index);

-- The accounts whose operations may be missing. opened_at and the other *_at columns are readings of the sync clock.
CREATE TABLE gaps (
    account_id BLOB PRIMARY KEY,
    opened_at INTEGER NOT NULL,
    -- The caught_up_version of the account's device list when the gap was opened.
    caught_up_version INTEGER NOT NULL,
    -- It extends to the members that answers reveal.
    is_unbounded INTEGER NOT NULL
);

-- The conversations with a gap that no device can fill.
CREATE TABLE unrecoverable_conversations (conversation_id BLOB PRIMARY KEY) WITHOUT ROWID;

-- This device's sync requests. A request's ID is its requested_at.
CREATE TABLE sync_peers (
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    requested_at INTEGER NOT NULL,
    request_state INTEGER NOT NULL,
    answered_at INTEGER NOT NULL DEFAULT 0,
    -- Part of the answer to the requests through this one was undecryptable.
    voided_at INTEGER NOT NULL DEFAULT 0,
    -- The ReportedGaps of the last answer.
    reported_gaps BLOB NOT NULL DEFAULT x'',
    PRIMARY KEY (account_id, device_index)
);

-- The devices that this device answered while it had a gap.
CREATE TABLE incomplete_answers (
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    PRIMARY KEY (account_id, device_index)
) WITHOUT ROWID;

-- The authors of holes in the history, and when they were last asked.
CREATE TABLE hole_requests (
    conversation_id BLOB NOT NULL,
    account_id BLOB NOT NULL,
    requested_at INTEGER NOT NULL,
    PRIMARY KEY (conversation_id, account_id)
);

-- Other devices' sync requests whose last fragment has not arrived.
CREATE TABLE sync_request_fragments (
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    end_offset INTEGER NOT NULL,
    data BLOB NOT NULL,
    PRIMARY KEY (account_id, device_index, end_offset)
);

-- Operations to send to another device, in id order per device. A row has a conversation, a request or a completion.
CREATE TABLE sync_transfers (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    conversation_id BLOB,
    version_vector BLOB,
    cursor BLOB,
    -- A SyncRequest whose answer is not planned yet.
    request BLOB,
    -- The SyncComplete that ends an answer.
    completion BLOB,
    UNIQUE (account_id, device_index, conversation_id)
);
CREATE INDEX sync_transfers_by_peer ON sync_transfers (account_id, device_index, id);

-- The latest DeliveryReceipt of each device of another account.
CREATE TABLE delivery_receipts (
    conversation_id BLOB NOT NULL,
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    version_vector BLOB NOT NULL,
    PRIMARY KEY (conversation_id, account_id, device_index)
);

-- The authors to whom this device owes a DeliveryReceipt.
CREATE TABLE due_receipts (
    conversation_id BLOB NOT NULL,
    account_id BLOB NOT NULL,
    PRIMARY KEY (conversation_id, account_id)
) WITHOUT ROWID;
