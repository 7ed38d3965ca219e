-- The tables of the history store. Conversations and streams have integer keys to keep the indexes small.

CREATE TABLE history_conversations (
    key INTEGER PRIMARY KEY,
    id BLOB NOT NULL UNIQUE,
    state BLOB
) STRICT;

CREATE TABLE history_addressed_counters (
    conversation_key INTEGER PRIMARY KEY,
    counters BLOB NOT NULL
) STRICT;

CREATE TABLE history_streams (
    key INTEGER PRIMARY KEY,
    conversation_key INTEGER NOT NULL,
    stream BLOB NOT NULL,
    state BLOB,
    UNIQUE (conversation_key, stream)
) STRICT;

-- Narrow and in arrival order, so that a commit writes few pages. It is not STRICT, because a statement that inserts
-- several rows would then journal each page that it changes.
CREATE TABLE history_operations (
    handle INTEGER PRIMARY KEY,
    -- 16 * ruvo_history::Status + 8 * is_pruned + 4 * is_waiting + 2 * lacks_membership + is_outranked.
    -- From 80, the status is displayed.
    resolution INTEGER NOT NULL,
    digest_term BLOB,
    conversation_key INTEGER NOT NULL,
    stream_key INTEGER NOT NULL,
    counter INTEGER NOT NULL,
    timestamp INTEGER NOT NULL,
    subject_key INTEGER NOT NULL,
    -- Locations in the payload files: offset << 20 | length.
    header_location INTEGER NOT NULL,
    content_location INTEGER
);
CREATE INDEX history_operations_by_subject ON history_operations (subject_key);
CREATE INDEX history_operations_displayed ON history_operations (conversation_key, timestamp) WHERE resolution >= 80;
CREATE INDEX history_operations_waiting ON history_operations (conversation_key) WHERE resolution & 4;

-- The handles of a stream's operations, by buckets of counters. dots.rs has the format.
CREATE TABLE history_dots (
    stream_key INTEGER NOT NULL,
    bucket INTEGER NOT NULL,
    entries BLOB NOT NULL,
    PRIMARY KEY (stream_key, bucket)
) WITHOUT ROWID;
