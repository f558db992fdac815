# Every commit is durable

**Problem.** The first promise has no exception. A commit can come from a Sync, a `COMMIT`, the end of a simple Query, a procedure, or DDL
that commits by itself. The level can be lowered by the server, the role, the client, a function, or a reload between any two messages.
An insert that skips its row vouches for another commit, which may not have waited. And a read should not wait for a standby that is away.

## What we tried

| Option | Why not, or why |
|---|---|
| A second, durable commit after each request that may write | Covers all, but doubles the waits for the disk at the default level, and reads hang without the standby |
| Send each Query in the extended protocol, or add a statement to its text | The first is not possible for several statements, and changes `statement_timestamp()` and `pg_cursors`. The second changes `current_query()` and the logs |
| `SET CONSTRAINTS ALL IMMEDIATE` ahead of the commit, so that no trigger runs later | Changes when the checks of a trigger's own writes run |
| Ask the backend afterwards whether it wrote | Its counters are by table, and are zeroed at any idle moment. Only 18 counts a backend's log |
| Compare log positions | Exact for the disk. A standby's position needs `pg_read_all_stats` |
| Trust a list of what writes and what lowers the level | The first design. Each tester found another gap, on both sides: lost rows, and reads that hung |
| Raise the level by a statement ahead of each commit, which also reads the lock table; seal a commit that goes on by a held cursor; else a barrier on the client's backend or a second one of its login | The second design: 647 lines, nine deeds and five doubts. The hidden statement could be cancelled, time out or lack a right, and the second backend could be lacking. It had 17 open bugs, two of them losses |
| **Log in with a durable level. What is not proved to keep it waits for one barrier on the node's own connection** | Chosen |
| The same, but read the level behind each transaction in place of fixing it at login | `SHOW` would be exact. But on a server whose level is low every write would hang on the node's one connection and its rights. Not built |

## The level at login

A startup parameter outranks the role, the database, a reload and `RESET ALL`. We had once rejected it, since it lowers a server's `remote_apply`
and a backend cannot see the default that it overrides. The role's and the database's default are in the catalog, which a login reads anyway.
The server's is read by the node's own backend, which logs in without the parameter, at each health check. A wrong guess costs a second login.
If the own role has a default that hides the server's, each backend first logs in without the parameter.

After a reload to or from `remote_apply`, each old backend serves one more lease and is closed.

The plan was to send a client's own `SET synchronous_commit = off` as `on`. We leave it: that needs no rewriting, `SHOW` gives what the client set,
and such a client simply is not proved. Its reads still need no barrier once the check has confirmed that they store nothing. The price of the design is that `SHOW` gives `on` where a *default* is lower.

`client_min_messages = error` hides the warning of a cancelled wait, so with a standby it counts as a low level. If a reload sets it, the node knows within half a second.

## The barrier

A commit waits only if its transaction has an ID and has written to the log. The barrier emits a logical message in a subtransaction that
it rolls back, so no decoder sees it and no catalog grows. Callers join the next round, so one commit serves all who came during the last.

Its word counts only if the server has not crashed since the client's commit. We first meant to demand a connection older than the commit's *reply*.
That is not enough: a reply may lie unread in a socket across a restart. So it must be older than the request, or show the same end of recovery
(`pg_last_wal_replay_lsn()`) in the same generation. That needs no standing connection and no look for the client's process.
A primary that has been made read-only gets no backend from the pool, so there a round logs in by itself.

A shared look comes first, on a look-up backend, since the barrier's own may be stuck behind a standby:

| Server | No barrier if |
|---|---|
| No synchronous standby | The log is flushed to its end |
| One is named | No transaction has committed since a snapshot taken before the request, and no row may have been skipped |

A commit that waits for a standby counts as in progress, so while that is away next to nothing commits. The whole snapshot is used, not only its `xmax`.
Then it may be taken at any time before the commit and on any backend, and it covers `COMMIT PREPARED`. Each health check takes one, for doubts that
arise late; work that is known to need one takes its own.

Barriers for each commit, counted over 3 s of prepared pgbench on PostgreSQL 18. The machine was too busy for rates to mean much.

| Transaction | 1 client | 32 clients |
|---|---|---|
| An insert, at the default level | 0 of 4,026 | 9 of 14,126 |
| The same, from clients that log in with `off` | 2,372 of 2,372 | 1,759 of 11,549 |
| An insert that skips, and one that stores | 5 of 2,745, since the look finds the log flushed | 1,162 of 7,189 |
| A read, with `off` | 0 of 27,054 | 0 of 67,100 |

## Reads that still wait

Code that cannot be read may hold a `DO NOTHING`. Once it has committed, nothing tells that from a read: no ID, no log, and the same index scan.
The promise and the wish that reads never wait conflict here, and the promise wins. Before the commit, the transaction's locks do tell. So while the standby is
away, the node looks at them from its own connection, where the commit is a message of its own. A lone `SELECT` is sent in the extended protocol for that,
which moves its `statement_timestamp()`. A Query of several statements has no such place, and waits, unless [its `COMMIT` can go by itself](bugs/reads-still-wait-for-an-absent-standby.md). Putting `BEGIN` into its text would keep that time, but change `current_query()`.

An `UPDATE` that finds no row waited too, if its table had a trigger with `DO NOTHING`. Counting the locked tables would miss a trigger that skips a row of its own table.
But a row's trigger fires only after that row is written or locked, unless it is `BEFORE INSERT` or `INSTEAD OF`, or the table is foreign. Then the transaction has an ID. So the proof
keeps such skips apart, and they are spared if nothing has committed, the client's own transaction included. A statement's trigger does run with no row, and still waits.

We also weighed sparing such code if nothing has committed since the last *barrier*, which is sound even for a skip. But a standby that fails under load always
leaves later commits, so it would help only an idle server.

A `replication=database` connection may be the standby itself, so no read there may wait. With a standby named, its reads run inside a transaction, and the
connection is asked whether it wrote. A Query that has its own `COMMIT` is proved afterwards, on another backend. We did not use the proof for all reads:
it needs a backend, and all may be waiting for this very standby.

## Two gaps that a model found afterwards

- The barrier committed at the node's own level. So a client at `remote_apply` got success for a skipped row, or after a cancelled wait, while the standby had stopped replaying.
  Such clients now have rounds of their own, at that level. Those take turns with the others for the one backend, since a second would come out of every node's budget.
  Most code that names the setting lowers it, and must not wait for replay, so [the proof reads the value](bugs/strict-level-was-sought-in-the-text.md).
- A procedure that committed at a low level and then failed had no tag to show that, and took no barrier. Its error now counts. It vouches for no skipped row, so it does not wait for an absent standby unless something has committed.
