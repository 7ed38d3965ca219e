# A retained WAL exhausted the file descriptors

- **Found by** an independent model tester, with a limit of 256 open files and one dead node. After about 350 MiB of sends, the
  other two exited with "Too many open files".
- **Cause:** each retained segment kept two descriptors, without a bound. The store's caches of 256 tables and 192 value files
  also ignored a small limit.
- **Fix:** only the last and the prepared segments stay open, also during a start. Each cache gets at most an eighth of the limit.
  The same case now passes 900 MiB with 70 segments.
- **Test:** `retained_wal_segments_hold_no_descriptors`. No test covers the caches' bound.
- **Cost:** each read of an entry in an earlier segment opens its file. That was not measured.
