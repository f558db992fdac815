# Knowing that the catalog is still true

This design has been replaced: see [scrub.md](scrub.md).

## Problem

The proxy [reads the catalog](sessions.md#what-may-a-statement-have-left) to learn what a statement may leave on its backend.
At first it checked a fingerprint of the whole catalog once a second, and before calls of users' functions as far as a ration
allowed. DDL made elsewhere, such as a new body for a function, went unseen until then. In that second a setting or a role
could stay on a backend and reach the next client, and `currval()` missed a column's new default. The tests passed because a
quiet system never used up its ration.

## Options

A simple select costs the server 35 µs, so a check after every transaction has to cost less than that.

| Option | Outcome |
|---|---|
| The whole fingerprint each time | 670 µs on a nearly empty database, and growing with it |
| Hold backends back until one shared fingerprint has cleared them all | Worked out: 24 backends, each held for a millisecond, serve a tenth of today's selects |
| Reset each backend before another client gets it | Stops the leak, but the state's owner loses it |
| An event trigger | Needs a superuser and an object in the database |
| A prepared statement that the server parses again after DDL, as flushes use | It must name each function, which needs rights on its schema, and it misses new overloads and namesakes |
| Look up the versions of the names that the transaction reached | Exact, but several index scans each time |
| **Ask the backend whether it has read the catalog; look up only if it has** | Chosen |

A backend cannot act on a new definition without reading it, and it counts the blocks that it reads, for the statistics.
`pg_stat_get_xact_blocks_fetched` gives the counts that it has not yet reported, which outlast the transaction.

## What the counts needed

- The server zeroes them when it reports, about once a second, and may do so between a client's statement and our question.
  Treating that as a read would have cost a look-up for each backend, name and second. So we force a report twice a second,
  which keeps the server from making one, and then read `pg_ts_template`. While that count stands, nothing has been zeroed.
  The first choice, `pg_depend`, is read by every unprepared insert into a table with an identity column.
- A backend can load a definition in one transaction and act on it in the next, with no read. So each backend lists the
  names verified since its last read.
- A definition can be replaced after a transaction has used it. So the readings from its start and its end both count.
- The probe of sequences used to discard their values in the same breath, which lost those of a sequence that the stale
  catalog did not name. Now the next lease discards them.
- Checking after each DDL statement made a restore [many times slower](outside-suites.md#ddl-is-slow), so the names in plain
  DDL are not verified. A relation's version is taken from `pg_depend` and not from its own row, which `TRUNCATE` changes.

The periodic check, its ration, and the closing of backends that might have been spoiled are all gone.

## What review found

- A definition may be gone by the time that it is looked up, as after `BEGIN; SELECT helper(); DROP FUNCTION helper(); COMMIT`.
  Reading the catalog inside the client's transaction would show uncommitted definitions to all. So a transaction that both
  ran something and met DDL, its own or a change in what it reached, got every probe and cost its backend. That
  [was not enough](#definitions-that-come-and-go).
- Writes to a table with 3,000 partitions fell from 12,640 to 309 a second. Each partition's first write on each backend is a
  read of the catalog, and each look-up covered all 3,000. A parent's version now stands for its children's: it sums the
  triggers and checks that any child could have of its own, which are few.
- Most of the new tests asserted nothing. Their schema had an operator that made the same setting, so every statement was probed
  for it anyway.
- A domain's default was in neither the catalog's reading nor its versions.
- Printing a `BEGIN ATOMIC` body waits for the locks of its tables. With one of them locked and any DDL, each client that needed
  a new reading stalled for 2 s and was pinned, until the pool was used up. Treating the catalog as closed would have lost
  custom settings. So such a definition is marked unread, and only a transaction that reaches it reads the catalog again.
  A statement that could reach it, but does not, is still pinned until its client's next one. Reusing the last reading of it would
  miss a table renamed since.
- A role that may not read the catalog used to empty the node's reading, so other roles lost their functions' custom settings.
  Now only its own session goes without.

## When the catalog cannot be read

A session whose reading failed kept its backend as a pin, and ended if no pin was left. We had thought of locks that last for hours,
and of few clients. But a plain `DROP VIEW` holds such a lock too, and a half-dropped view fails to print with XX000. On a loaded machine
`TestDefinitionsComeAndGoUnderLoad` met four such failures in 25 ms, with three pins, and a healthy session ended with 53300. Only the first
option below was built; the others were judged on paper.

| Option | Outcome |
|---|---|
| **Try again for 100 ms; then take a pin; if none is left, go on trying for `backend-wait`** | Chosen. A short lock costs no pin, and a long one costs time |
| Close the backend and go on, as for a definition that has vanished | Loses a custom setting or a seed in silence, for as long as a migration lasts |
| Wait without taking a pin | Clients that only might reach the locked table would fill the pool |
| Read the stored parse trees, which needs no lock | Their format is private to each version, and other failures would still need a retry |

The test that reproduces it without a race, in `unread_test.go`, showed a second fault at once. A pinned client's next request released the backend
even if it only prepared a statement, since the catalog was completed only after one had run. Its setting was lost. Reading then showed that such a session
had skipped all its other probes, so `lastval()` could be stale. Now it takes all that can be found without the catalog.

## Cost

Two runs each, in turn, on a machine with other work:

| Load | Before | After |
|---|---|---|
| One client's selects a second | 5,221, 5,154 | 5,162, 4,942 |
| 256 clients' selects, limited by the database | 218,000, 206,000 | 172,000, 160,000 |
| 256 clients' transactions | 16,100, 20,600 | 19,700, 18,100 |

The lone client loses little, because it gets its answer while the question is still with the server.

## Definitions that come and go

Comparing two readings cannot find what was made and dropped between them. A function, view or trigger that was dropped from
elsewhere just after its use, or rolled back beside a temporary table, left its state to the next client. Writing the tests
found three leaks that needed no race at all: a temporary view; a default, check, policy, rule or trigger's `WHEN` that calls
`set_config` itself; and `VALIDATE CONSTRAINT`.

| Option | Outcome |
|---|---|
| Count deleted catalog rows in the statistics | Other backends report them up to a second late. Not built |
| Watch transaction IDs or OIDs | Every write takes an ID, and `CREATE OR REPLACE` takes no OID. Not built |
| Close every backend that has read the catalog | Its successor is cold, so it reads the catalog too. Not built |
| Probe for everything and reset whenever it has | 2 to 3 ms more for each first touch. Not built |
| Do that only if the backend has also heard of DDL (`90f5e1f`) | Temporary tables are DDL. With them in 5% of transactions, the rate fell from 10,600 to 6,900 |
| **And only if it has loaded a function, trigger or the like since the catalog was last compared whole** | Chosen |

No function returns a backend's count of invalidations, but two caches give them away. `relfilenumbermap.c` drops its negative
entries on any relation's, and `catcache.c` drops all its lists on any of its rows'. So `pg_filenode_relation` of a file that
does not exist, and `to_regproc` of a name that does not, scan an index only after DDL. Versions 15 and 18 agree, and the
tests of `vanished.txt` depend on it. Operators, casts, domains and event triggers have no such sign that we use, so reading
one casts doubt by itself.

The same sign made first touches cheap: a table that is opened with no DDL since its name was verified needs no look-up.
That does not hold for functions. A commit is visible before its invalidations are sent, and only a relation's lock bridges
that gap. The gap leaves one case open on paper: a function that nobody has read is used, and dropped by a process that then
stalls there for as long as the proxy's check takes.

### The caller's custom setting

It can be read back only by name. So a name that is new to the node is looked up before it runs, the client's own DDL is read
as it passes, and a session in doubt looks for every name that any definition has. For a name in none of those, the choice
was to lose it, pin the client, or end its session. A routine deployment gives every transaction under way the same signs, so
the last two would hit thousands of innocent clients for each one that they helped. The setting is lost, and reads as unset.

Two things would have harmed the innocent, who are nearly all of those in doubt. Reading a name finds a role's default too,
which would have become the client's own. And reading back turns `5000` into `5s`. Either would have split their batches from
other clients'. So a custom setting counts only if resetting it changes it, and a mere change of spelling is undone.

### Cost

PostgreSQL 18 on four cores, pgbench, a new node for each run, in turn. The machine was overloaded about seven times over, so
runs differ widely, and only the large ratios mean much. Before is `fafa356`.

| Load, transactions a second | Before | After |
|---|---|---|
| Selects | 22,451, 8,919 | 21,854, 9,986 |
| Inserts into 3,000 cold partitions, through their parent | 1,857, 1,099 | 4,007, 2,324 |
| The same by their own names | 1,051, 789 | 1,951, 1,098 |
| Through the parent, while another client makes up to 100 temporary tables a second | 1,014, 834 | 510, 429 |
| Each makes a temporary table, for 4 s | 574, 432 | 537, 337 |
| The same for 15 s | 417, 448 | 317, 475 |
| The same with a serial key, for 4 s | 399, 274 | 296, 196 |
| Make, fill, read and drop one in four transactions, for 15 s | 273, 235 | 269, 214 |
| Selects, and 5% that make one | 6,909, 4,278 | 6,619, 4,134 |
| The same with a serial key | 4,664, 3,640 | 4,212, 2,265 |
| `pg_restore --jobs 4` of 400 tables, in seconds | 29, 27, 20, 20 | 26, 35, 17, 18 |

A temporary table with a default or a key pays for the doubt each time, and so does a first touch of such a table while
others make temporary ones. A restore gained nothing that shows: each of its statements still waits for two or three probes.
