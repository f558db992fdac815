# The time that CI takes

**Problem.** `.ci/run` took 25 minutes on 32 cores, and should take at most 13. A review found that it mostly waited. That was half true: it also needs about 350 minutes of CPU.

Unless they say otherwise, the figures are from a machine that other work kept at a load average of 40 to 250. So CPU times are high, and wall times are upper bounds.

## Where the CPU goes

One whole run, which got about 13 of the 32 cores, and took 1,572 s. Everything was installed, and Go's cache was partly warm.

| Step | CPU seconds |
|---|---|
| `test-long` | 10,325 |
| `test-versions` | 3,211 |
| `test` | 1,884 |
| `test-known` | 1,564, without its servers, which `pg_ctl` detaches |
| `test-drivers` | 1,481 |
| `test-race` | 1,269 |
| `lint`, `test-packaging` and the build | 258 |

That is 20,000 s, or 10.4 minutes of 32 cores, before the scripts' servers and a new machine's installs. In samples of `test/merging` and `test/sessions`, 70 to 82% was PostgreSQL's, spread thinly:
each test has a new database and new backends, whose caches are cold. A session script costs 1.4 s, of which its twins take 0.14, its node 0.09, and its crowd's start 0.55.

## What was kept

| Change | By itself |
|---|---|
| A node's first start has `orphan-wait` at 0 | 1.5 s less waiting for each node that is paused. The review timed 55 of `TestCases` at 13 s in place of 37. Restarts and ended processes keep the wait |
| A script's first server is a copied cluster | The review timed 60 scripts at 44 s of CPU in place of 74. A second server needs an identifier of its own, so it still runs `initdb` |
| The campaigns have a package | They were 304 s of the 388 s for which `test/faults` ran one test at a time. Now the two chains run side by side |
| Scratch folders are in memory | 40 pairs of twins took 5.5 s of CPU in place of 7.0, and 40 scripts 56 in place of 64. A sample of merging gained nothing |
| `GOMAXPROCS=8` | At 4, 160 scripts took 222 s in place of 238, which is near the noise. 8 was not timed |
| Metrics are fetched uncompressed | Compression was over 2% of a profile of merging |
| One binary for most suites; `test-long` links only its 13 packages; lint and installs run beside the rest; the longest start first | Not timed singly |
| The scripts get the harness's raised limits | No time. A build that reported each limit as it was reached, and a search for timeouts and stops, chose the 78 cases that keep the defaults |

## One bound for all suites

Tests differ too much for one number: a session script keeps two cores busy, and many tests of access sleep for half a minute.

- **48 slots that lapse after 15 s: failed.** The lapse was meant for sleepers, and for parents that wait for subtests. But on an overloaded machine every test outlasts it, so more are admitted, and all get slower.
  The load average reached 450, and the run was stopped after seven minutes.
- **25 slots, and further tests only while 15% of the CPU is idle: kept.** Overload then admits nothing, and sleepers cost nothing. Two lock files in a row make processes take turns, since a process that frees one lock can take it again before a waiter wakes.
  Where other work leaves no core idle, sleepers do fill the slots. The run above was raised to 44 after two minutes for that reason.

## What was not kept

| Tried | Result | Why not |
|---|---|---|
| [A crowd that rests between rounds](paced-crowd.patch) | 160 scripts took 217 and 235 s in place of 267 and 260 | A third fewer rounds beside each script is less strict |
| `STRATEGY FILE_COPY` for new databases | 224 s in place of 238 on scripts; 33.6 in place of 33.7 on merging | Within the noise |
| Never dropping a database; `max_connections` 300; `shared_buffers` 32 MB | 229, 228 and 250 s in place of 238 | The same. We had guessed that each drop's signal to all backends was dear |
| `GOGC=400` | 33.2 s in place of 33.7 | The same |
| Huge pages for the servers' heaps: `glibc.malloc.hugetlb=1`, with high thresholds for trimming and `mmap` | 31.8 s in place of 33.7, and half the page faults | A second sample gained 4%; see below |

Two scripts take 720 s of CPU together, since they hunt a race for a fixed time: `wrong-now-of-a-copied-row-is-later-than-its-commit` and `wrong-listen-in-a-transaction-reorders-notifications-on-19`.

## Whole runs after the first pass

| Commit | Other work on the machine | Seconds | Result |
|---|---|---|---|
| 2aa94125 | Much | 1,081 | Red: four tests |
| cfec7439 | Little | 999 | Red: five tests |
| 1692a90a | Hardly any | 942 | Green |
| 7b7901af | None | 862 | Red: one campaign, whose judge was wrong |

The third used 23,200 s of CPU without the scripts' servers, which is 12 minutes of 32 cores. So 13 minutes need a tenth to a fifth less CPU, and no ordering will do it. `test-long` has half.

In the second run, 15% of the CPU was idle while 140 threads could run, a `PAUSE` took 7 s, and two cases of `TestCopy` failed. This kernel shares the cores among sessions, and each process of PostgreSQL is one.
So all nodes and tests together had the weight of one backend. Each now has a session of its own. In the third run, samples showed 5 to 12% idle, and those cases passed. We did not time that change alone.

Three more trials, side by side on one sample of merging that cost 77 s of CPU: skipping regular expressions that cannot match, 78; that with higher thresholds for `malloc`, 76; and with huge pages too, 74. None was kept.

**Chance failures that remain possible.** Eleven seeds of `TestGeneratedMixtures` and one case of counters fail if the machine holds one of their writes for a second, since that is then refused. No run has shown it.

## A second pass: the cost of a short-lived backend

The suites had grown to 27,000 s of CPU and 940 s. A profile of the whole machine during one run, beside other work, gave 55% to PostgreSQL, 14% to nodes and 8% to idling.
Of PostgreSQL's share, 17% was page faults, 10% exits and 2.5% forks: the machine began 500 to 800 processes a second. A case of merging had 18 backends.
Half of their faults were in the heap, and a third in shared memory, which each backend maps anew. `initdb` was 3% of PostgreSQL's share.

We had guessed that the node's catalog queries were 40% of the servers' time. They are about that share of what statements cost, but under a tenth of a case's CPU, so we left them alone.

Earlier trials had drowned in the noise. So variants now ran **at the same time on the same cores**, and two copies of one variant then differ by 1 to 3%.
The samples are 100 cases of merging and DDL, 70 session scripts, and 49 scripts of known bugs with their servers. Each figure is against the variant without that change, not always with the same others.

| Change | Merging | Sessions | Known bugs |
|---|---|---|---|
| A shared server's databases are made and dropped on kept backends; roles are made once; an empty set-up needs no login | -8.5% | -4 to -5% | |
| `STRATEGY FILE_COPY` on a shared server | -2 to -7% | | |
| Huge pages for the backends' heaps, by `GLIBC_TUNABLES` | -7 to -12% | -8%, with the row above | -4% |
| Huge pages for shared memory, by `.ci/hugepages.c` | -3 to -10% | -7.5% | -8% |
| `GOGC` is 800 for the nodes of merging, and 400 for the tests' own processes | -4% | -5%, but that was with the nodes too | |
| One direct connection answers for a crowd's six | | -4% | |
| **Together** | **-25%** (105 s to 79 s, on 16 and 17) | **about -22%**, by adding up | **-11%** |

The Java client is compiled once, not at each start: its tests took 99 s in place of 114. Cases and scripts with a server of their own copy a cluster: two samples rich in those took 136 s in place of 158.
A sample of `test/access`, whose crowds run flat out, gained nothing from huge pages.

- The first pass had found only 4% in the heap's huge pages. With `LD_BIND_NOW=1` the kernel's counter showed that glibc 2.36 asks for none; we did not find out why. Look at `thp_fault_alloc` before believing a trial.
- PostgreSQL's own `huge_pages` needs pages reserved for the whole machine, which CI should not do to its host. Hence the preloaded library. Where the kernel refuses, pages stay small and only the gain is lost.
- A collection costs a short-lived node more than its marking: on a busy machine the background sweeper took a tenth of its CPU.

| Tried, and not kept | Result |
|---|---|
| `GOMAXPROCS` 4 or 2; `io_method=sync`; `wal_level=minimal`; no autovacuum; other sizes of `shared_buffers`; `LD_BIND_NOW`; an exit that skips the libraries' destructors | Within the noise, or under 6% in one trial and nothing in the next |
| `max_connections` of 300 or 400 | -5% of sessions, but nothing once shared memory has huge pages, in merging. A node's default budget follows it |
| Never dropping a database | Six times the CPU with twenty tests at once |

### The target is still missed

| Step, in seconds of CPU | 13545dbe | af9607b1 |
|---|---|---|
| `test-long` | 12,194 | 10,036 |
| `test-versions` | 3,749 | 3,013 |
| `test` | 2,510 | 2,161 |
| `test-known`, without its servers | 2,167 | 2,115 |
| `test-race` | 1,533 | 1,503 |
| `test-drivers` | 1,403 | 1,135 |
| All steps | 24,331 | 20,684 |

Both ran beside other work, the first beside more, and the second has more tests. They took 1,414 and 1,082 s. From 940 s on a quiet machine, we expected about 800 s. But `7f6da1f0`, with the machine to itself, took 914 s and 22,600 s of CPU. `test-long` ended last, 78 s after any other.

What stands in the way: from its tenth minute on, the second run left 10 to 14% of the cores idle. Sleeping tests then hold the slots, and the rule that admits more keeps 15% spare.
A reserve of 8% might save 30 to 40 s. We left it, since it would raise the load beside tests of timing. The rest is spread thinly, or is the workload of tests that run flat out for a fixed time.

### Chance failures found on the way

Two tests waited until no advisory lock was left in their database. But a node that sees eight or more on its server posts a bulletin, which is such a lock, after a slow flush.
With twelve tests at once on a busy machine one of them failed in 6 of 6 runs. They now count only locks with one key, which is the kind that they take, and it failed in none of 6.

`TestCurrvalLocksFewOtherSequences` failed 36 of 240 runs on busy cores with `backend-affinity`, before and after these changes alike. A wait in the test hid that, and was taken out again: [the node was at fault](flaky-tests.md#a-test-of-locks-that-failed-once-the-servers-were-faster).

## A chance failure that was a bug

`TestLiteralIsReadAnewOnceItsPlanHasEnded` failed 4 of 96 runs, twelve at a time on two cores. Each use of a statement forgot which `ANALYZE` it had seen, and then judged one by its age, which a slow answer makes too small.
The statement now keeps that. It then failed none of 96.

## The table of states and faults

`TestStatesByFaults` plays 10 holdings by 14 states under 13 pairs of a fault and its timing: 1,820 cells for about 80 s of CPU on each server.
On 66b5a6c3 it shows a chained client that loses its savepoint to a restart in a pause, and one that goes on after its backend was terminated. Once, so did an idle client that knew its process ID.
The oracle lets one wart pass: a client that outlasts a crash may be relayed the dead backend's warning.
