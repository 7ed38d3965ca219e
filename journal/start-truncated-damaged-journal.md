# A start truncated a damaged journal before it quarantined the disk

- **Found by** an independent model tester: one zeroed sector early in each node's journal, then the documented salvage. It recovered
  0 of 30 accounts, and the quarantined journal had 136 of its 29,965 bytes.
- **Cause:** fjall truncates a journal at the first entry that does not decode, and the commit count was checked only afterwards.
- **Fix:** a start parses the journals first. If an invalid batch may be a required one, it reads the tables' commit marker from a copy that links to them,
  and follows the commit numbers that fjall would replay. If they end before the count that the WAL requires, or have a gap, the store is
  corrupt and fjall never opens it. If fjall rejects a journal, the truncation for its second attempt is reverted. The same case now
  recovers 21 of 30 accounts from a journal of full length.
- **Test:** `start_quarantines_a_damaged_journal_unchanged` in `ruvo-storage/tests/salvage.rs`.
- **Cost:** a start reads the journals once more, and holds them in memory while fjall opens them (about 64 MiB each at most).
- **Rejected:** taking valid batches after the damage as proof. A value can look like a batch that zeros follow, so a power loss
  during a crafted commit could quarantine an intact disk. A trial on a full copy would need 64 MiB or more in `runtime_directory`.
- **Regression:** the first version quarantined intact disks: see `torn-journal-quarantined-intact-disk.md`.
