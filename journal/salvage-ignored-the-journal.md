# A salvage found no replica on disks with a few flipped bits

- **Found by** an independent model tester, as a lead: with tiny memtables, a [merge](merged-salvage.md) sometimes found no readable replica, or kept no account.
- **Cause:** a scan fails at a damaged block of any table that overlaps its key. The newest tables are small, so each of their blocks spans most
  keys, including the replica records. The store's journal still had the last values of those keys.
- **Fix:** the salvage reads each damaged range from the journals. It does so only if they have every commit since their first, because an earlier value
  of a replica record would not match its state. The result still counts as incomplete.
- **Measured:** 3 nodes with `memtable_bytes = 16384` and 30 accounts, one flipped bit in each of the three newest tables of every disk, and a merge of all three. In 5 of 5 runs,
  the previous build loaded no replica, and this one all 7 with all 30 accounts. Those journals had every commit. A larger store's have about its last 64 MB.
- **Test:** `damaged_table_loses_no_key_that_the_journal_has`. `damaged_table_loses_only_one_block` now removes or damages the journal too.
- **Cost:** a second temporary copy of the journals, once a damaged block is met.
