# A node whose link is full

**Problem.** On 75 machines at 150,000 operations/s, a few nodes' tunnels carried less than they were offered. Their peers queued 64 MiB for them, and sends waited for minutes
([time-budget.md](time-budget.md)). `workloads/load/slow-link.toml` reproduces that on one machine: it gives one of 15 nodes about half of the bandwidth that it needs, for 20 s.

**Cause.** The node noticed within a second, and asked to hand over its leaderships. But a transfer needs a follower that acknowledges within a tick, and must end within three. Behind a full link
no follower seemed to keep up, so the node led for another 15 s. It also kept a tenth of its devices, because a network delay never caused a withdrawal.

**Decision.** A link that queues for 250 ms withdraws its node, as a stall of that length does. The followers elect a leader at the notice, and the leader steps down after five ticks without a transfer.

Each row is one run on a busy machine.

| Build | One node at 10 Mbit/s: p99, worst second | Five neighbors at 17 Mbit/s: p99 |
|---|---|---|
| Before | 7.6 s, 13.3 s | 12.2 s |
| Withdrawal, and one small batch after a stream's timeout | 0.21 s, 2.6 s | 13.4 s |
| Also a window for late streams | | 13.6 s |

The landed build has the withdrawal without the small batch. It passed a simulated test, and ran at full size, but this workload was not repeated on it.

## What failed

Five neighbors that each lack about a tenth of their bandwidth have no one to shed to. A FIFO queue would reach a delay of 2 or 3 s. Instead their accepted sends fall from 950 to about 150 per second.

- I guessed that forward streams amplify the overload, since a timeout repeats the whole queue. So a stream repeated only 16 KiB, and resumed where it had been if an original batch was answered first.
  But the WAL bytes per operation hardly grow in the collapse: 8.5 KB locally, and 9.9 against 9.2 KB at full size. Few copies arrive, so I removed it.
- I then guessed that unlimited forwards fill the link, and halved a stream's bytes in flight whenever an answer was 300 ms late. That changed nothing either, and is removed.

## What stands in the way

Two thirds of what a node receives are entries for its followers, which no admission limits: it adapts to the event loop's delay, and takes a link's delay for distance. The machines use BBR, which keeps sending
through loss. The devices' thin connections then probably spend their time in retransmission timeouts: 1,400 to 2,300 timed out, and each new login costs a handshake on the same link. I did not trace the packets.
The next attempts are to suspend a withdrawn follower whose shard does not need it, and to let admission count a link's delay as saturation.
