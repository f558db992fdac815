# What the node imitates, and what it leaves to a backend

**Problem.** A client's prepared statements are parsed again on other backends, its calls of `lastval()` are rewritten, and it shares a listener.
Each is an imitation, and ten open bugs were places where it showed. The plan was to keep only the forms that thousands of clients send,
to pin the client for the rest, and to delete what imitated them.

**That plan mostly failed, on paper.** A pin is exact only if it comes *before* the state leaves its backend, and the forms that go wrong show later:

| Pin for | Why not |
|---|---|
| A named statement with an enum literal | Job queues such as River write `state = 'available'` into each of their cached statements, so no worker would share a backend. And the server itself fails the statement after the next `ANALYZE`. It is a stated limit |
| A `PREPARE` that is more than plain | The trouble is in the query that later executes it, so every `PREPARE` would have to pin. Pools send a row of them at each login; those clients share today, and would meet the cap on pins |
| A call of `lastval()` in more than a bare `SELECT` | The draw came earlier, mostly in a flush. `INSERT INTO child VALUES (lastval())` works today, and would fail at its first use |
| A `LISTEN` in a transaction | A client that already listens must then be [moved the other way](bugs/channel-handover-counted-on-its-mark.md), which needs the same mark |

We also weighed sending a Query of several statements one by one, so that each could be prepared for just in time. That loses the syntax check of the whole text,
the implicit block, error positions and `current_query()`: more imitation, not less.

So the imitation stays. What gave a wrong value now gives the right one or an error:

| Bug | Now |
|---|---|
| `ALTER TABLE ..; EXECUTE` missed a changed result | The statement is tried ahead of the query, where a failure does no harm, and the server sees the change. Only if that fails does its `PREPARE` go into the text |
| A statement whose table was gone failed a pipeline that lists statements | A block tries it first. That also protects a client that is about to own its backend, and is lent all its statements |
| A literal kept its time zone after DDL | It is read anew once a definition behind its statement has been read again. `ANALYZE` is not followed |
| `lastval()` gave an earlier ID behind code that made, used and dropped a sequence | The proof shows that the code has DDL, and the call gets no value of the session's |
| `lastval()` for 50,000 rows took 100 times as long as directly | See below |

## `lastval()` for many rows

Each call must know whether its own statement has drawn. The exact test copies the lock table. The earlier shortcut named the sequences from the catalog and confirmed
that inside the transaction, which failed for partitions, triggers and `REPEATABLE READ`. Now the proof names them, verified just ahead of the statement, on another backend if
need be. DDL may still commit while the statement waits for its lock, so the exact test runs at the first two calls. A subquery runs once, and the first call is the one whose
`clock_timestamp()` is not later than that of a subquery. What remains is DDL that commits in that moment and draws only at a later row; the call then keeps the client's earlier ID.

## Still open

| Bug | What was weighed |
|---|---|
| `lastval()` fails with 55000 beside a `setval`, behind DDL with an insert, or ahead of `DISCARD SEQUENCES` in one query | The server shows a draw only by a read of the sequence's page, which `setval` makes too and a `DROP` hides. A temporary sequence would be exact, but costs the backend at each use |
| `pg_advisory_unlock_all()` succeeds after its right is revoked | asyncpg's pool sends it at each release, so asking the server would put a lease behind every merged insert. The client holds no lock, so the answer changes nothing |
| A statement whose table is gone is not listed, and one with parameters cannot be executed by the query that makes that table again | No backend takes a statement that does not parse, and a `PREPARE` would need the names of its types |
| A notification does not have the ID that its sender got at login | The listener's node cannot know who held a backend of another node |
