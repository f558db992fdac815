# One budget of backends

The fixed shares below have been replaced: see [shared-budget.md](shared-budget.md).

## The problem

Flushes, replays, look-ups, transactions, pins and listeners of any number of roles share two dozen connections. Pools for each
role and database, as in other poolers, bound nothing in total and let one use starve another.

## The design

Shares count leases, not connections, since an idle backend can always be evicted. Each class has a reserve and a limit, and
competes for the rest. Requests wait in one queue for each login and class, and the oldest that can move goes first. A single
queue was rejected on paper: a login that can open no backend, after its password has changed, would block all behind it.

A slot stays taken until the server has closed its end of the socket. Otherwise a successor's login races the old process's
exit. `TestMoreRolesThanBackends` gives the server exactly as many connections as the budget, and requires that no dial finds it full.

An acquire and release took 409 ns and one 24-byte allocation (`BenchmarkAcquireRelease`, one run on a busy machine). Reusing
the lease would save the allocation, but a second `Release` could then free another client's backend. A backend that has been idle
for over 100 µs is peeked at first: a flush sent to a dead one would be uncertain for nothing.

## More roles than backends

`carpoolbench run --proxies 1 --clients 1000 --roles 100 --rights writer --no-ceiling --duration 5s`, 24 backends, PostgreSQL 18.
Two runs each, taken in turn. The machine's load was 75 to 220 on 32 cores, so only large differences mean anything.

| Policy | rows/s | p99, ms | Database CPU a row, µs |
|---|---|---|---|
| Strict order | 816, 601 | 1,333, 1,384 | 5,195, 8,577 |
| A new backend serves its own login's queue for 100 ms | 1,100, 1,642 | 947, 716 | 3,675, 3,654 |
| The same for 400 ms | 1,147, 1,167 | 933, 878 | 3,783, 3,925 |
| Half of a class's leases may be evicting | 2,286, 2,733 | 852, 1,247 | 2,068, 1,184 |
| **A quarter may** | 5,614, 4,522 | 1,646, 1,726 | 454, 579 |

The first guess was that backends were evicted too young. A longer tenure changed nothing, because a flush's clients come back
just after it has released its backend, and find all eight flush leases spent on logins for older requests while sixteen open
backends stand idle. Capping evictions leaves leases for those. Rare roles wait about twice as long, and the database is no longer
mostly logging in. This remains far below the rate with enough backends. A login itself took 3.3 ms of the server's CPU, and the query
that identifies a new backend another 2.8 ms on its cold caches (medians of 21); the rest of a turn is catalog reads and plans.

## Many roles and many tables

`carpoolbench suite tables1000`: 20 roles, 1,000 tables, three nodes of 64 backends, 4,000 clients, on a quiet 32-core machine with
8 cores for the database. Median and range of three runs, taken in turn. Direct connections reached 20,000 to 23,200 rows/s.

| Policy | rows/s | p99, ms | Database CPU a row, µs |
|---|---|---|---|
| Evict whenever a login has no idle backend | 4,212 (3,983-4,515) | 2,005 | 1,853 |
| Wait for the login's own backends of that class | 4,425 (2,756-4,650) | 1,141 | 1,767 |
| **Count them across classes, and spare each login's last** | 10,400 (9,502-10,800) | 744 | 709 |

The builds also differ by other changes of the same half hour. Some other login's backend is always idle for a moment, and a new
one is cold for every table, so eviction on demand kept the server warming up. The obvious rule gained nothing. Counters showed 498
evictions on one node still: sessions evicted while their login's backends were only replaying, and rarely used flush backends were
taken as cold and then reopened at the cost of a warm one. With both closed there were 21.

That is about half of the direct rate, and the goal was all of it. The rest is not the pool's. Of 20,000 forms on a node few ever have two
rows waiting, so 85% of rows run alone. Each of those pays for a durable commit's extra statement, a probe of its sequence that
often cost as much as the insert, and usually a Parse on a backend, since 4,000 clients each meet each table anew. At 2,500 rows/s the
rarest tables' p99 was 15 to 17 ms; half of the peak was not measured.

[long-tail.md](long-tail.md) has what closed that gap.

## Replays on locked tables

A replay keeps its backend while it waits, so one locked table's bad rows took all eight, and other tables' got 53300. The first cure
was a cap of six for each table, in front of the pool. Two locked tables defeated it, and forms without a plan had no table.

| Option | Outcome |
|---|---|
| A table may hold no more than are left free | Worked out: 4, 2, 1, 1, so the fourth locked table takes the last |
| Replay with a short lock timeout first, and wait in the proxy | No limit, but the session would have to take back messages that it has forwarded, and a trigger would run twice |
| **A table with no replay under way may exceed the class's limit** | Chosen. Each further locked table costs one backend, from what sessions could also have taken |

The limit fell from a third to a quarter, which is the six that one table had. Rows that wait for a row lock had the same fault, with
three backends, and got the same cure. A form without a plan is keyed by the name that it writes. A row counts as replayed when it
is handed to its session, as one that passes through does; if the pool then refuses it, `pgcarpool_backend_refusals_total` says so.

## Flushes' reserve

It began as a third. With half the work in transactions, sessions then had 12 of 24 backends while that reserve stood idle, and ran at
0.79 of PgBouncer's rate. The reserve is now a sixth, or up to 4 of a small budget, and the limit still a third.

## Custom settings

A backend that has had a custom setting cannot serve a client without it. Taking the most recently used backend let tenants
spoil the clean one again and again: 9 logins for 300 statements sent one at a time, with 8 tenants. Tenants now prefer a backend that is spoiled already.

## Failures

- Listeners had no reserve, and sessions that held every free slot waited for one: a deadlock until the wait limit, found by the test
  with 4,000 listeners. A reserve of one would fail with two databases, so a listener overdraws and the next sessions to end pay it back.
- `tcp_user_timeout` also fires on a peer that merely stops reading. So flush backends get 10 s, and those that stream results 30 s.
- Keepalives see nothing wrong with a hung server, whose kernel answers, and a replay waited there without limit. The pool now closes
  leased backends once no check, login or lease has succeeded for `session-silence`.
- Under a role's connection limit the server counts logins that are still under way, so parallel dials made each other fail and left
  the role with no backend, which looked like a final refusal. Such a login now dials one at a time, and only a dial that was alone is final.
- The server's "too many connections" has one code for the server, a role and a database, and translated messages. The name of the
  reporting function tells them apart, so that one role's limit does not shrink everyone's budget.
