# Every lease ends in a scrub

## The problem

A backend was cleaned only when analysis of the statements and the catalog said that it was dirty. Each review found
another gap, and each gap was a leak: a helper that evaluates its caller's expression handed on a role, `isn_weak(true)` its weak
mode, `(42::bigint).pg_advisory_lock` a lock. The analysis also read the whole catalog after any DDL, and its probe locked every
sequence. [stale-catalog.md](stale-catalog.md) describes that design, which is gone.

## The design

Three invariants, which are at the top of `internal/session/doc.go`. `lease.Release` takes a `Proof` that only the reader of a
scrub's replies can make. `TestNothingLeaksPastABlindHint` turns all analysis off and tries 18 routes with 6 endings each.

A scrub must not take a lock or a temporary table from its owner either, so it begins with a test. SQL has no conditional `RESET`:
the only way to skip the resets in one flight is to fail. That puts an error in the server's log, so the test must fail only
when something is really wrong.

| Way to stop a scrub | Outcome |
|---|---|
| Fail on any sign of DDL | Temporary tables and autovacuum give that sign, on every backend. Five a second would be over 100 errors a second. Reasoned, not built |
| Test in one flight and reset in a second | No errors, but a backend is held for another round trip, which is all that deferring `BEGIN` gains. Kept only for leases that have something to save |
| A `DO` block with an `IF` | Compiled each time; the like costs 127 µs in [sessions.md](sessions.md). Not built |
| **On a sign, compare the versions of just the objects that the lease named, inside the test** | Chosen. No error in any run below, with temporary tables or without |

The comparison has two forms. Inside `query_to_xml` it costs nothing until a sign comes, and then about 2 ms, since it is
planned on the spot. Prepared, it costs 44 µs for one name and 96 µs for nine, every time. A backend uses the prepared form for
objects not verified since its last sign, and while signs keep coming. Without that second rule, a transaction that makes and
drops a temporary function cost the server 4.8 ms instead of 3.9 (2.1 through PgBouncer).

In a hot loop on PostgreSQL 18 the test costs 17 µs, the three resets 4 µs, and reading the advisory locks 54 µs. Under load,
with cold caches and a second Sync, a select costs the server about 90 µs more than through PgBouncer.

## The hint

Objects are looked up by name when first named, and shared within a database. Parsed definitions are no longer printed, since
printing waits for their tables' locks: dependencies give the user's objects, and the node tree gives the few built-in calls
that matter. That removed the state "could not be read just now", with its pins and its retries.

What we got wrong on the way:

- We meant to skip look-ups inside a transaction and read all state afterwards. But then a result depended on whether a name was
  new: `COMMIT; SELECT lastval()` failed once. Such names are again looked up on a second backend.
- The count that tells whether a kind of transaction always draws from its sequences was kept for each table. With 2,000 tenants
  none completed, and the slow probe held the rate at 0.6 of PgBouncer's. Without the schema in the key it is 0.96.
- The scrub's `set_config` returned the value that it set, and a `statement_timeout` of `0` was read as the answer for `lastval()`.
- Hanging a cast on its source type missed composite types, which is just what `postgis_topology` has.
- The fuzzer of message orders found at once that a deferred `BEGIN` left an unnamed portal behind.

What it gives up: a definition that is made, used and dropped from elsewhere within one transaction is never seen. Its role,
search path, locks, tables and channels are still found by the test, but its other settings are lost to their owner. The old
design kept some of those, by closing backends and by knowing every custom setting in the database. Four scripts and one test
that demanded this now demand that the value reaches nobody else.

## Against PgBouncer

These are the first figures; [against-pgbouncer](against-pgbouncer.md) has those against 1.25. Debian's PgBouncer 1.18, pgbench, PostgreSQL 18 without fsync, 24 backends each, 200 clients. Medians of
the ratios in four or five alternating rounds of 2 s. The machine's load was 40 to 90 on 32 cores, so rounds differ by 20% and more.

| Rate, and p99 in ms (ours/theirs) | Loopback | 1 ms | 3 ms |
|---|---|---|---|
| `BEGIN`, one insert, `COMMIT` | 0.93 | 1.30 | 1.34 |
| Five statements | 1.12 | 1.03 | 1.02 |
| Five statements, one client | 0.88 | 1.10 | 1.14 |
| Half of the inserts in transactions | 1.92, 24/23 | 1.37, 114/84 | 1.36, 115/110 |
| 48 tables, 15% reads, 8% transactions | 1.10, 39/34 | 1.88, 33/26 | 2.08, 78/64 |

With a round trip the limit is how long a backend is held. Deferring `BEGIN` makes that two round trips for three, or four for
five, and sessions get 22 of the 24 backends: 1.38 and 1.15 at best. The p99 is worse because in a closed loop the merged
inserts return at once, so nearly all clients queue for the transactions' backends.

On loopback the limit is CPU. A transaction of one insert costs the node 340 µs and PgBouncer 120. Of ours, 30% is the Go
scheduler parking and waking threads and 28% sending; classifying, the hint and writing the scrub are 9% together.

| Loopback, 16 to 64 clients | Rate |
|---|---|
| 20,000 tables in 2,000 schemas: transactions on one table | 1.76 |
| The same with five temporary tables a second elsewhere (p99 24/16) | 1.11 |
| A random schema each time | 0.96 |
| The same with five temporary tables a second: every lease verifies its hint | 0.66 |
| `SET LOCAL search_path` to one of 200 | 0.73 |
| A temporary function made, called and dropped | 0.66 |
| A new connection for each select, with a custom `SET` or without: the login is the cost | 0.33 |
| Selects alone, 200 clients | 0.87 |

The fourth and sixth are cheaper with [the signs kept apart](#the-two-signs-kept-apart).

A merged row costs the node the same as before: 26 to 33 µs against 25 to 32, in alternating runs.

pg-boss 12.27 passed 865 of its 866 tests through a node with default settings, and all directly. The one that failed races
`CREATE SCHEMA IF NOT EXISTS` behind an advisory lock, which a backend loses if it has cached that the schema is absent. Alone,
it failed 2 of 4 times through a node, 1 of 4 through PgBouncer, and never on new direct connections.

## What a second reading found

No route to another client. These lost the owner's state or kept a promise badly, and each is now a test:

| Case | Cause |
|---|---|
| With nine namesakes, a lock taken after `SET LOCAL ROLE` or `RESET search_path` was scrubbed | The path that picks among them was only that of the transaction's start, and `"$user"` only its role. The test reads locks only after DDL, so invariant 3 does rest on the hint here |
| What a trigger set was lost after a cascade from one partition, or `TRUNCATE .. CASCADE` | The hint followed neither |
| `SET statement_timeout = 0` was lost after a reload, and a client that had set nothing kept a stale default | "Not set" was judged by the value, against the default at login. Now the source decides |
| A lone insert fetched by two Executes committed at the client's own level | Any second Execute counted as a second statement |
| An error in a Close queued ahead of a deferred `BEGIN` put the session out of step | Only the `BEGIN`'s own messages were watched |
| After `BEGIN` and a pause, `ROLLBACK` waited for a backend | The client was not read during that wait |
| A session that waited for a pin did not notice its backend go | Nothing watched the socket |

The script for the statement timeout demanded the server's context on a blocked row. On a busy machine that failed in 1 of 48
plays: studying the form took 0.6 s, and the 2 s were over before the row had a backend to wait on. The script now accepts the
proxy's own 57014, and `TestTimeoutOfABlockedRowIsTheServers` demands the server's whole error of a row that gets there.

Short connections, again: 16 clients, trust, a select each, medians of five alternating rounds at a load of 90 on 32 cores.
Each row adds to the one above, and none of the changes was kept.

| Variant | Of PgBouncer's rate |
|---|---|
| As it is | 0.32 |
| Logins do not wait for collections | 0.33 |
| `GOGC=1000` | 0.55 |
| No query for a changed role at each login | 0.73 |

A node with few clients has so small a heap that it collects dozens of times a second. A floor for the heap would buy that
back for memory, and the query is what makes `ALTER ROLE` hold at once. With SCRAM, pgbench itself was the limit: 350 to 370
connections a second against 320 to 400.

## The two signs, kept apart

Relations, functions and all else now have a version each, and a sign has only its own kind verified. PgBouncer 1.25, PostgreSQL 18
without fsync, 20,000 tables, 32 clients on 24 backends, all on six threads of a machine at a load of 20 to 60. Medians and ranges of five
alternating rounds of 2 s. The server's CPU time for a transaction is steadier than the rate.

| Load | Before | After | Server's µs: PgBouncer, before, after |
|---|---|---|---|
| A temporary function made, called and dropped | 0.76 (0.51-0.89) | 0.84 (0.55-1.02) | 2,735, 3,742, 3,344 |
| A random schema, with five temporary tables a second | 0.58 (0.52-0.64) | 0.68 (0.60-0.74) | 446, 1,227, 1,061 |
| `SET LOCAL search_path` | 1.10 (0.84-1.18) | 1.10 (0.68-1.31) | 326, 482, 572 |

The last was 0.78 before in another run, so it is not settled. Reading the signs through a subquery cost 1.5 µs in a hot loop, and
moving the late query's settings into its text gave that back. Sending the verifying in two statements instead of four was not timed.

The second load still misses 0.8. Any temporary table gives the sign for all relations, so most leases verify. Verifying next to
nothing gave 0.81, which is the ceiling. Two scans of `pg_depend` in place of six catalogs gained nothing: 0.67 against 0.66.

## Four wrong results

| Case | Cause | Outcome |
|---|---|---|
| A lock is scrubbed when the hint misses | One miss was real and lasting: renaming a function changes no row of its trigger or view | A definition is read again when a name in it changes its meaning. For other misses, see below |
| A vanished definition's custom setting is lost | No view or function lists custom settings, so the name can come only from the definition, which no later snapshot sees | Cannot be fixed. The value reaches nobody else |
| A client's own cancel gave 08007 | It ended the commit's wait for the standby | The session waits again behind a later commit, which makes and unlinks a large object. A role that may not do that still gets 08007 |
| A lost backend ended a session that had lost nothing | A terminated scrub counted as tripped, a failed look-up as unknown code, and a lent statement as state | Only the test's own error is a trip, and the look-up is repeated on another backend |

Only reading the locks after every lease frees invariant 3 from the hint, and `pg_lock_status` is the one way to read them. That took
selects from 0.81 of PgBouncer's rate to 0.62, and transactions of one insert from 0.97 to 0.71. It copies every session's locks: one
read took 0.16 ms, and 4.4 ms while another session had 5,000 tables locked, as a dump does. At first it was a setting, and off. A dropped lock is a wrong answer, so now they are always read.

## A backend that is lost while preparing

A session outlives a backend that had run nothing for it. But if that had acknowledged a `Parse` and died before the `Sync`, the client got an error while its
statement stayed. A fault campaign's client prepared it again, and got 42P05 forty times. A server never fails there and goes on, so such a session now ends.
