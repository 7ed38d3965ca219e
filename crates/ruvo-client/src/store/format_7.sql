-- What format 7 adds to format 6.

-- Received envelopes that wait for their sender's device list, in id order per sending device.
CREATE TABLE deferred_envelopes (
    id INTEGER PRIMARY KEY,
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    header BLOB NOT NULL,
    body BLOB NOT NULL
);
CREATE INDEX deferred_envelopes_by_sender ON deferred_envelopes (account_id, device_index, id);

-- The latest answer that supplied a group to each device of another account that had a gap.
CREATE TABLE group_answers (
    conversation_id BLOB NOT NULL,
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    -- The relay's time of the request.
    requested_at_ms INTEGER NOT NULL,
    -- What the answer confirmed: a Coverage.
    coverage INTEGER NOT NULL,
    PRIMARY KEY (conversation_id, account_id, device_index)
) WITHOUT ROWID;

-- The last send that was queued for a backfill in its present extent, or NULL.
ALTER TABLE backfills ADD COLUMN queued_sequence INTEGER;
