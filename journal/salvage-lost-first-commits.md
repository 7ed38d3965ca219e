# Salvage took a store without its first commits for complete

- **Found by** an independent model tester, who zeroed the start of one node's journal and salvaged it beside two intact replicas.
  Every shard was "loaded" at its real log position, so no snapshot replaced it, and accounts vanished while `status` was healthy.
- **Cause:** each commit deletes the previous commit's marker. A hole leaves two markers only if some commit precedes it. Tables always
  have one that does, but a store that has flushed nothing has none before a lost prefix.
- **Fix:** the journal parser reads each batch's commit number. Without tables, the first one must be 1. A start applies the same rule.
- **Test:** `store_without_its_first_commits_is_incomplete` in `ruvo-storage/tests/salvage.rs`.
- **Cost:** none in format. A marker 0 in new stores was rejected as the fix, because existing stores lack it.
