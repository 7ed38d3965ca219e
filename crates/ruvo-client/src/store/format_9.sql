-- What format 9 adds to format 8.

-- The entries of each list in device_lists. entry is an encoded DeviceListEntry.
CREATE TABLE device_list_entries (
    account_id BLOB NOT NULL,
    version INTEGER NOT NULL,
    entry BLOB NOT NULL,
    PRIMARY KEY (account_id, version)
) WITHOUT ROWID;
