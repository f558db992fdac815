# What one owner for each fact cost

The pool, the session and the backend were restructured after the release 66b5a6c3, and must be no slower for it. So both builds ran in turn, three times each, on a virtual machine
with 32 AMD EPYC cores that ran nothing else, and PostgreSQL 18. Every run is given, and every audit was clean. Both seeds were new.

```sh
make build
brief="--no-bulk --direct 64 --step 2s --warm-up 3s --duration 4s"
bin/carpoolbench run $brief
bin/carpoolbench run $brief --form application --seed 621 --warm-up 12s
bin/carpoolbench workers 622 --rounds 1 --warm-up 6s --duration 4s
bin/carpoolbench pgbench --rounds 1 --warm-up 1 --seconds 3
```

## First, on a busy host

The host took up to eight of the cores, so the rates say little. The counts showed a regression all the same.

| Load, in thousands a second | Release | 5e2cadb2 |
|---|---|---|
| Main job, saturated | 146, 105, 135 | 103, 171, 96 |
| Cores that the host took meanwhile | 2.9, 7.5, 4.2 | 7.3, 1.5, 8.3 |
| Mixed application | 10.1, 5.7, 11.8 | 7.9, 9.5, 11.7 |
| Its backends | 93, 90, 107 | **188, 206, 183** |
| Its inserts that merged, in % | 58, 53, 57 | **47, 47, 42** |
| Workers | 6.7, 7.1, 4.7 | 5.1, 7.8, 4.5 |
| Prepared select | 26, 28, 30 | 27, 27, 30 |
| Simple select | 36, 32, 29 | 29, 38, 28 |
| Insert in a transaction | 11.2, 14.3, 8.0 | 13.3, 8.1, 7.2 |
| TPC-B | 2.0, 3.6, 4.6 | 2.8, 4.3, 3.8 |
| PL/pgSQL call | 4.5, 6.3, 6.2 | 5.6, 9.7, 5.0 |

## Why the backends doubled

We first blamed the new ledger, and were wrong: its rules of growth are the old ones. Goroutine profiles showed sessions that held a backend and waited for a study.
Under a full pool every write is held, so each new statement with `ON CONFLICT` had to be planned, to see whether it is [too late](time-of-arrival.md). The pool took those leases for stuck, and opened more.

| Option | Backends, with 1,000 clients on four busy cores | Outcome |
|---|---|---|
| The release | 123, 101, 113, 108 | |
| Always wait | 295, 164, 171, 176 | |
| Wait only if the proof says that the time may decide | 115, 103 | Unsafe. The proof missed a domain's default, which the planner sees |
| Wait unless each key has a new ID or only the client's own values | 121 | Chosen. It is a whitelist, and tables with triggers still wait |

Trying 14 forms of key for this also showed that a held transaction was not refused under a split time or an exclusion. 1692a90a mends that, and has not been timed.

## After that, on a quiet host

The host took up to 0.9 cores in each build's first run, and none that showed in the others.

| Load, in thousands a second | Release | 33ba9b4d | Medians |
|---|---|---|---|
| Main job, saturated | 166, 199, 203 | 162, 202, 198 | -1% |
| Its p99, in ms | 45, 40, 37 | 46, 38, 37 | |
| The nodes' µs a row | 43, 37, 37 | 44, 37, 38 | |
| Mixed application | 12.1, 14.3, 12.7 | 11.3, 14.2, 14.0 | +10% |
| Its p99, in s | 1.3, 1.4, 1.2 | 1.5, 2.2, 1.3 | |
| Its backends | 94, 94, 87 | 115, 104, 91 | |
| Its inserts that merged, in % | 59, 67, 65 | 54, 62, 68 | |
| Workers | 7.4, 8.1, 8.0 | 7.0, 8.3, 8.8 | +4% |
| Prepared select | 31, 34, 32 | 30, 34, 32 | +1% |
| Simple select | 33, 42, 44 | 41, 39, 43 | -1% |
| Insert in a transaction | 13.1, 15.3, 15.3 | 14.7, 14.5, 14.1 | -5% |
| The node's µs for each | 240, 211, 211 | 222, 225, 239 | |
| TPC-B | 5.6, 6.4, 6.3 | 6.0, 5.9, 6.0 | -6% |
| The node's µs for each | 556, 487, 497 | 527, 548, 533 | |
| PL/pgSQL call | 9.3, 11.9, 11.9 | 11.4, 11.6, 11.9 | -2% |

Each median rate is within the release's own spread. But that is wide only through its first run. In the other two pairs, **transactions that write were 5 to 9% slower,** and cost the node 7 to 13% more.
That is probably real, and fits [a profile of the select](own-queries.md). These two were not profiled. One guess is the look at a late write, which each of these gets, since 1,000 clients wait for 32 backends.

The mixed application still has a tenth more backends and a higher p99. On both builds it runs at 0.4 of direct connections.

## A later run, on a busy host

66b5a6c3 and 7b7901af in turn, in thousands a second. The host withheld up to 16 of the 32 cores, differently in each run, so this shows only that all twelve audits were clean.

| Load | 66b5a6c3 | 7b7901af |
|---|---|---|
| Main job | 181, 41, 89 | 188, 62, 130 |
| Mixed application, seed 631 | 11.4, 5.4, 8.2 | 6.2, 5.1, 7.3 |
| Prepared select | 30, 16, 24 | 11, 17, 23 |
| Simple select | 38, 20, 31 | 15, 27, 32 |
| Insert in a transaction | 14.2, 9.0, 10.1 | 4.8, 8.4, 10.3 |
| TPC-B | 6.3, 2.8, 3.7 | 1.6, 2.8, 4.5 |
| PL/pgSQL call | 11.1, 4.8, 7.6 | 4.2, 7.2, 8.2 |
| Seconds for which the processors waited | 2, 508, 188 | 384, 421, 103 |
