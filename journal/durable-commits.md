# Every commit is durable

**Problem.** The first promise has no exception, but only merged rows and lone inserts kept it. A commit can come from a Sync, a
`COMMIT`, the end of a simple Query, a procedure, or DDL that commits by itself. The level can be lowered by the server, the role, the
client, a function, or a reload between any two messages. And a read must not wait for a standby that is away.

| Option | Why not, or why |
|---|---|
| Log backends in with `synchronous_commit=on` | `SET` and `SET LOCAL` override it, it lowers a server's `remote_apply`, and `SHOW` would lie |
| A second, durable commit after each request that may write | Covers all, but doubles the waits for the disk at the default level, and reads hang without the standby |
| Send each Query in the extended protocol, or add a statement to its text | The first is not possible for several statements, and changes `statement_timestamp()` and `pg_cursors`. The second changes `current_query()` and the logs |
| `SET CONSTRAINTS ALL IMMEDIATE` ahead of the commit, so that no trigger runs later | Changes when the checks of a trigger's own writes run |
| Ask the backend afterwards whether it wrote | Its counters are by table, and are zeroed at any idle moment. Only 18 counts a backend's log |
| Compare log positions | Exact for the disk. A standby's position needs `pg_read_all_stats` |
| Trust the hint on what writes and what lowers the level | Our first design. Each tester found another gap, on both sides: lost rows, and reads that hung |
| **Raise the level where a statement fits in. Otherwise assume the worst, until the server shows that no barrier is needed** | Chosen |

Before a Sync that commits, and before a `COMMIT` that comes first in its message, a statement sets the level for the transaction, and says
whether that has an ID. All else leaves a doubt, and replies are held until one of these ends it:

| Doubt | The server ends it if |
|---|---|
| The session's level was low | The level is high, and `pg_conf_load_time()` is what it was before the request |
| That, or code may have lowered the level | Without a synchronous standby: the log is flushed to its end. With one: no transaction has committed since the request began |
| A deferred trigger may have lowered it after the raise | The database has no such trigger, and the backend no held cursor |
| An insert may have skipped a row | Never |
| Code that cannot be read may have skipped one | There is no synchronous standby, and the log is flushed to its end |

A commit that waits for a standby counts as in progress. So while the standby is away, a server at the default level commits next to
nothing, and a statement that wrote nothing passes. We had thought that this could not be told, since we looked only for a backend's own writes.

The hint only says which doubts there are. If the raise finds no ID and no table locked for writing, there is [no skip](bugs/skip-went-unseen.md) whatever the hint says.
Before any success that rests on it, the hint is compared with the server's definitions: by the scrub's test, or else by a look-up.
A `COMMIT` whose request goes on is [sealed](bugs/commit-that-goes-on.md) instead.

A doubt that remains costs a *barrier*: a durable commit that changes nothing. A commit waits only if its transaction has an ID and has
written to the log. The barrier emits a logical message in a subtransaction that
it rolls back, so no decoder sees it and no catalog grows. It runs on the client's own backend, which proves that the server has not crashed
in between. If that backend is already in its next transaction, another runs it, and checks that the first still exists. If there is no other,
the questions are asked inside the client's transaction.

**Costs,** counted, and timed only where a figure is given:

- One more statement in each transaction, without a round trip.
- A write, and any simple Query, is answered only after the scrub behind it. Where none follows, as for a pinned client, it costs a look-up in the catalog:
  on a busy machine, the median of a pinned client's simple `SELECT` went from 0.1 to 4.2 ms, and of its insert from 0.5 to 5.2 ms.
- Two more round trips for a simple Query that may write, a `CALL`, a `DO` or DDL. One for a simple Query that calls a user's function.
- One more commit after an insert that stored nothing, or a `DO NOTHING` whose outcome no tag shows, as in a trigger or a Query of several statements.
- On a busy server, one more commit after a simple Query that runs unreadable code or names either setting.
- `off`, `local` and `remote_write` no longer make a commit faster.

**Left.** See [hint-decided-what-was-durable](bugs/hint-decided-what-was-durable.md).
