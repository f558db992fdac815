# Knowing that the catalog is still true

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
  runs something and meets DDL, its own or a change in what it reached, gets every probe and costs its backend.
- Writes to a table with 3,000 partitions fell from 12,640 to 309 a second. Each partition's first write on each backend is a
  read of the catalog, and each look-up covered all 3,000. A parent's version now stands for its children's: it sums the
  triggers and checks that any child could have of its own, which are few.
- Most of the new tests asserted nothing. Their schema had an operator that made the same setting, so every statement was probed
  for it anyway.
- A domain's default was in neither the catalog's reading nor its versions.

## Cost

Two runs each, in turn, on a machine with other work:

| Load | Before | After |
|---|---|---|
| One client's selects a second | 5,221, 5,154 | 5,162, 4,942 |
| 256 clients' selects, limited by the database | 218,000, 206,000 | 172,000, 160,000 |
| 256 clients' transactions | 16,100, 20,600 | 19,700, 18,100 |

The lone client loses little, because it gets its answer while the question is still with the server.
