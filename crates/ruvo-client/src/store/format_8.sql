-- What format 8 adds to format 7.

-- The parts of key cutoffs with a valid signature. The account's device list decides which of them count.
CREATE TABLE key_cutoffs (
    -- A prefix of the hash of signed_part.
    id INTEGER PRIMARY KEY,
    conversation_id BLOB NOT NULL,
    account_id BLOB NOT NULL,
    list_version INTEGER NOT NULL,
    entry_hash BLOB NOT NULL,
    signing_key BLOB NOT NULL,
    -- An encoded SignedKeyCutoff.
    signed_part BLOB NOT NULL
);
CREATE INDEX key_cutoffs_by_conversation
    ON key_cutoffs (conversation_id, account_id, list_version, entry_hash, signing_key);

-- The parts that are still to be sent. A device_index of 0 stands for all active devices of the account.
CREATE TABLE key_cutoff_transfers (
    account_id BLOB NOT NULL,
    device_index INTEGER NOT NULL,
    cutoff_id INTEGER NOT NULL,
    PRIMARY KEY (account_id, device_index, cutoff_id)
) WITHOUT ROWID;

-- The account that supplied a list, or a conversation in which the list has verified an operation. NULL for a list from
-- the relay, and for one that an earlier format stored.
ALTER TABLE abandoned_device_lists ADD COLUMN scope BLOB;
DROP INDEX abandoned_device_lists_by_account;
CREATE INDEX abandoned_device_lists_by_scope ON abandoned_device_lists (account_id, scope);
