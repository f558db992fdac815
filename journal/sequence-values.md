# Giving a client its own `currval()` on another backend

A backend keeps each sequence's last value, and which sequence it drew from last, in private memory (`sequence.c`). A client's
merged row draws on one backend, and its next statement runs on another.

## Can the server hold the value?

Only `nextval` and `setval` write that memory, and only `nextval` sets what `lastval()` reads. Both work on the shared page.
So a value can be planted only by moving the sequence, or a private copy of it. The first two rows were tried on PostgreSQL 15.

| Option | Result |
|---|---|
| `setval`, then roll back | The rollback does not undo it. After planting 7 in a sequence at 1,000, another session drew 8 |
| `ALTER SEQUENCE .. RESTART WITH v`, `nextval`, then roll back | Plants both values in 0.6 ms, and leaves the sequence at 1,000. But a role with only `USAGE` gets 42501. It waits for every open transaction that has drawn, and all other draws wait behind it: a bystander got 55P03. It is also DDL, for event triggers and audit logs |
| A temporary sequence | Serves `lastval()` only, and is DDL for each transaction |
| A function of ours ahead of `pg_catalog` | Defaults, views and `BEGIN ATOMIC` bodies call the built-in one by OID. It would also change `search_path` |
| Keep the client on the backend where it drew | Exact, but it must be decided at the draw, before anyone knows that stored code will ask. Every client that inserts would hold a backend for life and never merge. Limited to databases with such code, it would still refuse most of their clients, though the usual trigger reads a draw of its own transaction and works today |

So the session keeps the values, and calls in the client's own text are rewritten. Stored code gets 55000 for an earlier transaction's draw.

A model that had not written this tried the two nearest options again, on 15 and 18, beside 16 clients that inserted through a node:

- `ALTER SEQUENCE` succeeded in 120 of 120 tries on 18 if it could wait 100 ms for its lock, and in 49 of 138 if it could wait 1 ms. With one open transaction that
  had drawn, none of 27 succeeded, and the inserts fell from 1,900 to 300 a second. An error that shows in the first test would become one that comes and goes, and stalls others.
- A temporary sequence does serve a function's `lastval()`, but only until it is dropped, and not in a read-only transaction. Its backend could then serve no
  client without temporary objects. It does nothing for `currval()`.

### Keeping the backend, built

The last option was then built in its narrowest form: [pin-at-the-draw.patch](pin-at-the-draw.patch). An autocommit insert passes through, and its client keeps the backend, only if
a default of another table, or a function that draws nothing itself, may read that sequence. It makes `wrong-currval-fails-in-triggers-defaults-and-chains` right.

100 clients then sent 20 inserts each through 24 backends of PostgreSQL 18, in a database that had a function `last_id()` over `lastval()`, which nobody called:

| Build | Clients that stored all their rows | Others | Commits |
|---|---|---|---|
| Without it | 100, in 0.5 s | | 434 for 2,000 rows |
| With it | 14 | 82 got 53300, and 4 no answer in 60 s | 280 for 280 rows |

So one unused function would limit a whole database to as many writers as there are pins. Nor is it exact: a function that is created after the draw, or that builds its SQL,
is not seen. Today's error comes at the first try, every time, and stores nothing wrong. It was not kept, and the case stays open.

With only spare pins, as [for process IDs](bugs/backend-pid-named-anothers-work.md), nobody would be refused. But an application would then pass its tests with a few clients, and fail under load (judged on paper).

### Planting on demand, built

[plant-on-demand.patch](plant-on-demand.patch) runs the `ALTER SEQUENCE` only ahead of a statement whose stored code is proved to call `currval` or `lastval`, in a transaction that has not drawn. It makes the case right.
Four clients then inserted a parent and a child, whose trigger calls `currval` if it is given no parent. Twelve bystanders inserted parents. Each cell is one run of 3 s on PostgreSQL 18, on a busy machine.

| The four | Today | With the patch | Bystanders' rows today | With the patch |
|---|---|---|---|---|
| Own the sequence | 55000 | 427 right, of 427 | 10,102 | 9,779 |
| Have all rights to it | 55000 | 55000 | 9,467 | 13,835 |
| Own it, beside one open transaction that has drawn | 55000 | 3 right, of 71 | 11,434 | **533** |
| The same, but give the parent, so that nothing calls `currval` | 1,829 right | 86 right | 10,408 | **513** |

So the error would come only under load, and an application that works today would slow twentyfold, with all others on its table. It was not kept.
Planting only once a login has met the error spares the last row, but not the third, and still fails first. Pinning such a login's clients has the limit of the section above.

No exact fix is left. The value must be in one backend's private memory, and only a change of the shared sequence or that lock puts it there. So each client that may ask needs a backend of its own.

## When may a rewritten call use the session's value?

Only while the backend has none. An expression cannot catch the error that shows this, so there must be another sign of a draw.

| Sign | Trouble |
|---|---|
| The sequence's lock, as before | A commit releases it, which gave old values. `pg_sequences`, `setval` and a failed `currval` take it, which gave 55000 |
| A block with an exception handler, ahead of the statement | Exact for the past, blind to the statement itself, and it takes the lock |
| The backend's count of reads of the sequence's page | It outlasts commits within a request, `currval` leaves it alone, and it needs no subquery. But it starts from what earlier leases have left |

The last two are used together. The block, called the survey, says which values the backend lacks and what their counts are. The
statement then compares the count at each call. For `lastval()` it compares a sum, once unless the statement may draw from sequences that the hint does not name. The sum
is over the sequences that the transaction has locked, or over all if the text may commit. Always taking all read 37,946 rows for six calls in a large catalog.
A backend whose first draw has yet to come has no cached values, so that draw always reads the page.

The server starts the counts again when it reports them, which it does only while idle outside a transaction. A survey that is a
transaction by itself therefore asks for that report, and expects zero. Without `track_counts`, PL/pgSQL or the rights, there is no survey,
and the session's value is used only where the hint shows no draw at all.

A wrong guess: that only draws and `setval` read the page. `SELECT last_value FROM s` does too, which made 55000 in an existing test.
Each such read returns one row, and the server counts those as well, so they are subtracted. `pg_sequences` returns none. It and `setval`
hide the value from later calls, unless [another survey](bugs/sequence-change-was-taken-for-a-draw.md) comes between.

## Cost

A statement with such a call takes two more round trips to the server, except for a bare `SELECT lastval()` that begins a lease. Inside a transaction
the survey locks those of the client's sequences that may have been drawn from, as a draw would. Not timed.
