# Merging updates and deletes by key

Workers claim, renew and acknowledge their tasks with an `UPDATE` or `DELETE` of one row. Those passed through, and each paid for a commit.

## The design

Such a statement is planned as an upsert that inserts nothing (`plan/keyed.go`). It so gets the upsert's order of locks, stripes for hot keys,
own time and rules for triggers, with no second mechanism.

| Question | Chosen | Rejected |
|---|---|---|
| One statement for many clients? | One each, under one commit | `UPDATE .. FROM unnest(..)` applies only one of a row's changes |
| `SET n = 1 / $2` fails alone even if no row is found, since the planner computes it | A small query behind the statement computes such parts | In its `WHERE`, the test goes when the planner drops the scan, as it may for `id IS NULL` |
| What may `WHERE` test besides the key? | Columns as they are | `10 / n > 1` may fail on other rows, depending on the plan |
| Which values name a row? | Those of the column's type | As floats two `bigint` keys are equal, and as `char` so are `'a'` and `'a '` |
| A count of 0 | A skipped row: it waits until what it saw is durable | Answering at once could report a claim that a failover then undoes. The price is a barrier for a flush that changes nothing, and a wait while the standby is away |

**A wrong guess:** that the key's hash keeps two updates of one row from sharing a rounded or shared time. They can reach the row by two different keys, or by
two spellings under `citext`. Such a shape now has its own queue, and passes through if its key has several spellings.

`DELETE` under row security stays out, because the study does not read policies for deletes.

## Measured

PostgreSQL 18 on 3 cores, two nodes, 1% bad statements, one run each, with clean audits. The machine and its disk were busy with other work. Slow commits
flatter the ratio of rates, so trust the database's CPU more. The first two loads also ran [at full size on a quiet machine](merging-stored-code.md#measurements).

| Load | Clients | A second: merged, direct | Database CPU µs: merged, direct |
|---|---|---|---|
| `heartbeat`, even keys | 4,000 | 28,000, 4,700 | 64, 264 |
| `increment`, skewed keys | 4,000 | 20,100, 5,100 | 66, 334 |
| `workers`, seed 1, in tasks, against 32 connections | 2,000 | 907, 642 | 1,663, 2,381 |
| `application`, seed 1, with `--max-backends 24` | 2,000 | 7,200, 9,300 | 301, 213 |
| The same with the default budget | 2,000 | 3,400 | 869 |

Here the updates pass their target of 2.5 times; at full size `heartbeat` reached 3.1, and `increment` missed it with 2.0. The workers miss theirs of 3, and **the application is slower than direct**, against a target of 1.2.
With the default budget it opened 200 backends, each of which had to meet all 36 tables, and its batches had 5 rows. After 20 s the server's time still went largely to the
tables' checks, to planning the catalog's queries, and to some 120 sweeps a second. Fewer backends gave batches of 40. So the next step is to open no backend while the server's CPU is full.

Updates have only the guard for values, so 12 to 16% of their flushes rolled back. A guard for checks that read only assigned columns may remove most of that.

## Left out

- **Several rows in one `VALUES`, and several statements under one Sync,** pass through. Neither was built, though nothing shows that it cannot be exact. The first needs a row whose count
  and reply can exceed one, and a rule for row limits. The second also needs a session that reads a request of several statements, and replays them together.
- The benchmark and the fault campaign have no `DELETE`, since their audit finds each attempt by a stored token. `TestLostKeyedWriteIsNotSentAgain` covers a lost commit.
