# What follows a refusal

## The problem

A server refuses for lack of room only at login. A node does so at any message: after `backend-wait`, at a cancel or timeout while the request waits, or when
a backend is lost ahead of it. Clients send a `SET`, a `BEGIN` or a Parse and go on without looking at the answer, so what they send next could run in the wrong schema or outside its transaction.

The node used to imitate a way out of each: it kept refused statements aside for psycopg, remembered across a failed transaction what that would have set,
and looked names up in order to judge a request that it had refused. It followed every request that passed through, in case that should be refused. Seven known cases were left.

## Options

| Option | Outcome |
|---|---|
| An ERROR for a lone insert, and FATAL for all else | Not built. A cancel or `statement_timeout` of a waiting `SELECT` would cost the connection, where a direct client keeps it. Older cases demand that the session outlive a cancel and 08001 |
| An ERROR unless more input has arrived | Not built. node-postgres queues the next query until the `SET` of a pool's connect hook is answered, and by its source sends it whatever the answer |
| **An ERROR for what a server could have failed too, and FATAL for all else** | Built |

Queries, writes and the ends of transactions can fail on a server, so clients allow for that. What drivers take for done, such as a `SET`, ends the session,
and the error says that nothing behind it has run. Anything else, such as a call that may take a lock, may fail only if nothing has been sent behind it.
A request is judged only once it has been refused, and with no look-up. The statements that were set aside are gone, and a failed transaction remembers one bit.

## What real drivers showed

- **Two errors for one request left psycopg 3.2 stuck,** neither working nor closed. The first version sent an ERROR at a named Parse, and FATAL at its Bind.
  Now all that has arrived of the request is read first. If the verdict still changes after the ERROR, the request ends as usual and the next one gets the FATAL.
- **FATAL did not save postgres.js 3,** though that was the expectation. Any error for the query that ends its login is an unhandled rejection, which ends the process.
  After a bare close it connects again. So that one query gets a close, and the application waits.
- **A pool's reset cannot be refused,** since asyncpg raises the error in place of the success of a stored row. It is answered, and the next request gets the FATAL.
  Running every `RESET ALL` without a backend would keep the session too, but only the server knows the defaults that it must report.
- **A cancel is no ordinary refusal.** The first version ended the session for a cancelled `SHOW` or `UNLISTEN`, which a test of random cancels met on a node with free backends.
  A client that cancels reads the answer, so only what it has sent behind can be at stake.
- **FATAL inside a transaction ended postgres.js 3's process,** since it writes its `ROLLBACK` to the closed socket. A model that checked this work saw that three times in three faults.
  So a refusal there fails the transaction, whose rollback undoes any `SET`, and only a `COMMIT` ends the session. For the same reason a named Parse or a savepoint
  ends a session only in psycopg's spelling: no other driver that was tried counts them ahead of the answer.

## Limits

A refused `SAVEPOINT` of psycopg ended its session. [It is deferred now](bugs/timeout-ended-a-session.md), and the other endings are an open bug.

## Checked

A fault campaign with its own checker, 120 clients on PostgreSQL 18: one run of 50 s with cut links and terminated backends, and one of 45 s with crashes and drains too.
Of 578,467 attempts it faulted only the two endings that are new: one FATAL refusal, and [resets at a Sync](endings.md).
