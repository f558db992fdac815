# Sessions on shared backends

Costs below are the CPU time of one PostgreSQL 18 backend (`/proc/PID/schedstat`), the median of three runs of 500, less
that of the statement before the probe. The machine was busy; the ratios held from run to run.

| Query | µs |
|---|---|
| `lastval()` and one `currval()`, prepared, then `DISCARD SEQUENCES` | 17 |
| One setting by name | 80 |
| The same two values in a `DO` block that catches errors | 127 |
| All settings made in the session, from `pg_settings` | 655 |
| The catalog's fingerprint, on a nearly empty database | 670 |
| Reading that catalog | 4,700 |

## One goroutine, half duplex

Pass-through had to stay near PgBouncer, and pipelines, Flush and COPY must not deadlock. A goroutine for each direction
avoids deadlock, but the two share the table of prepared statements and the decision to release, so each message pays a
lock or a hand-off. That was rejected on paper. The protocol fixes which reply ends each message, so one goroutine can
write a bounded run, read until all is answered, and only then read the client again.

Two cases broke that, and each borrows a goroutine. In COPY FROM the server may block on notices while we block on data.
A client idle in a transaction must hear that the server has ended it; the backend is watched only after a pause, so a
busy transaction never pays for it.

Against Debian's PgBouncer 1.18, alternately on the same two cores, with pgbench (`-S`, `-N`, and a transaction of one
insert; runs of 2 to 4 s), our throughput was 0.6x to 1.3x of its own while the machine was partly busy, and 0.5x to 0.85x
while it was overloaded several times over. Neither settles our aim of 0.8x; that needs a quiet machine.

A profile of `pgbench -N` had 78% of the proxy's time in system calls and 2% in classifying SQL, so there is little left
to gain in our own code. With one client the proxy uses twice PgBouncer's CPU. The guess that waking a second scheduler
thread was the cause was wrong: `GOMAXPROCS=1` changed little (230-270 µs a query against 180-260).

Answering BEGIN locally would save a round trip, but `now()` would then be later than the client's BEGIN. Not built at first; see
[scrub.md](scrub.md), which also replaces the next section.

## What may a statement have left?

| Option | Outcome |
|---|---|
| Reset the backend after each transaction | Loses the client's state, and a custom setting cannot be removed at all |
| Probe everything each time | Over 700 µs a transaction, several times a simple query, and it still cannot list custom settings |
| Pin on any function that is not built in | Safe, but 4,000 clients that call a pure function would need 4,000 backends |
| **Read function bodies, triggers and defaults from the catalog** | Chosen. It finds custom settings by name, and most statements need no probe |

The first version followed names only. Differential tests then leaked a custom setting through an operator, a cast, a
domain's check, a default argument, a function written like a column, a name spliced into dynamic SQL and the protocol's
FunctionCall. Those that no name leads to are now charged to every statement in that database.

Keeping that reading true while others run DDL is the subject of [stale-catalog.md](stale-catalog.md).

## lastval and currval

A backend's values cannot be set without `setval`, so the session keeps them and rewrites calls. The rewrite must know
whether the transaction has drawn a newer value, and SQL cannot catch the error for "not yet defined". But drawing takes a
lock that lasts as long as the transaction, so `pg_locks` tells. As a subquery that test ran once a statement, and
`INSERT .. SELECT lastval()` stored 1, 1, 1 for 1, 2, 3; a statement that itself draws now asks through a function.

Reading the values back was first a `DO` block in a round trip of its own. It now travels behind the COMMIT, and turns into
the prepared form, a seventh of the cost, once that kind of transaction has drawn eight times running. The prepared form
alone would put an error in the server's log whenever an insert brings its own key. Streaks were first kept for each
backend; with 1,000 tables on 192 backends few were ever completed, so a node now shares them.

Backends forget their values between leases. Comparing with the last known values instead would keep a sequence's cache,
but mistakes a restarted sequence for no draw, and leaves another client's ID where a function can read it. So
`CACHE` above 1 wastes values. Pinning at the first draw would let functions see older values, but would end merging in
any database with one trigger that calls `currval`.

## Prepared statements

Sharing by text alone fails after DDL: an old client must get 0A000 while a new one succeeds. So a client's Parse always
reaches the server, and statements are shared by text, parameter types, result type and the settings that read literals.
Mistakes that tests found:

- Preparing again under the current settings turned January 2 into February 1 after `SET DateStyle`. Such a
  statement was then shared under its old settings, until a test's direct connection read its literal anew: the server does
  so whenever it plans again, so one client could have spoiled the copy for another. It is now parsed for each use.
- Sharing unnamed statements saved a Parse, but gave lib/pq's queries generic plans that they never have directly.
- `EXECUTE pgcarpool_1` ran another client's statement.

## Notifications on two backends

While a leased backend listens too, both it and the shared listener get each notification. Matching the copies after
a round trip to the shared listener still gave one duplicate in a test of 1,000, probably because the server signals its
listeners one by one. For channels that the session already had, the leased backend's copies are now simply dropped.
