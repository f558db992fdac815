# Rows that wait for a lock

## Problem

Fourteen known cases had one cause: the node imitated the server's lock queues. A waiting room gave blocked rows turns on a few backends, a ticket kept a
locked table's place, and rows were excused for time lost to others. Each kept a clock of its own, and locks were told apart by an error's context.
So valid rows got 57014 or 55P03, some for other clients' locks. PostgreSQL 19 checks foreign keys without SQL, which changed that context and added a case.
Each earlier fix had added a clock; a row held 13 durations.

## Options

| Option | Result |
|---|---|
| Go on patching | Three fixes had each caused a later case; see [children of a busy parent](bugs/children-of-a-busy-parent-timed-out.md) |
| Hand a blocked row to its session, and let it wait there for a backend | A trial made 12 of the 14 right. But once one long lock has all backends for a table, a row that met a *brief* lock there, or only another flush, waits out the long one. That breaks the promise that a lock costs only those who need it (`TestEachWaiterGetsItsTurn`). And after a lock of 50 ms, thousands of rows would each need a backend |
| One lane of backends for each blocker | On paper only. A lock timeout does not name the blocker, and lanes by key outnumber the backends |
| **The same, but a row that finds no backend is retried** | Chosen |

## The design

A row that gets a backend runs there once, as its client wrote it, and the server does the rest. A row that gets none within twice the time that it has been
blocked (50 ms to 8 s) goes to its table's queue of retries. That is an ordinary queue with one flight at a time, so however large the crowd, it takes one flush backend
and has no free row's company. There is no new owner of rows and no imitated error but one: `statement_timeout` ends the wait for a backend, and only right after the row was seen to be blocked again.

Three hints save work, and a wrong one changes no answer.

- When a flush names a blocked row, its batch mates with the same upsert key or the same parents move to the retries untried, so that the rest need not stand by.
- A table's flushes wait only 2 ms while it has blocked rows. Only a full wait or a failed retry renews that, or the short waits would keep themselves on.
- Retries first ask whether a parent table is locked, which draws no ID.

Time spent parked counts towards no timeout of the client's. That is what made the excuses needless.

## The limit

Twenty-four backends cannot hold 300 places in the server's queue. A row without a backend only waits, so its timeouts come late, and it is stored if its lock goes meanwhile.
Of 150 rows with a `lock_timeout` of 1 s behind a lock of 5 s, 64 got 55P03 and 86 were stored. Of 300 with a `statement_timeout` of 100 ms behind 300 parents that were locked for 200 ms, 285 were stored.
No row gets an error that it would not get directly, but for one: behind locks that follow each other without a gap, `statement_timeout` can end the wait for a backend. Nothing has run then.
Timing those rows out in the node is the imitation that was removed, since polls that fail do not show one unbroken wait.

## Studies

A study leased a flush backend and then waited for one of three slots, so 200 forms of a locked table held all flush backends. With the slot first, a login that can have no backend would keep it.
So each login has two slots of its own, taken before the backend, and the node's three come last. A study that meets a lock gives up, its rows count as blocked, and the login's other studies of that table take its word for 40 ms.
During the migration of the case, inserts into another table took 1 ms, as before it.

## What it costs

1,000 clients, two nodes and PostgreSQL 18 shared three cores of a busy machine. The builds took turns, for 5 or 6 s each.

| Load | Before | After |
|---|---|---|
| Counters with Zipf keys, thousand rows/s | 30, 34, 29 | 32, 37, 30 |
| The same, with the hottest rows locked for 200 ms in each 1.2 s | 27, 24; p99 398 and 354 ms | 24, 19; p99 390 and 295 ms |
| 15,000 plain rows/s, with the table locked for 60 ms each second: p99 in ms | 179, 96 | 211, 170 |

At least 98.6% of the rows merged in every run, of 99% that were good. So hot keys cost the same, and recovery from a lock is somewhat slower: a crowd comes back at its next retry, and goes with a statement for each row.
A row behind a locked parent table now costs at most four IDs in 4 s (`TestRowsBehindALockedParentTableWasteNothing`).
