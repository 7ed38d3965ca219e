-- What format 10 adds to format 9, besides the table retained_contents.

CREATE INDEX outbox_by_conversation ON outbox (conversation_id, is_automatic);
CREATE INDEX appended_intents ON outbox (position) WHERE log_version NOT NULL;
CREATE INDEX inbound_megolm_sessions_by_use ON inbound_megolm_sessions (used_at_ms);
