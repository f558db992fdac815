# Running on many machines

**Problem.** One machine hides the network, and cannot hold 1,000 load machines. A run needed one start time, one set of
latencies and one audit over all of them.

## Collecting the records

The options were files copied by the user, a collector process, or the database itself. Files need a copying step that differs
everywhere, and a collector is one more port to open. Every load machine can reach the database already, so each stores its record
there once the load has ended, and the report reads them. Machines take turns 4 ms apart, to spare `max_connections`. Latency is
computed from the merged records, so no percentiles are averaged.

The first version failed the whole report when one record was missing. Then 6 of 48 machines asked for did not start, and it
was plain that among 1,000 one would always be lost. The audit now names such clients as unrecorded, fails, and still gives the
figures.

Times are compared only within one process's record. Clocks that agree to tens of milliseconds are good enough for a start time,
but would give false reports of broken order.

## What the rehearsal found

It was meant to test the procedure, on 47 machines. Its first round was lost: some clients never saw their first reply, and the
late reports overran the timetable. The suspect was the proxy, but the fault was in the generator ([benchmark.md](benchmark.md)).
The second round showed three things that loopback had not:

| Finding | Figure then | Since |
|---|---|---|
| With a 2 ms round trip, three nodes kept about one flush each in flight, and rows queued while the database idled | p99 66 ms at 70,000 rows/s, database 26% busy | A second flush when clients have slack ([flush-policy.md](flush-policy.md)) |
| Fifteen nodes made batches of 31 | 1.47 times the database CPU of three | Rows wait longer; 1.35 times, on one machine |
| A new table flatters the tail | p99 34 ms, against 203 with 100 million rows | Nothing: the disk is the limit |

The same machines then ran all named scenarios once, each on 4 shared cores. Two had collapsed. With 100 roles on 24 backends the
proxy stored 1 to 37 rows/s, and with 1,000 tables and 20 roles 8 rows in all. Nearly every backend was under a second old and had
last read the catalog. [backend-budget.md](backend-budget.md) has the repair; on 22 cores they now give 37,800 and 16,300 rows/s.

## The run that did not happen

The plan was one run of the finished build on 1,000 machines. None could be had: requests for 1,000, then 400, then 50 were each
refused over half an hour. So the rehearsal is the largest run, its build is an early one, and the changes that it prompted have been
measured only on one machine. Links among hundreds of peers, and 1,000 records arriving at once, are untested.
