# Trying it as a new user

The tests cover each part of adoption by itself. This run used them together, by the manual, on one machine: three nodes with one config file and no `node-id` or `peers`,
a PostgreSQL 18 primary with a standby, a second cluster, SCRAM everywhere, and Prometheus.

| Step | What it showed |
|---|---|
| `go install ..@latest`, with git pointed at a local clone | It built, and `--version`, the log and `SHOW VERSION` named the commit |
| `check` | It covered all three upstreams, and warned of a listed database that did not exist |
| A database, an alias, the second cluster, the standby and two unknown names | Each reached its server, or got the server's error. The standby refused an insert and `LISTEN` |
| `PAUSE billing`; then a crash of that cluster | Its insert waited and was stored. The other cluster's went on, and so did plain `/readyz` during the pause |
| Six cancel requests, each through another node than its query, two for each upstream | All cancelled |
| A lock with one waiter on its own node and one on another | `blocked_by` led through both nodes to the holder |
| 2,000 rounds on each node of an insert, a read and a transaction of three statements | A node's counts rose by exactly 2,000 merged inserts, 6,000 requests and 4,000 transactions |
| The dashboard's 19 queries, sent to Prometheus | Each gave series, and the rates matched the load. Grafana itself was not run |
| `UPGRADE` with a client connected; `PAUSE` with an open transaction | The client kept its setting. The pause took 5.1 s, and warned of one ended client |
| 48 rules of merging.md and functions.md, by `explain` | 47 held. `nextval` under a `CASE` does not merge, which the page now says |
| 11 statements that should or should not pin | All did as sessions.md says. Once, `SHOW PINS` still had a pin just after its `DEALLOCATE`; a second try did not show that |

## What was wrong

- **`SHOW POOLS` had two rows for the proxy's own login,** which nothing told apart. They are one now.
- **`advise` said that an insert with `timestamp with time zone '..'` passes through.** Of 27 kinds of write it agreed with `explain` on 22, and this was its one wrong verdict.
  Four were not judged, since the statistics had taken the types from literals, as in `concat($1, $2)`. A guessed type could give a wrong verdict, so those stay.

## Settings and files

Beside 0.2.0, after the same two statements, the new build had every flag of `serve`, `check` and `explain`, every series and its labels, and every column of the console in its old place.
Only the default of `node-id` differed, as the changelog says.

52 variants of a config file, a file of host rules and a password file were tried, as editors and operating systems write them. 41 gave the same result, and one had a key taken out on purpose.
The other ten were refused: empty files or values, lines that end in a lone CR, a Markdown fence, a no-break space, and spaces behind a password. None was misread.

A search for repeated runs of six lines found no copied logic outside the tests, only imports, tables and declarations.

Both were repeated with the settings for role maps, viewers and a second upstream, and a file of `backend-password-dir`. Of 59 variants, 38 gave the same result, one lacked a key on purpose, and 20 were refused with a message that names the cause.
None was misread. White space around a password is refused with a hint, and not trimmed, since it may be part of it. The repeated runs in `internal` were imports and tables. Some 200 pairs are in the scripts of `test/known`, which each stand alone.

## An upgrade from 0.3.1 under load

Three nodes of `66b5a6c3` each served GORM and 20 pgbench clients, and were upgraded as the manual says. One was then upgraded again. No client had an error, and the table had exactly the 23,976 rows that were confirmed.
`SHOW SLOW` only warned of the old process, and an older process's exemplars reached `/metrics`. This was one run, by a model that had read the code.

## From the README alone

A model that had read neither the code nor this journal went from the README to a program running through three nodes, in a clean clone, on three busy cores with PostgreSQL 18.6 and SCRAM. No speed was judged.
The program had GORM 1.31 and River 0.53, with 72 writers and a listener on each node. It counted each confirmed row, each error and each error in River's log.

| Step | What it showed |
|---|---|
| `make demo`, the README's commands, and getting started | All worked as written |
| The program through three nodes | No error. 9,489 users, orders and jobs were confirmed, stored and worked. `SHOW SHAPES` named GORM's default transaction as the reason why orders did not merge |
| The look-up function, host rules, TLS with channel binding, a Unix socket, a certificate, a mapped role, a viewer, passwords from a folder and a command | Each did as security.md says. A client outlasted a rotation and the end of all its role's backends |
| Three upstreams, `pg_basebackup` through a node, a switchover in `PAUSE ALL NODES`, a start beside a dead host, `USE` | Likewise. The switchover failed none of 4,088 inserts |
| An upgrade of three nodes from `66b5a6c3`, with TLS, under that load | No error, and exactly the 12,156 rows of each kind that were confirmed |
| The same, adding `upstream-fenced` with the `UPGRADE`, as the changelog told users of Patroni to | **92 errors,** since 0.3.1 cannot read the key and ends its clients. The counts were right |
| The same, adding it afterwards, and then going back to 0.3.1 | Only `FINISH UPGRADE` showed, as four lines of River's listeners, which connected again. 20,046 rows of each kind |

### What was wrong

| Fault | Now |
|---|---|
| The changelog's step for `upstream-fenced` ended every client | It has numbered steps, and new settings come last |
| With no Git tag, the binary was `(devel)` or a bare commit, and the packages 0.0.0 | One constant names the release. A test holds the changelog and the chart to it |
| `check --nodes 3` beside three running nodes gave each 7 backends, where they had 29. It took their backends for direct clients, and the changelog says to run it just then | It reads what the nodes show each other |
| `SHOW SLOW` listed a `CREATE TABLE` among the merged requests | A statement that is turned away does not count |
| `advise` gave a range with no warning when it could read none of the statements | It says so, from half of the work on |
| After an upgrade the older process logged that the new settings need a restart, and that it had ended transactions for `pause-timeout` | Neither was true, and both are gone |
| The manual's way to spread clients, `load_balance_hosts`, fails pgx's login | It says whose keyword that is |
| The example of host rules gave the console to a superuser, whom the example of a look-up keeps out | It names the proxy's role |
| No page showed a second node, TLS, a certificate, or how to take GORM and TypeORM out of their transactions | Each has an example, which was run |

These stay. While an older process runs, `SHOW SLOW` and `SHOW COSTS` warn that 0.3.1 lacks them. That process also keeps its idle backends for a while, so the new one's clients waited for theirs.
Not run: systemd, the image, Kubernetes, the RPM package, Arm, Grafana, Patroni and a managed database.

### Again, on the release's code

From a new clone of `9d196d71`, `make demo` ended with a clean audit. The commands of the README and of getting started ran as written, with a local server's address in place of the host.
Three nodes of `66b5a6c3` were upgraded under the same program by the changelog's steps: no error, and exactly the 11,040 rows of each kind that were confirmed.
A second run went on to `FINISH UPGRADE`, a new setting, and back to 0.3.1. Its 21,837 rows were right, and its only errors were the 57P01 of River's three listeners at `FINISH UPGRADE`.
0.3.1 itself still logs the false line about `pause-timeout` as it leaves. By this time the model had read parts of the code.
