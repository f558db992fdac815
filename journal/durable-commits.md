# Every commit is durable

**Problem.** The first promise has no exception, but only merged rows and lone inserts kept it. A commit can come from a Sync, a
`COMMIT`, the end of a simple Query, a procedure, or DDL that commits by itself. The level can be lowered by the server, the role, the
client, a function, or a reload between any two messages.

| Option | Why not, or why |
|---|---|
| Log backends in with `synchronous_commit=on` | `SET` and `SET LOCAL` override it, it lowers a server's `remote_apply`, and `SHOW` would lie |
| A second, durable commit after each write | Covers all, but doubles the waits for the disk at the default level, and a Query that only may write would pay too |
| Send each Query in the extended protocol, to fit a statement in before its commit | Not possible for several statements, and changes when rows and notices arrive |
| **Raise the level where a statement fits in, and ask afterwards where none does** | Chosen. At the default level no commit waits twice |

Before a Sync that commits, and before a `COMMIT` by itself, a statement sets the level for the transaction. Any other commit of a write
leaves a doubt, and replies are held. One query then asks for the session's level and for `pg_conf_load_time()`. If the level is high
enough, the backend has not read its configuration since the last such query, and no statement names the setting, the commit was durable.
Otherwise a *barrier* follows: a durable commit that changes nothing.

A commit waits only if its transaction has an ID and has written to the log. The barrier emits a logical message in a subtransaction that
it rolls back, so no decoder sees it and no catalog grows. It runs on the client's own backend, which proves that the server has not crashed
in between. If that backend is already in its next transaction, another runs it, and checks that the first still exists.

**Costs,** counted and not timed: one more statement to parse and run in each transaction, without a round trip; one more round trip for a simple Query
that may write; one more commit after a transaction with an insert that stored nothing or a call of a function that holds `DO NOTHING`, after
a statement that names either setting, and after a reload that a backend has not noticed in time. So that it does, the question also comes
ahead of a simple Query, at most once a second on each backend. `off`, `local` and `remote_write` no longer make a commit faster.

**What it rests on.** Whether a simple `SELECT` may write, and whether a function lowers the level, come from the hint. So a Query that calls a function is answered
only after the scrub's test, and gets a barrier if that fails. Two gaps remain, for a simple Query alone: a view or function replaced a moment
ago where no such test follows (the view called no function before, or the client leaves state), at a low level; and a function that
lowers the level itself, if the role may not read its definition. PostgreSQL has no way to ask whether
the last transaction wrote, and a barrier after each `SELECT` would make reads wait for the standby.
