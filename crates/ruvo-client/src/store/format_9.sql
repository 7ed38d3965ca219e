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
