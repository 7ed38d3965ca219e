# A migration stalled on a low disk

`finalized_upgrade_keeps_the_envelopes_of_a_low_disk_and_moves_them_to_runs` timed out in two of four runs. One node stayed low at 46 MB, and a low disk pauses the migration until the collector frees value files.

After `finalize-upgrade`, the collector rewrote only an eighth of the free space at a time, which is the limit for values that move to the engine. Chunks stay in the value log, and that is less than a half-live
file of 32 MiB has. With a quarter, as before, eight of eight runs passed.

The two can still wait for each other if every sparse file has more live data than a quarter of the free space. Rewriting a part of a file would end that.
