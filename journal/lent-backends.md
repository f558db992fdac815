# Lending a backend to a client with other startup parameters

This is the design as it was until [only merged statements borrowed](borrowing-without-refusals.md). For statements that pass through, it now applies only while the server refuses their login.

## The problem

A backend served only clients with [its own startup parameters](startup-options.md), since `RESET` returns to those. With more busy sets than backends, each statement that passed through [cost a login](turns.md).
250 tenants with a path at login made 1,252 logins in 10 s, and 48 nodes with three zones had a p99 of seconds.

Nothing changes what a reset gives on a live connection: we read `guc.c` for a way, and SQL reaches none. Nor can a reset be made to fail. So a lent backend must never run one unseen.

## The options

| Option | Verdict |
|---|---|
| Always give the zone by `SET` | The first trial. It ended the collapse, and stored wrong times after a `RESET` |
| Lend only to statements that are proved to reset nothing | Not enough. A proof is of the definitions that the node last read, so the first call after a migration runs the new code under the old proof |
| Test the values behind each statement | Misses code that resets, reads and puts the value back |
| A check that raises an error in the server if the backend has read any definition | No round trip, but each `ANALYZE` would abort clients' transactions |
| **Confirm the proof behind each statement, and hold the commit until then** | Chosen. One more round trip for each statement, and only on lent backends |
| **Lend only to single statements** | Chosen later; see below |

## The design

While it is lent backends, a session has its parameters among its settings, as if it had set them. So carrying them, plans, prepared statements and flushes need nothing new. It goes back and forth between two leases.
Only a list of settings is lent. A login's profile is read in the same way, which had cost a login for each set.

A statement is lent to only if all that it may do is on a list of what cannot tell the difference, and cannot pin its client. It may not set or reset a lent setting for the session.
So those settings are never read back, and their sources need no following.

The confirmation is the usual check, sent ahead of the commit. If the backend has read any definition, the versions are read on another backend. If one has changed, the statement is proved again.
A deferred trigger runs behind any confirmation, and `SET CONSTRAINTS` would change the order of nested ones, so it is not lent to.

## Only single statements

Version 0.4.0 also lent to transactions. Their later statements are not known when the backend is chosen. So the node completed the resets that they spelt, and refused with 40001 what it could not complete.
Models testing it then found a leaked role, a row in the wrong schema, a lost timeout, a snapshot taken too early, a failed `ROLLBACK TO` and a batch that was refused for ever, all in that mechanism.

| Option | Verdict |
|---|---|
| Mend each | The refusals stay: a valid transaction fails when it reaches a domain, `pg_settings` or unproved code. They were rare only since one such statement, or one function, ended the lending for all |
| Move the transaction when a statement does not fit | It would lose its locks and its snapshot, and nothing may run twice |
| **Lend only to a request that is known in full, and has one statement** | Chosen. It is judged before it has a backend, so only DDL can still refuse it |

**The price** is high where it applies. With more busy sets than backends, each transaction block or pipeline costs a login again: 150 tenants who took turns made 87 transactions in 4 s, each with a login, against 2,400 with none. That is one run each, on three busy cores.
A database paid that already if it had any function with `EXECUTE` or a handler, or once a transaction had reached a domain. Tenants that `SET` their path do not pay it.

## Code that comes and goes

Versions that are read behind a statement miss code that was replaced twice while it ran, or made and dropped. If that also puts the value back, nothing shows. A test with two gates got the server's zone so from a body, an overload and an operator.

| Option | Verdict |
|---|---|
| Refuse whenever a version has changed | It misses an overload, and each migration would cost a 40001 |
| Refuse whenever the backend has read a definition | Each first use and each `ANALYZE` would |
| Use the looks of shared plans | Their span begins at the backend's last look, so DDL from long before the transaction would refuse it |
| **Witnesses of its own, set ahead of each lent statement** | Chosen. One more prepared statement, in the same write |

A backend forgets all its lists of functions, or of operators, when any one changes. If it has read definitions, it is asked whether it still has two lists that nobody else asks for.
So only a statement *during* which such DDL commits is refused, and not even that if it is bare, so that no function could change its meaning. We had one for relations too, which refused each statement that had waited behind a migration of its table. A statement keeps its relations locked, so it went.
Our first form refused whenever a witness was gone, and a test failed by chance. We take it that a large commit in another database had overflowed the server's queue of news, after which each backend forgets all.
A further witness then excused that case, which left an overload that came and went in it unseen. It is gone again, and the tests of lending have servers of their own.
A domain's checks have no witness that is private, and the five built-in ones would cost each new backend a sweep. So a statement that reaches a domain is not lent to. Nor is any without `track_counts`.

## Code that was there all along

`wrong-cast-that-comes-and-goes-resets-a-lent-backend`: a cast leads to an old function for the length of one statement. No cache of the server's is emptied by a cast, and its row is gone.
We had left that as something that no SQL shows. But a node need not lend, so that is no excuse.

| Option | Verdict |
|---|---|
| A witness for each way there | The list does not end: casts, a schema or a type that is renamed and renamed back, a trigger whose lock a handler gave up, a domain with a function's name. For casts, each backend would first have to load all, or a first use looks the same |
| Count the dead entries of `pg_cast`'s index | Any other scan may remove one once our statement's snapshot has gone |
| Run the statement again if the backend has read any definition | Each first use would waste an ID, and a block's later write cannot be undone |
| Lend to no statement that runs code | A cast reaches a function from any statement |
| Lend only in a database that has no code that may reset | Version 0.4.0 did. One function with `EXECUTE`, `set_config` or a handler ended all lending, and nearly each real database has one. The search went by words, and a comment could hide a reset |
| Count the casts that the backend loads | A first use of a built-in one looks the same, and loading all ahead takes some 230 locks |
| **Judge each statement by what it reaches** | Chosen |

Code finds its names late, so it is the easiest to lead astray. It is not lent to if it names one of the database's own types, or has a handler that could give up a relation's lock.
It is refused if a schema that it names or searches has changed while it ran. Behind any statement that has read a definition and is not bare, the lent settings must still have the source that the node gave them.
A domain that comes and goes shows in the backend's count of the checks that it has loaded.

## What stays

- **40001 when a function changes.** One replacement cannot be told from two, so the lent statements that are then running are refused, unless they are bare. So are those whose backend a large commit in any database has made forget all.
- **A cast or a name that comes and goes within one statement,** where the rules above do not apply: a cast of a column's type, a type that is renamed and renamed back, or such a schema under a statement that runs no code.
  If that leads to old code which resets a lent setting *and puts it back*, that code sees the server's value meanwhile. This is reasoned, not seen. The search had covered it, at the price above.

## When to lend

A loan costs a round trip, and a further kind of backend.

- Nothing is lent unless a role's clients have several sets, and the node has under four backends for each set.
- Lending begins after three logins that it would have spared.
- Where the sets outnumber the backends, it begins at once. A turn lasts 20 ms for each node, so among a hundred the third login came only after seconds.

## The gain

These figures, and the readers' below, are from when transactions were lent to as well.

`carpoolbench tenancy --small`, on four busy cores for everything. With 250 tenants and the path at login, logins in 10 s fell from 1,252 to 39.
That made the load equal to one whose tenants `SET` their path: a flush for each tenant then held both at a tenth of the direct rate or less.
With shared flushes they made 11,400 and 13,300 requests a second. The gap is the look-up behind a backend's first use of each tenant's table.
On twelve nodes with four backends each and three zones, times as local text, the p99 was 18 ms against 15 with one zone. Each figure is one run.

**Missed:** 100 nodes with four backends each and three zones. On a quiet 32-core machine, 13 to 17 s after a cold start, their p99 was 1.6 to 3.2 s against 81 to 105 ms with one zone, after about eight more logins on each node.
48 nodes were within 1.05 times. With lending at once, three runs in turn made 466, 421 and 441 logins, against 1,103 and 948, and a run that did not end; one zone makes about 400.
That machine's cores were taken half of the time, so even one zone was seconds behind, and those runs give no p99.

## What a second reader found

A model that did not write this played some 140 ways to reset or show a parameter, and got four wrong answers. A `RESET` in the middle of a pipeline was not completed, nor one in a portal that was executed later:
the node tracks the portals of only a few kinds of statement, and our own test had sent each statement with its Sync. `sort_mem` is a second name of `work_mem`, which is no longer lent. And a function's `SET DateStyle = 'default'` was missed.
It also showed that a client which got pinned on a lent backend could be refused for good, so a pin is now refused there instead.

A third reader compared twelve tenants on 12 or 16 backends with direct connections, on PostgreSQL 15 to 18: 33,000 random steps of settings, resets, savepoints, roles and pipelines, with 21,000 lent leases.
No value differed. The `source` in `pg_settings` did, both ways between `client` and `session`. Sixteen roles whose rights, memberships and logins were revoked and granted again showed no difference in 9,400 statements and 550 logins.
