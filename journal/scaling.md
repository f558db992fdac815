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

## What the first rehearsal found

It was meant to test the procedure, on 47 machines. Its first round was lost: some clients never saw their first reply, and the
late reports overran the timetable. The suspect was the proxy, but the fault was in the generator ([benchmark.md](benchmark.md)).
The second round showed three things that loopback had not:

| Finding | Figure then | Since |
|---|---|---|
| With a 2 ms round trip, three nodes kept about one flush each in flight, and rows queued while the database idled | p99 66 ms at 70,000 rows/s, database 26% busy | A second flush when clients have slack ([flush-policy.md](flush-policy.md)) |
| Fifteen nodes made batches of 31 | 1.47 times the database CPU of three | Rows wait longer; 1.2 to 1.4 times, on one machine |
| A new table flatters the tail | p99 34 ms, against 203 with 100 million rows | Nothing: the disk is the limit |

The same machines then ran all named scenarios once, each on 4 shared cores. Two had collapsed. With 100 roles on 24 backends the
proxy stored 1 to 37 rows/s, and with 1,000 tables and 20 roles 8 rows in all. Nearly every backend was under a second old and had
last read the catalog. [backend-budget.md](backend-budget.md) has the repair, and [long-tail.md](long-tail.md) the rest.

## The run on 1,000 machines

Machines were scarce. Eight requests, for anything from 6 to 1,000, were refused over several hours, and asking for fewer did not help.
When they came there was room for one run, so it had to need no thinking.

- **One timetable.** Each machine got one command, with a common time, and went through the measurements by the clock. The gaps came from
  rehearsals on loopback and on 16 machines: 4 s for records, and 1 s of audit for each million rows.
- **Records.** We had 1,000 load processes deliver at once on one machine first. In the run, all 983 records arrived each time, and
  each audit ended within 13 s of its load.
- **Idle links.** This network delays the first packet to a peer that has been silent for half a minute. Each load machine opened a
  connection to each node's HTTP port every 10 s, so that a client's move to another node would not measure that.
- **The generator's own pauses** were removed shortly before: at a fixed rate all clients' records had outgrown their slices together.

All twelve audits were clean, over 18.8 million acknowledged rows. [performance.md](../docs/performance.md#1000-machines) has the figures. With four clients
on a load machine the audit's check of order between connections is weak, since it compares times only within one process.

**The wrong guess.** The rehearsal had three nodes carry 151,000 rows/s, so we expected three to do for 70,000, and sixteen to be the hard
case. It was the other way round:

| Nodes, clients | Peers of a node | Rows/s a node, saturated | TCP segments a second a node | Its machine's CPU, of 8 cores |
|---|---|---|---|---|
| 3, 4,000 | 12 | 50,000 | 177,000 to 181,000 | 34 to 36% |
| 3, 4,000 | 983 | 13,500 | 135,000 | 28% |
| 6, 4,000 | 983 | 13,000 | 133,000 | 29% |
| 16, 40,000 | 983 | 13,400 | 131,000 | 24% |

The rate of a node was the same in three different set-ups, with idle cores and an idle database, whose backends mostly waited for their clients.
The segments count the tunnels' own too. With few peers a row cost 3.6 of them, and with many 10, so we take it that the tunnels bundle packets for
one peer, and cannot when each has its own. We did not profile them. Offered 70,000 a second, three nodes stored 41,700 and six 67,500, with
a p99 of seconds, and no error.

The big run's build also differed from the rehearsal's in how it calls the kernel to read and write, which made that a suspect. We went back to 16
machines with the newer build, and it gave 149,000.

So the run shows that the promises hold across 1,000 machines, and that sixteen nodes fit in 200 connections. It does not show where the primary ends,
whose machine was at most 70% busy, nor what sixteen nodes cost it against three.

**The tail.** At 70,000 a second the p99 was 30 ms over a minute, and 24 in another run of 14 s. With sixteen nodes it is already 15 to 19 ms on loopback,
because rows wait for company to spare the database, and here two round trips of 3 ms or more come on top. A shorter wait would trade the
database's CPU for that; we had no second run to try it in. With 12 busy load machines the p99 was worse, 47 and 61 ms, at a lower median. That tail
was the load machines' own: with one core each they could not send on time, which the report's `late` figure now shows. Six load machines of four
cores were late by 1.2 ms, and gave a p99 of 22 to 23 ms with three nodes and 22 to 28 with sixteen.
