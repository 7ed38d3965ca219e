-- What an entry waits for if its conversation is a group: a Prerequisite.
ALTER TABLE outbox ADD COLUMN prerequisite INTEGER NOT NULL DEFAULT 3;
-- The device created the operation by itself, so the app is not told that it is held or has failed.
ALTER TABLE outbox ADD COLUMN is_automatic INTEGER NOT NULL DEFAULT 0;
-- The Megolm session of an operation whose own send is complete. Its send_sequence is then 0 until the backfills of its
-- recipients are complete too.
ALTER TABLE outbox ADD COLUMN key_session_id INTEGER;
-- Unused.
ALTER TABLE outbox ADD COLUMN key_sequence INTEGER NOT NULL DEFAULT 0;
CREATE INDEX outbox_by_key_session ON outbox (key_session_id) WHERE key_session_id NOT NULL;

-- The groups whose unsent operations are held, from position on.
CREATE TABLE held_groups (conversation_id BLOB PRIMARY KEY, position INTEGER NOT NULL) WITHOUT ROWID;

-- The own operations that did not reach their recipients. reason is a FailureReason in JSON.
CREATE TABLE failed_operations (
    id INTEGER PRIMARY KEY,
    conversation_id BLOB NOT NULL,
    operation_id BLOB NOT NULL,
    -- In the outbox. NULL if it failed after its acknowledgement.
    position INTEGER,
    reason BLOB NOT NULL,
    UNIQUE (conversation_id, operation_id)
);
CREATE INDEX failed_operations_by_position ON failed_operations (position);
