# A new block inherited the count of an earlier one

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | After an unblock and a new block on another device, a device kept sending to a member that the blocked admin had removed |
| Cause | The relay counts each block's withheld changes from 0. The device never stored a count of 0, so a new count that reached the old one looked unchanged. Withheld writes of state had the same mistake, and so had a block that a relay restore lost |
| Fix | The device stores a count of 0 too. Changes before that are covered by the gap of the ended block. A check of the counts that shows another `unblock_count` fetches the list of blocks again |
| Test | `new_block_does_not_inherit_the_count_of_an_earlier_one` |
| Cost | None known |
