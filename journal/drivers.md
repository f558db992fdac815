# Testing with real drivers, and how a session ends after 08007

## One protocol for every client program

Thirty-one set-ups in six languages need the same judgement: merged, own ID, own error, stored once. Writing it six times
would let the copies drift, and PHP has no threads to open several connections with. So each client program is one
connection that reads rows and prints replies, and one Go test starts as many as it needs. Even the Go drivers run as a
separate program, for the next reason.

A test that kills the node proves nothing if the driver's resend finds no listener: it fails, and the row is stored once
by luck. A balancer in front would test the balancer's way of closing. Multi-host connection strings do not exist in every
driver. Instead the test stops the client with SIGSTOP, kills the node, starts another on the same port and wakes the client,
whose socket still holds whatever the dead node's kernel sent. The table has no natural key, which would hide a resend.

That the tests can fail was checked with three changed builds:

| Change | Result |
|---|---|
| No `SO_LINGER` 0 | After the kill, lib/pq reported success and stored 2 rows, with and without TLS |
| 08007 sent as FATAL | lib/pq and Laravel reported success and stored 2 rows |
| `lastval()` off by one | Two PDO clients were given one ID |

`TestOrderlyCloseIsResent` keeps a control of that kind in the suite.

## How a session ends after an uncertain outcome

It must end, since the doubtful row could still commit after the client's next statement. Observing drivers beforehand had
shown that ERROR and ReadyForQuery is the only ending that nobody resends, and that a failed-transaction status makes pgx
drop the connection cleanly. The first version therefore sent ERROR 08007 and ReadyForQuery(E), waited a second, and met
any further request with FATAL 08003, "this statement was not run".

Nothing was resent, yet 25 of 168 cases failed:

- SQLAlchemy answers the failed status with ROLLBACK, and asyncpg's pool with a reset. Those met the FATAL, and that error
  replaced the 08007. SQLAlchemy told its application "this statement was not run" about a row that had committed.
- postgres.js 3, and once Sequelize, failed two further inserts instead of one.
- Six were the test's own fault. The psycopg 3 program set `autocommit` before each insert, which psycopg refuses in the
  failed status, so it never reconnected. It now sets it once for each connection. No assertion changed.

| Option | Outcome |
|---|---|
| The idle status | Not built. It spares the ROLLBACK, but asyncpg resets anyway, and pgx would keep a dead connection |
| Keep the session, after making sure that the doubtful backend has gone | Not built. It would spare the next failure too, but needs the database at the moment when it is unreachable |
| **Keep the failed status, answer ROLLBACK and resets, and meet anything else with a plain close** | 0 of 168 failed |

The price is that the next statement's error no longer says that it was not run. lib/pq and Laravel resend that one, which
is harmless. The text of 08007 is fixed, because Laravel goes by words such as "reset by peer" anywhere in an error.

Nothing that a dead node can arrange stops Laravel, so the suite asserts its two rows, which keeps the documented limit
true, and tests the connection class that the docs offer as a remedy.

Under load (`TestCrowd`: 62 clients, 12,400 rows, 12 backends) one run had 74 cut links, 258 replies of 08007, 109 other
connection errors and 603 check violations, and a clean audit.
