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

-- In arrival order, so a commit writes few pages.
CREATE TABLE history_operations (
    handle INTEGER PRIMARY KEY,
    -- ruvo_history::Status: 4 and 5 are undeleted messages, and 6 is a deleted one.
    status INTEGER NOT NULL,
    is_waiting INTEGER NOT NULL,
    lacks_membership INTEGER NOT NULL,
    is_outranked INTEGER NOT NULL,
    digest_term BLOB,
    conversation_key INTEGER NOT NULL,
    stream_key INTEGER NOT NULL,
    counter INTEGER NOT NULL,
    timestamp INTEGER NOT NULL,
    subject_key INTEGER NOT NULL,
    content_key INTEGER,
    signature BLOB NOT NULL,
    header BLOB NOT NULL
) STRICT;
CREATE INDEX history_operations_by_subject ON history_operations (subject_key);
CREATE INDEX history_operations_by_dot ON history_operations (stream_key, counter);
CREATE INDEX history_operations_displayed ON history_operations (conversation_key, timestamp) WHERE status >= 4;
CREATE INDEX history_operations_waiting ON history_operations (conversation_key) WHERE is_waiting;

-- Rows are only appended, or overwritten with zeros of the same length, so SQLite never moves one. When it rebalances a
-- b-tree, it can leave copies of rows in a page's unused space, which secure_delete does not clear.
CREATE TABLE history_contents (
    key INTEGER PRIMARY KEY,
    content BLOB NOT NULL
) STRICT;
