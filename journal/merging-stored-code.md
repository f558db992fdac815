# Merging writes that run triggers and functions

## The problem

One trigger, or one default of the user's own, ended the gain for a table. So did `SELECT append_event(..)`, and a subquery in `VALUES`.
Trials on a bare server had shown that a shared commit, with a statement for each client, cuts its CPU to about a third for all of these.
They had also shown how it answers wrongly: one `now()` and one transaction ID, equal notifications sent once, `SET LOCAL` and try-locks
that reach the next client, deferred checks that see later rows. [docs/functions.md](../docs/functions.md) has the rules.

## One analyser

Package `plain` already followed a statement through every function, trigger, default and domain, to prove what it leaves in a session.
Merging needs a stricter answer to the same walk. So the walk can also gather a `Work`: each built-in function called, each table and
how it is used, and traits of the syntax. The planner judges those with the whitelist that it already had for defaults. The reader of
one-expression `IMMUTABLE` bodies in `merge/catalog` is gone.

| Choice | Other option | Why |
|---|---|---|
| A `Work` for each function | One for the statement | The planner gives the table's own `DEFAULT now()` a time for each row, and vets only the defaults that a row uses. One verdict could not tell those from a `now()` in a body |
| Bodies are scanned again for a `Work` | Gather all for sessions too | Sessions pay nothing, and their verdicts stay as they were. A trigger's scan also knows `TG_OP`: the usual notifying function names `OLD` in a branch, which would be NULL for an insert |
| A fresh prover for each study | The sessions' | No lock or version is shared between the two |

## The check at the end of a flush

`CREATE OR REPLACE FUNCTION` takes no table's lock, and an open transaction picks it up at its next lock. The proof's own query of versions
takes about 0.35 ms, a third of a small flush. So the check reads only `oid` and `xmin` of the catalog rows that have a name or OID that was
reached, which covers new namesakes. Reached tables join the relations of the statement's stamp.

A rollback does not undo all that a replaced function did: a session's advisory lock stays. A backend that has run code since its check last
passed is therefore checked before it goes idle, and closed if that fails. Its plans are dropped when its settings change, when it first meets
a new version of a table with code, and between rows of different zones if a body has a string that could be a local time.

## lastval()

After an audit trigger, `lastval()` is the audit table's ID, but only if that branch ran. `currval` fails if the backend has never drawn.

| Option | Verdict |
|---|---|
| Know the draws from the text | Audit triggers branch |
| A `DO` block that catches the error, as sessions use | Compiled for each row, with a subtransaction for each sequence. Not built |
| Draw once ahead, and compare `currval` | Wastes an ID for each flush, and needs a right that callers of a `SECURITY DEFINER` function lack. Not built |
| **`pg_stat_get_xact_blocks_fetched` of the sequence** | Rises with each draw, never fails and needs no right. It misses cached values, so `CACHE` above 1 passes through |

With several sequences, their [order is proved](bugs/tie-of-sequences-was-guessed.md), or the statement passes through.

## Notifications

Nothing shows a transaction's pending notifications, so equal ones cannot be caught before the commit. The proof follows a payload through variables,
`||` and JSON objects to the key that it holds. Two tables can have equal keys, and an insert and an update can have one row's, so such a flush has one shape.

## Measurements

Commit d8337d8 on a quiet 32-core machine: PostgreSQL 18 on 8 cores, 3 nodes, 1% bad statements. Each line is **one** run of
`carpoolbench run --form F --clients 4000 --no-bulk --direct 64 --step 2s --warm-up 3s --duration 3s`. Direct has 64 connections; no other count was tried.
Every audit was clean. The target was 2.5 times direct. The last two forms are [updates by key](updates-by-key.md).

| Form | Direct, /s | Merged, /s | Ratio | Server µs, direct | Merged | Server busy | p99, ms | Flushes aborted |
|---|---|---|---|---|---|---|---|---|
| `uuid7`: a default | 23,960 | 126,659 | 5.3 | 255 | 51 | 81% | 63 | 0% |
| `computed`: a trigger that computes | 22,443 | 66,947 | 3.0 | 272 | 93 | 77% | 104 | 0% |
| `looked-up` | 24,188 | 64,435 | 2.7 | 261 | 97 | 78% | 117 | 0% |
| `notifying` | 2,004 | 22,490 | 11.2 | 698 | 324 | 91% | 333 | 45% |
| `audited` | 19,586 | 47,561 | **2.4, missed** | 318 | 129 | 77% | 147 | 0% |
| `appended`: a call | 24,670 | 54,966 | **2.2, missed** | 246 | 117 | 80% | 289 | 17% |
| `tallied`: a counter | 15,980 | 30,599 | **1.9, missed** | 366 | 105 | 40% | 818 | 0.3% |
| `heartbeat` | 29,016 | 91,071 | 3.1 | 230 | 82 | 93% | 106 | 17% |
| `increment` | 17,110 | 34,924 | **2.0, missed** | 335 | 82 | 36% | 375 | 9% |

Counters leave the server mostly idle, so more than four lines are the next thing to try. Calls have no guards, so each bad one aborts a flush.
Nobody knows yet why so many notifying flushes abort. `touched` was not timed.

Single changes, from one or two short runs each on a shared machine (3 cores for the server, 2,000 clients, 24 direct connections):

| Change | Form | Times direct, before | After |
|---|---|---|---|
| Guards ahead of a batch of own statements | `audited` | 2.2 and 2.8, with 16% aborted | 4.0, with 0.2% |
| Four lines of flushes by key | `tallied` | 1.1 | 2.7 |
| No `lock_timeout` at the commit, where notifiers queue for one lock | `notifying` | 0.2 | 5.6 |
| At most three flushes at once | `notifying` | 5.6 | 7.0 |
| Guards however far the server is | `notifying` | 43% aborted | 45% (above): not the cause. Its gain on a far server is unmeasured |

## Wrong guesses

- `pg_typeof` went onto the common whitelist for bodies' sake. In a client's statement it shows `search_path`, and an existing case caught that at once.
- Refusing `now()` in bodies seemed enough. But a trigger sees the row's own time in `NEW`, and rows of a batch are a microsecond apart. A history
  keyed by that time in milliseconds kept 13 of 30 rows. A function that sees a time may now have no conflict clause or conditional update.
- Counters were first put in one line of flushes, since their keys are hidden. That used one core: 10,900 rows/s against 9,900 direct (3 cores, 2,000
  clients, 1% bad). But the key is nearly always a column of `NEW`, which the node has. Four lines by that key gave 24,800.
- A lookup's witnesses were first put in its `WHERE`. The planner drops them with the scan: under `LIMIT 0`, or with no partition for the key. They now have a statement of their own.
- Offering every `SELECT f(..)` to the engine would cost each read a study, and list it as a write. A session offers one only if its own proof says that it writes.

## What a shared transaction would change

Each line has a test in test/merging. Those in quotes are cases in its testdata.

| If merged carelessly | Test |
|---|---|
| Triggers see one `now()` or transaction ID | "every spelling of the transaction's time and ID" |
| A history that is keyed by the time loses rows | "what a written table hides", "a key or a condition that is made of the row's time" |
| Equal notifications are heard once | `TestEveryRowsNotificationIsHeard` |
| Every row wins a try-lock; `SET LOCAL` or an `ON COMMIT DROP` table reaches the next client | "what a transaction keeps until its end" |
| An `ON COMMIT DELETE ROWS` table has others' rows | "a temporary table that is emptied at the commit" |
| A deferred check passes +5 with -5 | "a deferred balance" |
| A batch that is sent again repeats notices, locks and draws | "each client gets its own notices, once", "what a transaction keeps until its end", `TestCountersAndDrawsOfTwoNodesAddUp` |
| A transaction that locks in the other order gets 40P01 | `TestTransactionThatLocksCountersInAnotherOrderGoesOn` |
| `NOT EXISTS` lets doubles in | "reads that are not by a key, or are of what is written" |
| A row that one client has read is missing for another | `TestLookupSharesNoCommitWithAWriteOfItsTable` |
| A quick row waits for a slow one | `TestSlowTriggerPassesThrough` |
| An update gets 40001 | "at REPEATABLE READ" |
| A statement's trigger fires once for several clients | "a statement's trigger sees only its own row" |

## What stays out

| Kind | Why |
|---|---|
| `EXCEPTION` clauses | `WHEN OTHERS` would swallow the flush's own short `lock_timeout`, and commit another result |
| Variables of the database's own types | A backend keeps what the name stood for until it closes. Sessions track that; flush backends do not yet |
| Constant payloads, and `NOTIFY` | Twenty rows would wake a listener once |
| A named function that reads the time and upserts, such as graphile-worker's `add_job` | The proof cannot tell that the key is not made of the time |
| `BEGIN ATOMIC` bodies that write | Their parsed form is not yet searched for the difference between a target and a read |
| A `WITH` that writes, joins, and subqueries outside the inserted row | Not built |

[Later work](triggers-over-arrays.md) found why notifying flushes aborted, and made most of these forms faster.
