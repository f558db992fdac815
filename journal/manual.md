# What left the manual

The manual had grown to 189 KB, mostly by a sentence for each fix. Many of those gave a branch of a mechanism, on which no reader could act.
A page now keeps a sentence if it says what a client sees, names a limit, or gives a remedy. A list of every difference from a direct connection is long, but it stayed, since it bounds the promises.

The rules below were true when they were cut. They are constants of the code, not promises, and the code has the present values.

## Backends

A new backend is slow at first. So a login adds only two at a time for flushes and two for sessions, and one more for every four that are at work.
The next follows when one has ended its first lease, or has taken 100 ms over that or its login.

While a login's backends keep coming back, it gets another only once its requests have lately waited for 20 ms in all. For statements that have two already, that is 20 ms for
each node, and at most 0.5 s. A request that has begun a login still takes a backend that comes back sooner.

If none of its statements has given a backend back for 0.1 s, they are waiting for a lock, their clients or long queries. Its backends then double with each round of logins, however slow those are.
So a crowd of such clients holds the others up for about 0.3 s.

The node finds the limit by trial: for a fifth of a second each, it allows a sixth fewer and a fifth more. If that finds no need for a limit, it tries again
more and more rarely, down to every 26 s, and a trial may then delay some statements by up to 60 ms. Nodes try together if their clocks agree within
about 50 ms; if not, they limit less. `pgcarpool_backends_busy_limit` shows the limit. To turn it off, set `busy-backends` to the budget.

A new backend is costly, so a node opens them one at a time while logins usually take half as long again as their quickest. Beyond its share of `busy-backends`
it then also pauses between them, the longer the slower they are, and for up to 10 s, unless its statements mostly wait for the network. For a second after flushes have [overloaded the server](../docs/scaling.md#when-the-primary-is-overloaded)
it opens none for a use that has one, and runs only its share of 32 brief transactions for each login, but at least two. Backends that have been held for a second hold nobody back. No setting turns this off.

Under 12 backends, `barrier` and `flush` share a place. A twelfth of the budget is kept for roles without a backend, and from 24 up the last of those places is for a database without one.
Look-ups borrow an idle backend of their login. Without `max-backends`, a login's check may go one past the budget if the server had room at the last count. A node that has `max-backends` is left that many, up to an equal share.

Once a transaction has waited a second for a pin while other statements wait too, such transactions keep half of what the pins leave, and the rest are refused.
Where logins take turns at a backend, a turn serves the statements that waited for it, for up to 0.25 s. It lasts at least 20 ms for each other node, up to 2 s.

Clients are disconnected from a primary that lacks transactions, even ones that rolled back, because drivers keep the IDs of types.

## Logins

A login costs the database one cheap query, which logins that arrive together share. The trial login is repeated in the background while clients keep logging in, and a refusal is never reused.
Trials of logins that have clients go first. A login that takes over 64 ms stops counting towards the 16 for each core.

When the node itself closes the last backend from an old password's time, the login's other backends take its place. A statement that is known to pin does not get the last backend of several other clients.
Startup options with a custom setting get a backend at login only while half the budget is free. In the upstream URL's database, a login trigger fires during a pause only for a client's login, and when the node has to log in again.

## Replication connections

A read must not wait for a synchronous standby, which may be this very client. To see whether a `SELECT` writes, the node runs it inside a transaction of its own, or proves it by the catalog if its query commits by itself.
Without `pg_lock_status` every `SELECT` counts as a write, except the one with which a subscriber or `pg_recvlogical` begins.

## Merging

A blocked row that finds no backend is tried again after 50 ms, and then ever less often, up to every 8 s. So one whose lock has gone waits at most twice as long again, and a crowd merges once its lock has gone.
It gets one more try before `statement_timeout` ends its wait.

A batch commits only if every function, type and table that it could reach is as it was proved, and no new one has taken any of their names. Otherwise its backend is closed too.

## Sessions

Each request of a listener, but for a merged insert, first waits for the shared backend, and each transaction that passes through repeats its `LISTEN` commands.
From PostgreSQL 19 on, one that may notify is followed by a notification of the proxy's own, which no client sees.

`lastval()` and `currval()` in a later statement are rewritten, and no sequence is ever set. Within a pool's reset, the right to `pg_advisory_unlock_all` is not looked up, so that the reset never fails the call that it follows.
psycopg2's `SET default_transaction_isolation TO DEFAULT` counts as such a reset. A backend keeps the types of functions' variables while those hold.

If psycopg cancels a pipeline that waits in the node, the statements that it prepared there are kept, since it counts on them.

## The second cut

The pages had grown again, to 247 KB, and a newcomer met the rare branch of a rule before its example. They now have 129 KB, in four groups: getting started, tasks, reference and internals.

| Option | Result |
|---|---|
| Shorter sentences | Not tried again. The first cut did that, and its pages were exact and unreadable: "one that", "such a", three conditions in a line |
| Drop the rare branches | It would lose limits that are true, and that someone who chases a rare error needs |
| State each rule once with its limit and remedy, and keep the branches apart | Chosen |

Most of the cut is a move. Of the 118 KB that left, 18 went to `--help`, and the rest is in the sections of the fine print, or was repetition.
A second pass through those sections brought back 5 KB: each limit that could hurt a user, and that no error, `explain` or `check` would tell them.

- The branches and constants are in [the fine print](fine-print.md), as the 73 KB of sections that they stood in. That page is not kept up.
- The loads and output fields of `carpoolbench`, 18 KB, are now its commands' `--help`.
- Failover left the page on backends, since sizing a pool and replacing a primary are different tasks.
- "Login" meant both an act and a pair of database and role. The pair is now a *pool*, as in PgBouncer.
- Where `explain` or `check` names a cause with its remedy, the manual lists only the common ones.

## Promises that came back

A model that listed the promises found fourteen which the second cut had dropped, and seven places where pages disagreed. Each was held against a test or a run before it was written again.

| Promise | Shown by |
|---|---|
| A later insert gets a later ID | The independent check of the promises |
| An idle backend's end goes unnoticed | `TestIdleBackendsTerminated` |
| A drain exits with 0 | `TestDrainLetsATransactionFinish` |
| Errors are exact in every field | The comparisons of `test/merging` |
| `no-merge` reaches through calls and triggers; `check` runs beside a node | One run on PostgreSQL 18 |
| A section's console steers only it | `test/operation/upstreams_test.go` |
| Writes on replication connections are durable | `TestWriteOnAReplicationConnectionIsDurableBeforeItsSuccess` |
| `pg_dump --jobs` | `TestParallelDumpWorksWithDefaultSettings` |
| No weaker method after a failed look-up | `TestFailedLookupNeverWeakensTheMethod` |
| A pooler is refused | `TestPoolerIsRefusedAsTheUpstream` |

Three are not stated again, since no test shows them as they were worded: a renewed certificate within a second, that message memory is fair and returned, and that none of the node's own queries runs a lesser role's code.

Where pages disagreed, the narrower one was the true one each time. An operator can make a write uncertain, a blocked row holds its batch for a moment, and a host name's new address reaches logins late.
The manual no longer links to [the fine print](fine-print.md). What a user can act on has moved from there.
