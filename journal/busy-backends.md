# How many backends to keep busy

## The problem

With the default budget of 100, mixed loads ran at about a third of their rate with 24. Direct connections show the server's side of it:
prepared selects on two cores ran at 62,000, 47,000, 32,000 and 16,000 a second with 8, 32, 100 and 300 connections (one run each; the one
pgbench thread may account for part of that). But a small budget fails transactions that wait for the network, their client or a lock.

## Options

| Option | Outcome |
|---|---|
| A fixed limit on young leases | On paper: with 1 ms to the server, 16 transactions of six round trips give 2,700 a second, whatever the server could do |
| Count the processes that want a core, in `pg_stat_activity` | Built, and deleted. A process that has been woken and waits for a core still shows `ClientRead`. Of 300 connections that each had a select to run, it showed none as running in three samples. It also needs a right, and the number of cores |
| Limit by latency over its lowest value | On paper: a load that starts at full strength has no lowest value, and the mix changes |
| Try fewer and more, and compare throughput | On paper: completions lag by a transaction's time, so slow clients look like a saturated server, and the limit collapses |
| **Try fewer and more, and compare the leases' time** | Chosen. By Little's law the gain is 1 less the rise in time over the rise in number. Lag makes it look larger, so a wrong reading limits too little |

One node among three always finds that it gains, by two thirds, at the others' cost. So the turns follow the wall clock, and all try together.
Clocks that disagree again limit too little. For the same reason a node does not yield to direct clients.

**What failed.** With turns of 100 ms and leases of 60 ms, the limit was lifted again and again: most leases of a turn had begun in the one before.
Turns now last 200 ms, and only their second half is measured. On a machine whose other load moves times by a third, the limit still wanders at first.

## In a model

`TestBusyBackendsComeNearTheBestNumber`, as a part of the best rate that any fixed number gives:

| Server | All backends busy | With the limit |
|---|---|---|
| 4 cores, one node of 100 | 0.86 | 0.99 |
| 8 cores, three nodes | 0.69 | 0.98 |
| 96 cores, one node of 300 | 0.73 | 0.92 |
| 4 cores, 4 ms away, three nodes | 0.72 | 0.93 |
| 5 ms away, or clients that think for 50 ms | 1.00 | 1.00 |

The loss near a knee is the price of the swing. The floor of 16 is about what a budget of 24 gives, so the limit cannot do much worse than that.
No trial begins under 32, where the swing could cost more than the limit gains.

## Measured

PostgreSQL 18 on one core, and the node with pgbench's 500 clients on two, all at raised priority on a machine with a load near 100. One node was reloaded
between the three settings four times, and each figure is of the last 3 s of 8. Transactions that pass through, a second:

| Load | 86 busy, no limit | Default | `max-backends = 24` |
|---|---|---|---|
| Prepared select | 7,309, 7,088, 8,285, 6,217 | 11,090, 17,619, 17,939, 14,038 | 14,257, 19,228, 16,631, 19,730 |
| Workers: an update, four inserts, a read, a transaction | 4,284, 1,848, 1,376, 1,430 | 2,725, 2,020, 199, 1,269 | 2,578, 2,217, 1,313, 1,770 |

Selects double, and come to 0.87 of the small budget. The workers' load waits for commits, gains from more backends about as much as it loses, and was too noisy
here to rank the three; the limit wandered between 19 and none. We did not find the cause of the 199. It needs a quiet machine with more cores.

**New backends are the other cost.** One takes the server about 40 ms before and behind its first statement, mostly to plan the query that reads definitions.
A crowd opened 86 at once, and the workers' first transactions ended after 8 or 9 s, against 3 s with 24 backends (of which logging in is a part). A login with 16 leases now has only two dials under way.
Dials are slow just when the server is saturated, so that paces itself: the first transactions then ended after 3 to 4 s, at a little over half of the later rate. A fixed rate would have delayed clients behind a lock, on an idle server.

## The cost of a lease

`BenchmarkHandOver` has 1,000 goroutines queue for 32 backends, on three cores of a busy machine. It took 4.0 µs and five allocations. With requests that are
reused and linked to each other, and waiters woken after the lock is released, it takes 2.9 µs and one. With no queue, an acquire and release takes 0.4 to 0.5 µs.

## When to open another

With 36 tables, three nodes opened all 300 backends in 7 s on a 4-core server, and ran at 2,800 statements a second. Direct connections got 14,600. Each figure below is of one run of that load.

| Rule | Backends | Statements/s, after about 14 s |
|---|---|---|
| A slow login holds back a queue whose leases are brief | 300 | 5,600 |
| It holds back all uses of a login, which then dial one at a time and pause between | 85 | 10,200 |
| And a queue earns a backend by waiting; with [larger batches](price-of-a-flush.md) | 60 | 16,700 |

The first failed because a queue is narrow: there is one for each time zone and, for rows that run alone, for each table. Each was without a lease, so 28 dialled at once.

A login is work of a known size, so its time over the quickest says how many processes share a core. It took 8 to 12 ms on the idle server and 30 to 100 on the full one.

One login is a poor sample: about one in eight is quick on a full server, and each such let a dozen dials begin, so that one node had 75 backends. By a mean of the last few it had 55.
The quickest is kept for each role and database, or one with a login trigger would always look slow.

The pauses at first starved a distant server. With 10 ms to it and 60% reads and transactions, three nodes had 9,800 statements a second on 157 backends after 8 s, where they had had 14,300 on 284.
So leases now count only as far as they outlast the quickest. That gave 13,500 on 284, and the application load has 80 backends and not 65.
With 2 ms, slow commits and 6% other work, the p99 of a cold start was still 1.4 s against 0.7, in a run whose host took three times as many processors away.

A fixed wait before a request may dial was rejected on paper: 64 clients with statements of 0.1 ms never wait 10 ms for their one backend, and would never get a second.
So the waits add up, and fade over 5 s. We did not close backends sooner after a peak, since the next stall would open them again.

Pacing made bystanders wait. On a cold pool, 30 clients began to wait, and another of their login sent selects. Its longest, in seconds, in one run each on a busy host:

| They wait for | A lock | Long queries | Their clients | A lock, with logins 50 ms slower |
|---|---|---|---|---|
| No pacing | 0.06 | 0.12 | 0.16 | 0.23 |
| Two cold backends at a time | 0.64 | 0.83 | 0.85 | 1.9 |
| And the rules above | 0.5 | 1.2 | 1.0 | 2.8 |
| **But doubling once none has come back for 0.1 s** | 0.25 | 0.30 | 0.34 | 0.34 |

The application load still had 71 backends. We did not try a shorter time, since a cold backend's first statement takes about as long.

## A larger budget was still a little slower

The application load on 8 cores, with three nodes and 4,000 clients, for 5 s after 12. Runs took turns, and the first lost 4 of the machine's 32 cores to its host.

| | Thousand statements/s | Server µs each | Backends | Batch |
|---|---|---|---|---|
| 64 direct connections | 26.5, 32.2, 32.1 | 251, 206, 206 | | |
| `max-backends = 24` | 34.8, 50.2, 49.6 | 211, 152, 154 | 72 | 60-63 |
| Default | 45.2, 46.3, 45.8 | 170, 167, 169 | 141-145 | 37-41 |

A login is a weak sign on 8 cores, where a new process seldom waits for one although 45 backends queue for the WAL.
The limit on busy backends errs the other way for DBOS's short transactions: with it a 4-core server used 3.3 to 3.5 cores, and without it 3.8.

## Growth by the wait for a core

Waits for the WAL were rejected as a sign, on paper: slow commits have the same, and gain from more backends. Flushes already time an empty request, whose
excess is [the wait for a core](price-of-a-flush.md#the-rule). While that is over 0.5 ms, and a twelfth of a lease, a login with 16 brief leases gets one more backend every 2 s for each node.
So does one whose requests wait under 20 ms. A node that merges nothing has no such reading, and goes by its logins as before.

On 8 cores, one run each. The rows are from two machines, so compare within a row.

| Load | Before | After | With `max-backends = 24` |
|---|---|---|---|
| Application, first attempt: thousand statements/s, and backends | 43.2; 123 | 45.0; 125 | 59.4; 72 |
| Application | | 53.1; 91 | 55.3; 72 |
| Workers, over direct connections | 3.12 | 3.27, 3.25 | |
| The main job with 6% of other work: thousand rows/s | 162 | 164 | |

The first attempt only lengthened the old pause. Logging why each backend opened showed two leaks. On a full server the quickest lease is soon forgotten, so leases seemed to wait for the network.
And half of the pool had opened in the first 2 s, when the least trip was itself a slow one. The first trips are now compared with the kernel's.

| What gained nothing | Result |
|---|---|
| 17, 26 or 42 busy backends a node for the workers, in turns within one run | 70, 74 and 69 hundred leases a turn. With 10, a 4-core server lost an eighth |
| Batches up to three times as large, after up to 30 ms, likewise | 70, 74 and 73. On 4 cores it gained 6% |
| Not counting waits for a client towards the limit's floor ([patch](floor-for-slow-clients.patch)) | DBOS's limit rose from about 22 to 31. It did 652, 728, 746 and 793 jobs a second, against 660, 828, 886 and 658. With no limit it now did 712 and 638, so the limit is not its cost |

The same reading can also lift a pause. Logins that were slow in a cold start held a pool at 13 backends for seconds, while the server was half idle. They no longer count where a lease takes over 16 such waits, and 8 ms.
That was seen while a test run shared one node's cores, which we found only later. With commits of 8 ms and 6% of other work, on 4 cores, it then gave 59, 56, 40 and 45 thousand rows/s against 51, 51, 43 and 43.
One quieter pair gave 79 against 74. It has a cost: in one quiet run of two, the application load had 90 backends and not 66.

## Functions keep to their backends

In the application load, some leases fire a trigger, and [each of those drops its backend's plans](new-names.md). So the reads behind it, the check and the mark were planned anew too.
Every backend also met every trigger, and [each first use](the-check.md) was a sweep. Sampling the server's stacks gave those two causes about 7% and 12% of its time, 11 to 15 s after the start.

A backend now takes the first of 16 queued requests that is like its last. None is overtaken more than 32 times, and a shorter queue keeps its order.
Beside that test run, a statement cost the server 142 and 146 µs against 161 and 162. **That gain did not repeat.** On quieter cores, this and the last change together gave 24.9 and 26.6 thousand statements a second,
against 26.7 and 28.1 with neither. One later run with only this gave 29.6. In its samples, parsing and planning took 16.6% of the server against 17.6%, and comparing definitions 3.9% against 5.0%. So it gains about 2% at most. Neither change was timed on 8 cores by itself.
This one was later deleted, since it chose a backend in a second place.

To spare those sweeps by a look at functions and operators was not built: three quarters of them had also read a type, for which no cache tells of changes.

## Which of these rules pay

A review proposed to keep only the limit on busy backends and one bound on dials, since a fixed 24 had mostly done as well. So each other rule was switched off in a scratch build.

PostgreSQL 18 had two cores, and no `fsync`. Three nodes with default settings and pgbench's 600 clients had two more, on a busy machine. The load was 40% inserts, 40% selects and 20% short transactions on 24 tables, from a cold start.
*Far* is a round trip of 10 ms through `faultlink`. Figures are thousands of transactions a second from 7 to 13 s, for each run, and then the backends of all nodes. Runs took turns, so compare within a table.

| Rules | Near | Backends | Far | Backends |
|---|---|---|---|---|
| Only the bound on cold backends | 3.6, 2.8, 5.7 | 269-300 | 3.5, 3.1, 2.3 | 300 |
| And a queue earns a backend by waiting | 8.3, 8.0, 4.0 | 240-284 | 3.1, 3.7, 2.0 | 300 |
| And slow logins hold growth back | 16.8, 12.7, 15.2 | 80-157 | 6.0, 6.2, 3.5 | 207-263 |
| **All** | 15.3, 18.4, 10.8 | 73-97 | 7.3, 6.3, 6.7 | 188-240 |

**The guess was wrong.** With one bound the pool opens its whole budget within seconds, and does a quarter to a half of the work, with a p99 of 0.5 to 1.8 s against 0.1 to 0.2. We had feared that the rules starve a distant server, and there they doubled its rate.
That server was short of processors too. One that is distant and idle was not measured again.

Each of the smaller rules, near, in an order that rotated:

| Without | Rate | Backends | Kept since |
|---|---|---|---|
| Nothing | 10.4, 9.0, 10.2, 11.8 | 77-85 | |
| The share of an overloaded server | 9.7, 7.5, 10.7, 6.9 | 95-136 | It is a sixth of the rate |
| The wait for a core | 10.4, 10.1, 8.3, 9.7 | 66-98 | 7% is within this noise, but on 8 cores it had made the difference between 123 and 91 backends |
| Earning a backend | 11.1, 10.6, 11.2, 7.1 | 71-108 | It gains nothing here. But a node that merges nothing has neither of the two above. With those off, it gave 9.3, 13.2, 10.8, 11.6 against 11.6, 10.0, 9.1, 9.7, on 78-103 backends against 104-198 |

The backend that keeps the look-ups' plans made no difference at 1,500 statements a second: the longest around an `ANALYZE` took 21, 50 and 38 ms with it, and 46, 56 and 31 without.
It stays for [what it did at 120,000 rows a second](disturbances.md#analyze), which these cores cannot repeat.

## Commits that stall

On separate machines a checkpoint stalled the standby for up to 2 s. Sixteen nodes went from 82 backends to 300, of which 199 waited for the standby, and kept them for a minute. They then fought over the backlog.
The rule that did it is meant for locks: if no lease comes back, more are opened at once, so that those which wait hold up nobody else.

| Option | Verdict |
|---|---|
| Ask the server what the leases wait for | It needs a right, and the answer comes a round trip later, from a server that is in trouble |
| Open none while flushes are late | A standby that stays away would then hold up reads for good |
| **Two warm flushes that are 100 ms late, with none coming back, are a stall. For up to 3 s all nodes together add ten backends a second** | Chosen. A flush waits for no lock and no client, so it needs no question |

The same pace holds for as long again afterwards, while the backlog drains. A backend that was opened meanwhile is closed after 3 s without use.

Four nodes on four cores at 6,000 rows/s, with about 47 backends, and the standby stopped for 2 s. Two runs each:

| | Backends added in the stall | And in all | p99 of the second in which the backlog drained, ms |
|---|---|---|---|
| Before | 20; 18 | 31; 24 | 574; 492 |
| Paced in the stall | 9; 13 | 21; 21 | 782; 368 |
| And in the backlog | 11; 11 | 19; 15 | 435; 283 |

The tail is within the noise, since this server had room. Sixteen nodes on separate machines were not run again for this.
