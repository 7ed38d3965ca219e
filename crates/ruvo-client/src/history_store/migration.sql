-- The silent messages, whose resolution has 128 added, have an index of their own. A conversation's last message is
-- then one lookup, however many of them follow it.
DROP INDEX history_operations_displayed;
CREATE INDEX history_operations_displayed ON history_operations (conversation_key, timestamp)
    WHERE resolution >= 80 AND resolution < 128;
CREATE INDEX history_operations_silent ON history_operations (conversation_key, timestamp) WHERE resolution >= 128;

-- A second copy of the header of each operation in the outbox, which no other device could supply, and under
-- the negated handle, of each operation of the control lane.
CREATE TABLE history_header_copies (handle INTEGER PRIMARY KEY, item BLOB NOT NULL) STRICT;
CREATE TRIGGER delete_header_copy AFTER DELETE ON outbox BEGIN
    DELETE FROM history_header_copies WHERE handle = old.handle;
END;

-- The CRC-32 of each item that format 5 wrote to the file of headers. Rewriting those would double the file.
CREATE TABLE history_header_checksums (handle INTEGER PRIMARY KEY, checksum BLOB NOT NULL) STRICT;

-- Like erased_contents, for replaced headers that contain a value of conversation state.
CREATE TABLE erased_headers (location INTEGER PRIMARY KEY);
