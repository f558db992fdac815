# Projections that a backend has read for another client

**Problem.** PostGIS keeps each row of `spatial_ref_sys` from its first use until the backend closes. After a correction a direct client gets the new row at its own first use.
Through a node it could get, and store, the one that its backend had read for another client, for up to ten seconds. Nothing shows which rows a backend has, or which a statement needs.

| Option | Verdict |
|---|---|
| Pin each client that projects | Exact, but every `geography` query would need a pin. Kept only where the node cannot read the table |
| Compare the table's version ahead of each such statement | Judged on paper. A statement that waits for a migration's lock takes its snapshot afterwards, and directly gets the new row |
| Read the version on the client's own backend | Judged on paper. It sees just what the statement does, and needs no rule for other owners. But no two statements could share a scan |
| Compare it behind the statement, and ahead of the commit | **Chosen.** Sessions that ask at the same time share one scan. A difference is 40001, and the backend is closed |

A simple Query that writes goes in the extended protocol for this, so that its commit has a message of its own. A text that writes and commits with no place between,
such as several statements, a `CALL` or a deferred trigger that projects, gets a backend that has projected for no other client, or 40001 if it comes too late for that. A read is vetted after it has given up its backend.

Reading the code showed two more ways, which the case now plays. A transaction that corrects a row and then projects met the other client's row. And one that rolled its correction back left that in the backend, under an unchanged version.
A backend on which a transaction both writes the table and projects is now closed.

## The price

Only statements that may project pay, and only on a backend that another client has projected on. `pgbench` with `ST_Distance` on `geography`, 40 clients on 6 backends, PostgreSQL 15,
four cores of a machine with a load of 150 to 190. One run of 3 s each, in transactions a second; none failed.

| | Before | First form | With a faster scan, and reads vetted after their lease |
|---|---|---|---|
| A read | 1,437 | 66 | 1,197 |
| An insert in a block | 830 | 106 | 192 |

The scan took 3.3 ms while it hashed all 8,500 rows, and takes 1.0 now that it only counts those that were stored with SRID 4326. A write holds its backend for up to two scans, which six backends cannot hide.

A table with row security, another owner, or a role that may not read it has no exact version, and its counts of changed rows come ten seconds late. So such a client is now an owner,
which replaces the [rule by the time of its first projection](settings-at-a-login.md#projections-that-the-node-cannot-read).
