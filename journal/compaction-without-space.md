# A store without space for compactions stopped its shards

An independent model tester found both bugs on small disks, with documented settings.

## Trims freed nothing

With inline values and 4,000 dormant accounts, trimming 470 MiB freed nothing, and the shards kept refusing sends.

- **Cause:** a rewrite of the store waited until 10% of its entries were deleted, whatever their size. A failed attempt also reset that count.
- **Fix:** on a nearly full disk, any deletion leads to an attempt, and a failed one is repeated. A pause of 50 times the last attempt's
  duration bounds the work. The same case recovers 23 s after the trims.
- **Test:** `few_deletions_of_large_values_leave_a_nearly_full_disk_once_the_rest_fits`.
- **Cost:** a nearly full disk spends up to 2% of one thread on these scans.

## Commits stopped on a normal disk

With small memtables, commits stopped at 200 unmerged flushes while 36 to 46% of each disk was free. Sends got no answer.

- **Cause:** all compactions stopped once the tables exceeded half of the free space, which the disk level does not know.
- **Fix:** such a store merges only level 0, into the next level if that fits, and otherwise into the empty level before it. Each level
  that fills takes up to a third of the free space, so the disk becomes low before the levels run out. The same case now acknowledges every send.
- **Test:** `flushes_are_merged_although_the_whole_store_does_not_fit`.
- **Cost:** it uses lsm-tree's hidden `PullDown` strategy.
- **Rejected:** merging level 0 into itself, whose output could be ordered before a concurrent flush; and refusing sends at a number of
  flushes, which would refuse them on a normal disk and still stop the trims later.
