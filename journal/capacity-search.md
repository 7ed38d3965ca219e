# The capacity search

**Problem.** Probes of 5 s passed at 22,000 operations/s where whole runs then failed down to 15,400. All steps shared one cluster, so each whole run inherited the compactions and the
deleted keys of every earlier step. The search also only descended, in steps of up to 21%, and reported the first rate that passed.

| Option | Assessment |
|---|---|
| Longer probes on the same cluster | The store still grows from step to step |
| Drain all mailboxes between steps | It was already done before whole runs. Deletions are more work for the store, not less |
| Restore a copy of the disks for each step | It saves the sign-ups, but the generators' state and the nodes' sync counters must be restored with it |
| **A new cluster for each whole run** | Chosen. A step is exactly what `--rate` runs, so anyone can repeat it. The set-up took 10 s for 10,000 accounts |

Probes remain, only to choose the first rate. The whole runs then bisect in both directions. Ending a failing run early would save time, but skip its check.

## One search

9b613f5, `workloads/load/base.toml`, 3 nodes on 3 cores, tmpfs, while other cores of the machine were busy.

| Step | Operations/s | p99, ms | Refusals |
|---|---|---|---|
| Probes | 16,000; 24,000; 19,596; 21,687 | 26; 104; 34; 46 | 0 |
| Whole runs that failed | 20,603; 16,895; 13,854 | 1,081; 3,244; 57 | 6,126; 63,174; 0 |
| Whole runs that passed | 11,361; 12,546; **13,184** | 11; 40; 38 | 0 |

## What stands in the way: the machine's noise

I expected equal stores to make the steps monotonic. They did not: 16,895 was worse than 20,603. Three more runs at 16,895, each on a new cluster, had a p99 of 124, 200 and **13** ms, with
6,624, 7,015 and 8,059 operations per CPU-second. The same work thus took up to 22% more CPU time from one minute to the next, presumably because other virtual cores share the physical ones.
Part of the original gap between probes and whole runs may have had that cause too; this run cannot separate the two.

A bisection never revisits a failed rate, so one disturbed run lowers its result: here by at least 22%. Search on an otherwise idle machine, repeat the search, and compare
`operations_per_cpu_s` at a fixed rate. Repeating only the failed runs would bias the result upward, so the search does not.
