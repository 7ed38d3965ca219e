# A salvage kept one damaged copy, chosen by node ID

## Problem

A model's review found that `salvage --incomplete` merged nothing. Of three damaged copies, that of the highest node ID became the shard,
even if another had lost one chunk and it had lost half of its accounts.

## Fix

`--from` takes several directories. The copy with the best log is the base, and the others' checkpoints of the same epoch fill its holes.

Merging keys would be wrong, since each replica cuts its chunks at its own checkpoints. So the merge works on sequences, which have the same
envelope throughout one history. It also takes a missing account, key or recovery record, and a device list up to the base's version. It takes no
shard-wide record: a later checkpoint's watermarks would make the replay drop forwards. An account from a later checkpoint may get envelopes twice,
which the SDK deduplicates, as after any loss.

The position of an incomplete state now encodes its damage before the node's ID, so the least damaged copy also wins if each node salvages
only its own. There are 10 bits for that, hence logarithms. Two members whose IDs are equal modulo 128 rank by ID, below the others, because
equal positions would let Raft take two states for one.

The envelopes of a compact checkpoint count like those of chunks, since a [later fix](salvage-ignored-compact-checkpoints.md).

If each node salvages only its own disk, the shard [waits for the merge](unmerged-salvage.md).

An independent model tester flipped 2 or 3 bits in the newest tables of each of three stores, 20 times. One merge repeated envelopes, one kept no account, and three
found no readable replica. In 6 runs of that set-up, I also salvaged each disk alone, and looked up 37 accounts. 11 of the 18 disks had no readable replica record, and
the merge always kept as many accounts as the best single disk. Those runs did not repeat the loss of every account, and did not count envelopes.

## Cost

The operator copies the directories to one node, which needs space for one more copy of the shard per directory.

## Tests

`salvage_keeps_every_envelope_that_any_disk_has`, which now passes all three directories to one node, and
`salvage_resumes_from_the_least_damaged_copy`.
