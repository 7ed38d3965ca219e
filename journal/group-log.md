# Group membership as a log on the relay

## Problem

Membership was a graph of unordered operations that devices merged. When two admins added members while one uplink stalled, a new member silently missed an acknowledged message, or a removed one
read on. Two rounds of fixes had added holds, supplements and voiding without converging. This entry covers the protocol and the relay; [group-log.md](../docs/group-log.md) has the result.

## Decisions

The alternatives were reasoned, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is a send checked? | On its home shard, against a head | On the group's shard: another commit, a hot shard, and direct messages overtake group messages |
| How does a device learn of a change? | A head on its home shard, `GroupHeadChanged` and `ListGroupHeads` | An envelope as well, as first designed. It expires, so the list is needed anyway. It would also put a group among a gap's senders, reach devices of 0.2.0 as an unreadable envelope, and be copied into every mailbox. The cost is that an add wakes no device before the first message |
| How is an author's key proved? | The new entries of its device list, inside the entry; the state keeps a summary | Fetching device lists: one request per author who ever left, and a restored relay may lack them. The whole list in each entry: lists have no maximum length |
| What is the group ID? | A hash of the creator and a random value | A hash of the first entry, which was built first. A device must return the ID offline, before it can sign |
| Which import counts? | Each has its own log | The first at the old ID: the relay cannot check it, so a former member could freeze a group |
| Who may repair a log? | Any account, after the node has checked the signer on its home shard | A receipt that the relay signs would also cover revoked signers, but needs a secret that survives a restore to a new cluster |
| When is an entry acknowledged? | Computed at each query from the outbox, the backlogs and a 1,024-bit map of its recipients' hashes | Counting parts, as for sends: more state in every path of the outbox. The outbox's oldest position: any stalled shard would delay every group |
| How are an account's heads stored? | 256 buckets and an index of their sequences | One key per head with an index by sequence needs a scan that agrees with a concurrent checkpoint. One value per account grows with its groups |

## Measurements

Three nodes of a release build on 12 cores, with 6 shards and rate limits off. The members were real accounts with one device, all but one offline. One device alternately added and removed an account.
A change is timed from `AppendGroupLog` until `delivered_version` reaches it, which took one `GetGroupLog` at the median and at the maximum. These are consecutive batches of one run.

| Members | Changes per batch | Creation | Median change | Slowest change | CPU of all nodes per change, including idle work |
|---|---|---|---|---|---|
| 11 | 1,000, four times | 10 ms | 7.8, 7.0, 5.7, 5.5 ms | 35 ms | 8.4, 7.2, 5.4, 5.4 ms |
| 101 | 100 | 7 ms | 6.8 ms | 13 ms | 7.4 ms |
| 1,001 | 50 | 22 ms | 13 ms | 17 ms | 19 ms |
| 4,999 | 30, three times | 77 ms | 42, 35, 30 ms | 88 ms | 69, 56, 46 ms |

A change got no slower over 4,000 entries. In the largest group it costs 3 to 5 µs per member and replica, all of it inside rounds, so it delays other traffic on those nodes by several milliseconds.
A send without a group has no new read, log byte or forwarded byte, and 4 more bytes in memory; its CPU time was not compared.

The simulator ran 2,000 ordinary seeds with 6,744 entries, and 1,000 seeds in which most activity concerns groups. No check of groups failed. Seven seeds ended with a snapshot that took more than 25 s, one
of them without any group, and one with a login that did, whose cause was not found. Three injected bugs failed 1, 31 and 11 of 60 seeds. The fuzz target ran 927,000 inputs in 60 s without a failure.

## Wrong guesses

- I first left the buckets unbounded. But anyone can add an account to groups, and choose IDs in one bucket: at the default rate limits, that value would grow by tens of megabytes a day, and every replica would
  rewrite it at each change. A bucket now has 128 heads, which trades that for a limit that an attacker can reach for one account.
- An entry first counted only its size toward the rate limit, like an envelope, although it is kept for good.
- Two shard tests first passed without testing anything, because they read the store's keys with the state's prefix. An assertion on the number of distinct outcomes showed it.

## What stands in the way

- A change rewrites the group's whole state and sends a head to every member. Members whose rights stay the same need only the new position.
- A new member downloads the whole log. A snapshot that an admin signs would bound that, and let old entries be deleted.
- An append is not refused while a disk of the group's shard is low.

## One account stopped every shard

An independent model tester pipelined 250 creations of 5,000 invented accounts each, within the default rate limits. Each named 10,000 records to load, and the recipients are charged only with
the response. On three local nodes of a busy machine, all six shards were still behind their commits after 90 s, and logins timed out.

Now an account has at most two unanswered appends per node, and one job loads more records. Loading only for existing accounts was tried too, and reverted: an entry may create the account
first, so 3% of the simulator's seeds read the disk in a round. The same burst now takes 7.4 s, and other accounts' requests at most 0.3 s, in one run. A loop of refused appends to a group
of 5,000 still kept almost half a core of each replica busy, until [refusals became cheap or charged](large-groups.md#refused-appends).
