# Lending a backend to a client with other startup parameters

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
| Lend only to single statements | Refuses nothing, but transactions alone still evict each other |

## The design

While it is lent backends, a session has its parameters among its settings, as if it had set them. So carrying them, plans, prepared statements and flushes need nothing new. It goes back and forth between two leases.
Only a list of settings is lent. A login's profile is read in the same way, which had cost a login for each set.

| What the client sends | As a transaction's first statement | Later in a lent transaction |
|---|---|---|
| A proved statement that resets nothing | Lent | Runs |
| `RESET`, `RESET ALL`, `SET .. TO DEFAULT` | Its own kind of backend | Runs, and the node sets the client's value behind it |
| A reset in code or by `set_config`, unproved code, `pg_settings`, a deferred trigger, a text with its own commit | Its own kind | 40001 before it runs |
| Code that has been replaced by such | 40001 before its commit | The same |

The confirmation is the usual check, sent inside the transaction. If the backend has read any definition, the versions are read on another backend. If one has changed, the statement is proved again,
and the settings' sources are read too, in case it has run a third version. A deferred trigger runs behind any confirmation, and `SET CONSTRAINTS` would change the order of nested ones, so it is not lent to.

## Code that comes and goes

Versions that are read behind a statement miss code that was replaced twice while it ran, or made and dropped. If that also puts the value back, nothing shows. A test with two gates got the server's zone so from a body, an overload and an operator.

| Option | Verdict |
|---|---|
| Refuse whenever a version has changed | It misses an overload, and each migration would cost a 40001 |
| Refuse whenever the backend has read a definition | Each first use and each `ANALYZE` would |
| Use the looks of shared plans | Their span begins at the backend's last look, so DDL from long before the transaction would refuse it |
| **Witnesses of its own, set ahead of each lent transaction** | Chosen. One more prepared statement, in the same write |

A backend forgets all its lists of functions, or of operators, when any one changes. If it has read definitions, it is asked whether it still has two lists that nobody else asks for.
So only a transaction *during* which such DDL commits is refused. We had one for relations too, which refused each statement that had waited behind a migration of its table. A statement keeps its relations locked, so it went.
Our first form refused whenever a witness was gone, and a test failed by chance. We take it that a large commit in another database had overflowed the server's queue of news, after which each backend forgets all; a drop's lock in another database could have too.
A fourth witness now tells that case, which refuses only code of which a version has changed. Such a refusal no longer ends the lending to transactions.
A domain's checks have no witness that is private, and the five built-in ones would cost each new backend a sweep. So a statement that reaches a domain of the database's is not lent to. Nor is any without `track_counts`.

## What stays

- **A function that was there all along can be reached for a moment.** No cache of the server's is emptied by a cast, and its row is gone, so no SQL shows one that came and went. The same holds for a schema that is renamed and renamed back, unless all schemas
  are scanned ahead of each transaction, and for a trigger or view whose lock an exception handler gave up. An overload or operator is missed if the queue overflows meanwhile. That takes two commits of DDL within one statement, and a function that resets a parameter and sets it again.
  To lend to no statement that runs code or uses a type would close it, and bring the collapse back for most applications. The reset gives the server's default, never another client's value.
- **`source` in `pg_settings`** now follows the statements, since a lent backend gives `session` either way. Where the text cannot tell whether a setting was made, and the value is the login's, it can be wrong. No value rests on it.

## When to lend

A refusal is an error that a direct client does not get, so it must be rare.

- Nothing is lent unless a role's clients have several sets, and the node has under four backends for each set.
- Single statements are lent to after three logins that lending would have spared. Longer transactions are only after three evictions.
  The first form counted any login for both. The seeded comparison of unlike clients then met refusals on a node that had room.
- Where the sets outnumber the backends, single statements are lent to at once, and from six nodes on transactions are too. A turn lasts 20 ms for each node, so among a hundred the third login came only after seconds.
  We first had a transaction wait 50 ms for its turn before it began the lending. At one transaction a second on each node it seldom did, and 24 nodes went on replacing backends: 178 logins and a p99 of 61 ms, against 79 and 28 without the wait. Each is one run.
- One statement that would have been refused, on any kind of backend, ends the lending to that role's transactions. So a role meets the error once on a node, and a node that has run for a while mostly knows.

## The gain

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

## Two costs that were found late

- **A migration of functions costs some lent statements a 40001.** With a trigger's helper replaced every second, 24 of 41,000 plain inserts got it, on twelve backends with three zones. Nothing was stored.
  A single statement could be sent again on its own kind of backend, if its replies were held. That was not built.
- **A client that pauses behind its `BEGIN` gets a stand-in of its own kind,** since its first statement is not known yet. On twelve overloaded nodes with four backends, 215 requests in a short run asked so with no statement, and in another such run 80 backends for statements replaced others.
  We take it that those were stand-ins, since no other request lacks one. Without the overload there was none. A lent stand-in that is given up if the first statement does not fit would end it.
